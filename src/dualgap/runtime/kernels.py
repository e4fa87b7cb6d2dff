"""The Numba decorators that every compiled function uses."""

import functools
from collections.abc import Callable
from typing import Any, TypeVar, cast

from dualgap.runtime.fork_locks import delay_forks_during_first_call

Function = TypeVar("Function", bound=Callable[..., Any])


def compile_kernel(**options: Any) -> Callable[[Function], Function]:
    """Return a numba.njit decorator that caches machine code and releases the GIL."""

    def decorate_function(function: Function) -> Function:
        import numba

        from dualgap.runtime.kernel_cache import enable_caching

        defaults = {"nogil": True, "error_model": "numpy", "no_cfunc_wrapper": True}
        kernel = numba.njit(**defaults | options)(function)
        # Numba would compile the kernel again for each constant that another kernel passes to it.
        find_template = kernel.get_call_template
        kernel.get_call_template = lambda arguments, keywords: find_template(
            tuple(map(numba.types.unliteral, arguments)), keywords
        )
        enable_caching(kernel)
        return cast(Function, kernel)

    return decorate_function


# Without _nrt=False, each call counts references to its arrays atomically, up to 7x slower.
# With it, a kernel must not return an array: its caller would release a reference too many.
compile_inline_kernel = compile_kernel(forceinline=True, _nrt=False)
# Only a kernel may call these: Python would crash. They compile in half the time.
compile_subroutine = compile_kernel(_nrt=False, no_cpython_wrapper=True)
compile_inline_subroutine = compile_kernel(forceinline=True, _nrt=False, no_cpython_wrapper=True)


def compile_lazy_kernel(function: Function) -> Function:
    """Like compile_kernel, but import Numba, which takes 0.3 s, only at the first call.

    No other kernel can call the result.
    """
    get_kernel = functools.cache(lambda: compile_kernel()(function))
    call_kernel = delay_forks_during_first_call(lambda *arguments: get_kernel()(*arguments))
    return cast(Function, functools.wraps(function)(call_kernel))
