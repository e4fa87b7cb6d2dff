"""The processes that compile kernels at a node's first start."""

from unittest import mock

import numba
import pytest

from dualgap.cluster import compiler_process
from dualgap.solver import warmup


@pytest.fixture
def list_exit_statuses(monkeypatch):
    """Return the status that each started process has when the kernels of a round are loaded."""

    def list_exit_statuses(is_cached=False, core_count=2, memory_bytes=2**31):
        def start_module(*arguments, **options):
            processes.append(start_real_module(*arguments, **options))
            return processes[-1]

        def load_block_kernels():
            for _ in range(0 if is_cached else 2):
                numba.njit(lambda: 1)()

        processes, statuses, start_real_module = [], [], compiler_process.start_module
        load_rounds = mock.Mock(side_effect=lambda: statuses.extend(p.poll() for p in processes))
        monkeypatch.setattr(compiler_process, "start_module", start_module)
        monkeypatch.setattr(compiler_process, "count_cores", lambda: core_count)
        monkeypatch.setattr(compiler_process, "read_memory_limit", lambda: memory_bytes)
        monkeypatch.setattr(warmup, "load_block_kernels", load_block_kernels)
        monkeypatch.setattr(warmup, "load_round_kernels", load_rounds)
        compiler_process.load_kernels_in_parallel()
        load_rounds.assert_called_once()
        return statuses

    return list_exit_statuses


def test_cache_miss_starts_each_process_once_and_waits_for_it(list_exit_statuses):
    assert list_exit_statuses() == [0, 0, 0]


@pytest.mark.parametrize(
    "options", [{"is_cached": True}, {"core_count": 1}, {"memory_bytes": 2**30}]
)
def test_no_process_starts_with_a_cache_or_few_resources(list_exit_statuses, options):
    assert list_exit_statuses(**options) == []


def test_failed_process_does_not_fail_the_node(list_exit_statuses, monkeypatch):
    monkeypatch.setattr(compiler_process, "KERNEL_LOADERS", {"missing": None})
    assert list_exit_statuses() == [1]
