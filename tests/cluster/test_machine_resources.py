"""The memory, the cores and the cache directory that a node really has."""

import argparse
import os
import shutil

import psutil
import pytest

from dualgap import Client, LocalCluster
from dualgap.cli import role
from dualgap.cluster import wiring
from dualgap.cluster.memory_limit import read_memory_limit
from dualgap.runtime.parallel import count_cores
from tests.client.problems import create_problem
from tests.helpers import wait_until
from tests.known_issues import KnownIssueError, mark_known_issue


def write_cgroup_files(root_directory, membership, limits):
    files = {f"sys/fs/cgroup/{name}": limit for name, limit in limits.items()}
    for name, content in {"proc/self/cgroup": membership, **files}.items():
        (root_directory / name).parent.mkdir(parents=True, exist_ok=True)
        (root_directory / name).write_text(f"{content}\n")


@pytest.mark.parametrize(
    ("membership", "limits", "expected"),
    [
        ("0::/", {"memory.max": "4096"}, 4096),
        ("0::/pod/node", {"pod/memory.max": "4096", "pod/node/memory.max": "max"}, 4096),
        ("0::/node", {"node/memory.max": "8192", "node/memory.high": "4096"}, 4096),
        ("0::/node", {"node/memory.max": "4096", "node/memory.high": "max"}, 4096),
        ("4:memory:/docker/id\n0::/", {"memory/memory.limit_in_bytes": "4096"}, 4096),
        ("0::/node", {"node/memory.max": "max", "other/memory.max": "4096"}, None),
    ],
)
def test_memory_limit_is_the_smallest_of_all_cgroups(tmp_path, membership, limits, expected):
    write_cgroup_files(tmp_path, membership, limits)
    assert read_memory_limit(tmp_path) == (expected or psutil.virtual_memory().total)


@pytest.mark.parametrize(
    ("membership", "limits", "expected"),
    [
        ("0::/", {"cpu.max": "200000 100000"}, 2),
        ("0::/", {"cpu.max": "10000 100000"}, 1),
        ("0::/", {"cpu.max": "3200000 100000"}, 8),
        ("0::/pod/node", {"pod/cpu.max": "125000 50000", "pod/node/cpu.max": "max 100000"}, 3),
        ("0::/node", {"node/cpu.max": "max 100000", "other/cpu.max": "100000 100000"}, 8),
        ("3:cpu,cpuacct:/id", {"cpu/cpu.cfs_quota_us": 2000, "cpu/cpu.cfs_period_us": 1000}, 2),
        ("3:cpu,cpuacct:/", {"cpu/cpu.cfs_quota_us": -1, "cpu/cpu.cfs_period_us": 1000}, 8),
        ("0::/", {}, 8),
    ],
)
def test_cpu_quota_limits_the_core_count(tmp_path, monkeypatch, membership, limits, expected):
    monkeypatch.setattr(os, "sched_getaffinity", lambda pid: range(8), raising=False)
    write_cgroup_files(tmp_path, membership, limits)
    assert count_cores(tmp_path) == expected


def test_worker_recreates_a_deleted_cache_directory(tmp_path):
    with LocalCluster.start(tmp_path, 1) as cluster, Client(cluster.urls) as client:
        cache_directory = cluster.directory / "worker-0" / "cache"
        shutil.rmtree(cache_directory)
        wait_until(cache_directory.exists, "the cache directory", timeout=30)
        client.import_matrix("rows", *create_problem())
        assert client.train_model("model", "rows").certified
        wait_until(lambda: list(cache_directory.iterdir()), "a cached block")


def parse_worker_settings(memory_limit):
    parser = argparse.ArgumentParser(exit_on_error=False)
    parser.set_defaults(command="worker")
    role.add_arguments(parser)
    options = ["--data-directory=data", "--metadata-endpoints=http://127.0.0.1:1"]
    return role.create_node_settings(parser.parse_args([*options, "--memory-limit", memory_limit]))


@pytest.mark.parametrize(
    ("text", "byte_count"),
    [("24GB", 24e9), ("1.5g", 1.5e9), ("2 GiB", 2**31), ("768Mi", 768 << 20), ("2000000000", 2e9)],
)
def test_memory_limit_of_a_worker_includes_its_process(text, byte_count):
    data_byte_count = wiring._get_memory_byte_count(parse_worker_settings(text))
    assert data_byte_count == byte_count - wiring.PROCESS_BYTES


@mark_known_issue("compilation-keeps-a-nodes-memory")
def test_budget_omits_the_memory_that_a_compiler_has_kept():
    compiler_memory = b"x" * (wiring.PROCESS_BYTES + 10**7)
    if wiring._get_memory_byte_count(parse_worker_settings("2GB")) + len(compiler_memory) > 2e9:
        raise KnownIssueError("the budget and the process exceed --memory-limit")


@pytest.mark.parametrize("text", ["32", "0", "GB", "8 gigs"])
def test_memory_limit_without_a_valid_unit_is_refused(text):
    with pytest.raises(argparse.ArgumentError, match="such as 24GB"):
        parse_worker_settings(text)
