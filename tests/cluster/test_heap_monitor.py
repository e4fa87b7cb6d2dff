"""A node returns its free heap before it reaches its memory limit."""

import subprocess
import sys

import pytest

PROGRAM = """
import sys, time, psutil
from dualgap.cluster.heap_monitor import run_heap_monitor
from dualgap.cluster.process_setup import configure_allocator

def get_size():
    sizes = psutil.Process().memory_info()
    return sizes.rss - sizes.shared

configure_allocator(2**30, 2**30, 1)
base_size, (limit, reserved_size) = get_size(), map(int, sys.argv[1:])
with run_heap_monitor(base_size + limit, lambda: reserved_size):
    time.sleep(0.1)
    len(b"x" * 2**28)
    end_time = time.monotonic() + (2 if limit - reserved_size > 2**28 else 60)
    while get_size() > base_size + 2**27 and time.monotonic() < end_time:
        time.sleep(0.05)
    print(get_size() < base_size + 2**27)
"""


@pytest.mark.parametrize(
    ("limit", "reserved_size", "is_trimmed"),
    [(2**28, 0, True), (2**30, 0, False), (2**30, 2**30, True)],
)
def test_free_heap_is_kept_only_while_it_fits(limit, reserved_size, is_trimmed):
    command = [sys.executable, "-c", PROGRAM, str(limit), str(reserved_size)]
    assert subprocess.check_output(command, text=True).strip() == str(is_trimmed)
