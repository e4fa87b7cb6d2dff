"""The memory and the cache directory that a node really has."""

import shutil

import psutil
import pytest

from dualgap import Client, LocalCluster
from dualgap.cluster.memory_limit import read_memory_limit
from tests.client.problems import create_problem
from tests.helpers import wait_until


@pytest.mark.parametrize(
    ("membership", "limits", "expected"),
    [
        ("0::/", {"memory.max": "4096"}, 4096),
        ("0::/pod/node", {"pod/memory.max": "4096", "pod/node/memory.max": "max"}, 4096),
        ("4:memory:/docker/id\n0::/", {"memory/memory.limit_in_bytes": "4096"}, 4096),
        ("0::/node", {"node/memory.max": "max", "other/memory.max": "4096"}, None),
    ],
)
def test_memory_limit_is_the_smallest_of_all_cgroups(tmp_path, membership, limits, expected):
    files = {f"sys/fs/cgroup/{name}": limit for name, limit in limits.items()}
    for name, content in {"proc/self/cgroup": membership, **files}.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f"{content}\n")
    assert read_memory_limit(tmp_path) == (expected or psutil.virtual_memory().total)


def test_worker_recreates_a_deleted_cache_directory(tmp_path):
    with LocalCluster.start(tmp_path, 1) as cluster, Client(cluster.urls) as client:
        cache_directory = cluster.directory / "worker-0" / "cache"
        shutil.rmtree(cache_directory)
        wait_until(cache_directory.exists, "the cache directory", timeout=30)
        client.import_matrix("rows", *create_problem())
        assert client.train_model("model", "rows").certified
        wait_until(lambda: list(cache_directory.iterdir()), "a cached block")
