"""The Numba decorators that every compiled function uses."""

import functools
from collections.abc import Callable
from typing import Any, TypeVar, cast

from dualgap.runtime.fork_locks import delay_forks_during_first_call

Function = TypeVar("Function", bound=Callable[..., Any])


def compile_kernel(**options: Any) -> Callable[[Function], Function]:
    """Return a numba.njit decorator that caches machine code and releases the GIL."""
    kernel_options = {"nogil": True, "error_model": "numpy", "no_cfunc_wrapper": True} | options

    def decorate_function(function: Function) -> Function:
        import numba

        from dualgap.runtime.kernel_cache import enable_caching

        @functools.cache
        def get_subroutine() -> Any:
            from dualgap.runtime.subroutines import SubroutineCompiler

            options = {"no_cpython_wrapper": True, "pipeline_class": SubroutineCompiler}
            subroutine = numba.njit(**kernel_options | options)(function)
            enable_caching(subroutine, ".subroutine")
            return subroutine

        kernel = numba.njit(**kernel_options)(function)
        enable_caching(kernel)
        # Numba resolves a call from another kernel with these two methods. With literal types, it
        # would compile the subroutine again for each constant argument.
        kernel.get_overload = lambda signature: get_subroutine().get_overload(signature)
        kernel.get_call_template = lambda arguments, keywords: get_subroutine().get_call_template(
            tuple(map(numba.types.unliteral, arguments)), keywords
        )
        return cast(Function, kernel)

    return decorate_function


# Without _nrt=False, each call counts references to its arrays atomically, up to 7x slower.
# With it, a kernel must not return an array: its caller would release a reference too many.
compile_inline_kernel = compile_kernel(forceinline=True, _nrt=False)


def compile_lazy_kernel(function: Function) -> Function:
    """Like compile_kernel, but import Numba, which takes 0.3 s, only at the first call.

    No other kernel can call the result.
    """
    get_kernel = functools.cache(lambda: compile_kernel()(function))
    call_kernel = delay_forks_during_first_call(lambda *arguments: get_kernel()(*arguments))
    return cast(Function, functools.wraps(function)(call_kernel))
