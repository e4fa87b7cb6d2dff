"""The cache of compiled kernels."""

import subprocess
import sys

import pytest

CALLEE = """
from dualgap.runtime.kernels import compile_kernel

@compile_kernel()
def get_value():
    return {value}
"""
CALLER = """
from dualgap.runtime.kernels import compile_kernel
from example.callee import get_value

@compile_kernel()
def forward_value():
    return get_value()

print(forward_value(), "cached" if forward_value.stats.cache_hits else "compiled")
"""
# Unlike chmod, this also applies to root.
DENY_WRITES = """
import os
def deny_writes(event, arguments):
    if event == "open" and str(arguments[0]).startswith({directory!r}):
        if arguments[2] & (os.O_WRONLY | os.O_RDWR):
            raise PermissionError(arguments[0])
sys.addaudithook(deny_writes)
"""


@pytest.fixture
def run_caller(tmp_path, monkeypatch):
    monkeypatch.delenv("NUMBA_CACHE_DIR", raising=False)
    package_directory = tmp_path / "example"
    package_directory.mkdir()
    (package_directory / "caller.py").write_text(CALLER)

    def run_caller(value, setup="pass"):
        (package_directory / "callee.py").write_text(CALLEE.format(value=value))
        program = f"import sys; sys.path.append({str(tmp_path)!r}); {setup}; import example.caller"
        return subprocess.check_output([sys.executable, "-c", program], text=True).strip()

    return run_caller


def test_cached_kernel_is_recompiled_when_a_callee_in_another_file_changes(run_caller):
    assert [run_caller(1), run_caller(1)] == ["1 compiled", "1 cached"]
    assert run_caller(22) == "22 compiled"


def test_cached_kernel_is_recompiled_when_an_imported_module_changes(run_caller, tmp_path):
    source = CALLER.replace("example.callee import get_value", "example import callee")
    (tmp_path / "example/caller.py").write_text(source.replace("get_value", "callee.get_value"))
    (tmp_path / "example/__init__.py").touch()
    assert [run_caller(1), run_caller(1)] == ["1 compiled", "1 cached"]
    assert run_caller(22) == "22 compiled"


def test_callee_has_separate_cached_code_for_python_and_for_kernels(run_caller, tmp_path):
    call_from_python = "from example.callee import get_value; print(get_value())"
    assert run_caller(1) == "1 compiled"
    assert run_caller(1, call_from_python) == "1\n1 cached"
    (subroutine_path,) = tmp_path.rglob("*.subroutine.*.nbc")
    modification_time = subroutine_path.stat().st_mtime_ns
    (caller_path,) = tmp_path.rglob("caller.*.nbc")
    caller_path.unlink()
    assert run_caller(1, call_from_python) == "1\n1 compiled"
    assert subroutine_path.stat().st_mtime_ns == modification_time


def test_kernel_that_python_calls_is_cached_without_its_bitcode(run_caller):
    count_functions = (
        "from example.caller import forward_value; (result,) = forward_value.overloads.values(); "
        "print(len(list(result.library._shared_module.functions)))"
    )
    assert run_caller(1) == "1 compiled"
    assert run_caller(1, count_functions) == "1 cached\n1"


def test_interrupted_cache_write_does_not_revive_old_code(run_caller):
    """As on a full disk, there is space for an index but not for the code."""
    assert run_caller(1) == "1 compiled"
    limit_file_size = "import resource; resource.setrlimit(resource.RLIMIT_FSIZE, (3000, 3000))"
    assert run_caller(22, f"sys.dont_write_bytecode = True; {limit_file_size}") == "22 compiled"
    assert [run_caller(22), run_caller(22)] == ["22 compiled", "22 cached"]


def test_cache_files_that_a_power_loss_emptied_are_replaced(run_caller, tmp_path):
    run_caller(1)
    for path in tmp_path.rglob("*.nbc"):
        path.write_bytes(b"")
    assert [run_caller(1), run_caller(1)] == ["1 compiled", "1 cached"]


def test_kernels_run_without_a_writable_cache_directory(run_caller, tmp_path, monkeypatch):
    regular_file = tmp_path / "example" / "__pycache__"
    regular_file.touch()
    for name in ("NUMBA_CACHE_DIR", "XDG_CACHE_HOME"):
        monkeypatch.setenv(name, str(regular_file))
    assert run_caller(1) == "1 compiled"


@pytest.mark.parametrize("has_writable_directory", [False, True])
@pytest.mark.parametrize("sets_cache_directory", [False, True])
def test_read_only_cache_is_used(
    run_caller,
    tmp_path,
    tmp_path_factory,
    monkeypatch,
    sets_cache_directory,
    has_writable_directory,
):
    user_directory = tmp_path_factory.mktemp("user") if has_writable_directory else tmp_path
    monkeypatch.setenv("XDG_CACHE_HOME", str(user_directory))
    if sets_cache_directory:
        monkeypatch.setenv("NUMBA_CACHE_DIR", str(tmp_path / "cache"))
    setup = f"exec({DENY_WRITES.format(directory=str(tmp_path))!r})"
    assert [run_caller(1), run_caller(1, setup)] == ["1 compiled", "1 cached"]
    expected = ["22 compiled", "22 cached" if has_writable_directory else "22 compiled"]
    assert [run_caller(22, setup), run_caller(22, setup)] == expected
