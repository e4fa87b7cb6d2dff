"""The Numba decorators that every compiled function uses."""

import functools
import inspect
import logging
import pickle
import re
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar, cast

import xxhash

from dualgap.runtime.fork_locks import delay_forks_during_first_call

logger = logging.getLogger(__name__)

Function = TypeVar("Function", bound=Callable[..., Any])
_CHECKSUM_SIZE = 16


def compile_kernel(**options: Any) -> Callable[[Function], Function]:
    """Return a numba.njit decorator that caches machine code and releases the GIL."""

    def decorate_function(function: Function) -> Function:
        import numba

        kernel = numba.njit(nogil=True, error_model="numpy", **options)(function)
        try:
            kernel.enable_caching()
        except RuntimeError:
            _warn_of_missing_cache()
            return cast(Function, kernel)
        # These attributes are private; tests/runtime/test_kernels.py fails if Numba stops using
        # them.
        cache = kernel._cache
        path_prefix = f"{cache.cache_path}/{cache._impl.filename_base}"
        version = f"{numba.__version__} {_compute_source_digest(function.__module__)}"
        cache._cache_file = _CodeFiles(path_prefix, version)
        cache.load_overload = functools.partial(_load_cached_code, cache)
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


class _CodeFiles:
    """One verified file per signature and CPU, in place of Numba's IndexDataCacheFile.

    That class raises on a full disk and on a file that a power loss truncated, and concurrent
    processes can store two signatures under one name. It also validates code against the kernel's
    own source only, although that code contains kernels, constants and tuples of other modules.
    """

    def __init__(self, path_prefix: str, version: str) -> None:
        self._path_prefix = path_prefix
        # A file of another version fails its checksum, so it is never unpickled.
        self._seed = xxhash.xxh3_64_intdigest(version.encode())

    def load(self, key: Any) -> Any:
        try:
            content = self._get_path(key).read_bytes()
        except OSError:
            return None
        checksum, payload = content[:_CHECKSUM_SIZE], content[_CHECKSUM_SIZE:]
        if checksum != xxhash.xxh3_128_digest(payload, self._seed):
            return None
        stored_key, code = pickle.loads(payload)
        return code if stored_key == key else None

    def save(self, key: Any, code: Any) -> None:
        from numba.core import serialize

        payload = serialize.dumps((key, code))
        try:
            self._get_path(key).write_bytes(xxhash.xxh3_128_digest(payload, self._seed) + payload)
        except OSError:
            _warn_of_missing_cache()

    def _get_path(self, key: Any) -> Path:
        return Path(f"{self._path_prefix}.{xxhash.xxh3_64_hexdigest(repr(key).encode())}.nbc")


def _load_cached_code(cache: Any, signature: Any, context: Any) -> Any:
    """Like Cache.load_overload, without the 0.15 s of imports that only a compilation needs."""
    from numba.core.runtime import rtsys

    rtsys.initialize(context)
    return cache._load_overload(signature, context)


@functools.cache
def _warn_of_missing_cache() -> None:
    logger.warning("kernels compile at every start; set NUMBA_CACHE_DIR to a writable directory")


@functools.cache
def _compute_source_digest(module_name: str) -> str:
    """Hash a module and, recursively, the modules of its package that it imports names from."""
    source = Path(inspect.getfile(sys.modules[module_name])).read_text(encoding="utf-8")
    package_name = module_name.partition(".")[0]
    imported_names = re.findall(rf"^from ({package_name}\.[\w.]+) import", source, re.MULTILINE)
    digests = [_compute_source_digest(name) for name in imported_names]
    return xxhash.xxh3_128_hexdigest("".join([source, *digests]).encode())
