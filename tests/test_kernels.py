"""The cache of compiled kernels."""

import subprocess
import sys

CALLEE = """
from dualgap.kernels import compile_kernel

@compile_kernel()
def get_value():
    return {value}
"""
CALLER = """
from dualgap.kernels import compile_kernel
from example.callee import get_value

@compile_kernel()
def forward_value():
    return get_value()

print(forward_value(), "cached" if forward_value.stats.cache_hits else "compiled")
"""


def test_cached_kernel_is_recompiled_when_a_callee_in_another_file_changes(tmp_path):
    def run_caller():
        program = f"import sys; sys.path.append({str(tmp_path)!r}); import example.caller"
        return subprocess.check_output([sys.executable, "-c", program], text=True).strip()

    package_directory = tmp_path / "example"
    package_directory.mkdir()
    (package_directory / "caller.py").write_text(CALLER)
    (package_directory / "callee.py").write_text(CALLEE.format(value=1))
    assert [run_caller(), run_caller()] == ["1 compiled", "1 cached"]
    (package_directory / "callee.py").write_text(CALLEE.format(value=22))
    assert run_caller() == "22 compiled"
