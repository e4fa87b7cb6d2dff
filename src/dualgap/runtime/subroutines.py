"""Compiles a kernel for a call from another kernel: to LLVM code that the caller links.

Numba would optimize it and generate machine code, and repeat both in each of its callers.
This extends a private class of Numba; tests/runtime/test_kernels.py fails if that changes.
"""

from typing import Any

from numba.core import codegen, compiler


class _SubroutineLibrary(codegen.JITCodeLibrary):  # type: ignore[misc]
    def _optimize_final_module(self) -> None:
        pass

    def _finalize_final_module(self) -> None:
        """Callers link a copy with the functions, so the engine needs only the global variables."""
        self._finalized = True
        self._get_module_for_linking()
        for function in self.get_defined_functions():
            function.linkage = "available_externally"
        super()._finalize_final_module()


class SubroutineCompiler(compiler.Compiler):  # type: ignore[misc]
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.state.library = _SubroutineLibrary(self.state.targetctx.codegen(), "subroutine")
        self.state.library.enable_object_caching()
