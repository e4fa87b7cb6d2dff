"""The cache of the kernels' machine code.

It extends private classes of Numba; tests/runtime/test_kernels.py fails if those change.
"""

import functools
import inspect
import logging
import pickle
import re
import secrets
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numba
import xxhash
from llvmlite import binding
from numba.core import bytecode, caching, serialize
from numba.core.runtime import rtsys

logger = logging.getLogger(__name__)

_CHECKSUM_SIZE = 16
_is_warm_up_finished = False
# A symbol has a function's name, its argument types and this id, which Numba counts from 1 in each
# process. Two closures in the cached code of two processes could then be linked as one function.
bytecode.FunctionIdentity._unique_ids = iter(lambda: secrets.randbits(62), None)


def enable_caching(kernel: Any, name_suffix: str = "") -> None:
    try:
        kernel._cache = _KernelCache(kernel.py_func, name_suffix)
    except RuntimeError:  # The kernel has no source file.
        _warn_of_missing_cache()


def finish_warm_up() -> None:
    """From now on, log each signature that a call from Python loads or compiles."""
    global _is_warm_up_finished
    _is_warm_up_finished = True


class _ReadOnlyLocator(caching.InTreeCacheLocator):  # type: ignore[misc]
    """Numba's own locators reject a directory that is not writable."""

    def ensure_cache_path(self) -> None:
        pass


class _CacheImplementation(caching.CompileResultCacheImpl):  # type: ignore[misc]
    _locator_classes = (*caching.CompileResultCacheImpl._locator_classes, _ReadOnlyLocator)
    is_subroutine = False

    def reduce(self, result: Any) -> Any:
        """Only a subroutine is linked into other code, so other kernels store no real bitcode.

        Parsing it takes longer than loading the machine code. Numba still looks up the name of
        the wrapper in it.
        """
        (name, kind, (machine_code, bitcode)), *fields = super().reduce(result)
        if not self.is_subroutine:
            stub = f'define void @"{result.fndesc.llvm_cpython_wrapper_name}"() {{ ret void }}'
            bitcode = binding.parse_assembly(stub).as_bitcode()
        return (name, kind, (machine_code, bitcode)), *fields


class _KernelCache(caching.FunctionCache):  # type: ignore[misc]
    """Reads NUMBA_CACHE_DIR, or __pycache__ if that is unset, even if it is read-only.

    Code that it lacks is read from and saved to the first writable directory that Numba finds.
    """

    _impl_class = _CacheImplementation

    def __init__(self, function: Callable[..., Any], name_suffix: str) -> None:
        super().__init__(function)
        locator = caching.UserProvidedCacheLocator if numba.config.CACHE_DIR else _ReadOnlyLocator
        directory = locator(function, inspect.getfile(function)).get_cache_path()
        digests = map(_compute_source_digest, (__name__, function.__module__))
        version = " ".join([numba.__version__, *map(str, digests)])
        name = self._impl.filename_base + name_suffix
        self._cache_file = _CodeFiles(directory, self.cache_path, name, version)
        self._impl.is_subroutine = bool(name_suffix)

    def load_overload(self, signature: Any, context: Any) -> Any:
        """Omit the 0.15 s of imports that only a compilation needs."""
        if _is_warm_up_finished and not self._impl.is_subroutine:
            name = f"{self._py_func.__module__}.{self._py_func.__name__}"
            logger.warning("kernel_loaded_late kernel=%s signature=%r", name, str(signature))
        rtsys.initialize(context)
        code = self._load_overload(signature, context)
        if code is None:
            _log_compilation_start()
        return code


class _CodeFiles:
    """One verified file per signature and CPU, in place of Numba's IndexDataCacheFile.

    That class raises on a full disk and on a file that a power loss truncated, and concurrent
    processes can store two signatures under one name. It also validates code against the kernel's
    own source only, although that code contains kernels, constants and tuples of other modules.
    """

    def __init__(self, directory: str, output_directory: str, name: str, version: str) -> None:
        self._directory, self._output_directory, self._name = directory, output_directory, name
        # A file of another version fails its checksum, so it is never unpickled.
        self._seed = xxhash.xxh3_64_intdigest(version.encode())

    def load(self, key: Any) -> Any:
        return self._load_from(self._directory, key) or self._load_from(self._output_directory, key)

    def _load_from(self, directory: str, key: Any) -> Any:
        try:
            content = self._get_path(directory, key).read_bytes()
        except OSError:
            return None
        checksum, payload = content[:_CHECKSUM_SIZE], content[_CHECKSUM_SIZE:]
        if checksum != xxhash.xxh3_128_digest(payload, self._seed):
            return None
        stored_key, code = pickle.loads(payload)
        return code if stored_key == key else None

    def save(self, key: Any, code: Any) -> None:
        payload, path = serialize.dumps((key, code)), self._get_path(self._output_directory, key)
        try:
            path.write_bytes(xxhash.xxh3_128_digest(payload, self._seed) + payload)
        except OSError:
            _warn_of_missing_cache()

    def _get_path(self, directory: str, key: Any) -> Path:
        return Path(directory, f"{self._name}.{xxhash.xxh3_64_hexdigest(repr(key).encode())}.nbc")


@functools.cache
def _log_compilation_start() -> None:
    logger.info('kernel_compilation_started detail="a first start can take over a minute"')


@functools.cache
def _warn_of_missing_cache() -> None:
    logger.warning("kernels compile at every start; set NUMBA_CACHE_DIR to a writable directory")


@functools.cache
def _compute_source_digest(module_name: str) -> str:
    """Hash a module and, recursively, the modules of its package that it imports with `from`."""
    source = Path(inspect.getfile(sys.modules[module_name])).read_text(encoding="utf-8")
    package_name = module_name.partition(".")[0]
    pattern = rf"^from ({package_name}\b[\w.]*) import (\([^)]*|.*)"
    digests: list[str] = []
    for parent, names in re.findall(pattern, source, re.MULTILINE):
        children = (f"{parent}.{name}" for name in re.findall(r"\w+", names))
        digests += map(_compute_source_digest, [parent, *filter(sys.modules.get, children)])
    return xxhash.xxh3_128_hexdigest("".join([source, *digests]).encode())
