"""Cached kernels of different processes can be linked into one caller."""

import subprocess
import sys

SOURCE = """
import numba

from dualgap.runtime.kernels import compile_kernel

def create_multiplier(factor):
    return numba.njit(lambda value: factor * value)

multiply_by_two, multiply_by_three = create_multiplier(2), create_multiplier(3)

@compile_kernel()
def double_value(value):
    return multiply_by_two(value)

@compile_kernel()
def triple_value(value):
    return multiply_by_three(value)

@compile_kernel()
def call_first(value):
    return double_value(value)

@compile_kernel()
def call_second(value):
    return triple_value(value)

@compile_kernel()
def call_both(value):
    return 10 * double_value(value) + triple_value(value)
"""


def test_closures_with_one_name_stay_distinct_across_processes(tmp_path):
    (tmp_path / "closures.py").write_text(SOURCE)
    for name, expected in ("call_first", 2), ("call_second", 3), ("call_both", 23):
        command = [sys.executable, "-c", f"import closures; print(closures.{name}(1))"]
        assert int(subprocess.check_output(command, cwd=tmp_path)) == expected
