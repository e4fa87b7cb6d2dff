"""The Numba decorator that every compiled function uses."""

import functools
import inspect
import re
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar, cast

import numba
import xxhash

Function = TypeVar("Function", bound=Callable[..., Any])


def compile_kernel(**options: Any) -> Callable[[Function], Function]:
    """Return a numba.njit decorator that caches machine code and releases the GIL."""

    def decorate_function(function: Function) -> Function:
        kernel = numba.njit(cache=True, nogil=True, error_model="numpy", **options)(function)
        # Numba validates cached code against the kernel's own file only, although that code
        # contains the kernels, constants and tuple layouts of other files. This attribute is
        # private; tests/test_kernels.py fails if Numba stops using it.
        kernel._cache._cache_file._source_stamp = _compute_source_digest(function.__module__)
        return cast(Function, kernel)

    return decorate_function


@functools.cache
def _compute_source_digest(module_name: str) -> str:
    """Hash a module and, recursively, the modules of its package that it imports names from."""
    source = Path(inspect.getfile(sys.modules[module_name])).read_text(encoding="utf-8")
    package_name = module_name.partition(".")[0]
    imported_names = re.findall(rf"^from ({package_name}\.[\w.]+) import", source, re.MULTILINE)
    digests = [_compute_source_digest(name) for name in imported_names]
    return xxhash.xxh3_128_hexdigest("".join([source, *digests]).encode())
