"""The processes that compile kernels at a node's first start."""

import signal
import subprocess
import sys
from types import SimpleNamespace
from unittest import mock

import pytest
from numba.core import event

from dualgap.cluster import compiler_process
from dualgap.solver import warmup

SERIAL_EVENTS = "block 0 scan 0 pass 0 storage 0 round 0 compile compile load"


@pytest.fixture
def list_events(monkeypatch, tmp_path):
    """Return each process's group and awaited exit status, among the node's own steps."""

    def list_events(is_cached=False, core_count=2, memory_bytes=2**31, cache_path=tmp_path):
        def start_module(name, arguments, *others, **options):
            events.append(arguments[0])
            process = start_real_module(name, arguments, *others, **options)
            return SimpleNamespace(wait=lambda: events.append(str(process.wait())))

        def load_block_kernels():
            dispatcher = SimpleNamespace(stats=SimpleNamespace(cache_path=cache_path))
            for _ in range(0 if is_cached else 2):
                with event.trigger_event("numba:compile", {"dispatcher": dispatcher}):
                    events.append("compile")

        events, start_real_module = [], compiler_process.start_module
        monkeypatch.setattr(compiler_process, "start_module", start_module)
        monkeypatch.setattr(compiler_process, "count_cores", lambda: core_count)
        monkeypatch.setattr(compiler_process, "read_memory_limit", lambda: memory_bytes)
        monkeypatch.setattr(compiler_process, "load_storage_kernels", mock.Mock())
        monkeypatch.setattr(warmup, "load_block_kernels", load_block_kernels)
        monkeypatch.setattr(warmup, "load_round_kernels", lambda: events.append("load"))
        compiler_process.load_kernels_in_parallel()
        return " ".join(events)

    return list_events


def test_cache_miss_starts_each_process_once_and_waits_for_it(list_events):
    assert list_events() == "block scan pass storage 0 0 0 0 round 0 compile compile load"


@pytest.mark.parametrize("options", [{"core_count": 1}, {"memory_bytes": 2**30}])
def test_processes_run_in_turn_with_few_resources(list_events, options):
    assert list_events(**options) == SERIAL_EVENTS


def test_no_process_starts_with_a_cache(list_events):
    assert list_events(is_cached=True) == "load"


@pytest.mark.parametrize("cache_path", [None, "/nonexistent"])
def test_no_process_starts_without_a_writable_cache(list_events, cache_path):
    assert list_events(cache_path=cache_path) == "compile compile load"


def test_failed_process_does_not_fail_the_node(list_events, monkeypatch):
    monkeypatch.setattr(compiler_process, "KERNEL_LOADERS", {"missing": None})
    assert list_events() == "missing 1 compile compile load"


def test_process_ends_without_its_node():
    (node := subprocess.Popen([sys.executable, "-c", ""])).wait()
    command = [sys.executable, "-m", compiler_process.MODULE_NAME, "block", str(node.pid)]
    assert subprocess.run(command).returncode == -signal.SIGKILL
