"""A real worker's mapped cache files: damage, restarts, deletion and rows beyond its memory."""

import asyncio
import contextlib
import dataclasses
import shutil
from pathlib import Path

import numpy as np
import pytest

import dualgap
from dualgap.errors import InvalidInputError, MemoryFullError, UnavailableError
from dualgap.operations.block_groups import read_packed_blocks
from dualgap.rows.packed.dictionary import EMPTY_DICTIONARY
from dualgap.rows.packed.encoder import encode_block
from dualgap.rows.packed.layout import HEADER_SIZE
from dualgap.solver.local import feature_space
from dualgap.solver.local.block_table import BlockSelection, PackedBlock
from dualgap.storage.cache_files import CacheDisk
from dualgap.training import memory
from dualgap.worker import open_blocks
from dualgap.worker.row_store import RowStore
from tests.storage.fakes import use_virtual_time
from tests.worker.support import create_store, generate_rows


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with (
        dualgap.LocalCluster.start(tmp_path_factory.mktemp("cluster"), 1) as cluster,
        dualgap.Client(cluster.urls, retry_timeout=60) as client,
    ):
        for seed, name in enumerate(("first", "second")):
            rows = generate_rows(20_000, seed)
            client.import_rows(name, {name: rows}, 2500)
        yield cluster, client


def find_worker(cluster):
    return next(node for node in cluster.nodes if node.role == "worker")


def list_files(worker):
    return {path: path.stat().st_mtime_ns for path in (worker.data_directory / "cache").iterdir()}


@pytest.mark.parametrize("fault", ["corrupt", "truncated", "deleted"])
@pytest.mark.slow
def test_damage_to_mapped_files_costs_only_time(cluster, unique_name, fault):
    cluster, client = cluster
    worker = find_worker(cluster)
    cluster.restart_nodes([worker.node_id])
    worker = find_worker(cluster)
    expected = client.train_model(f"{unique_name}-0", "first", gap=1e-5)
    assert str(worker.data_directory / "cache") in Path(f"/proc/{worker.pid}/maps").read_text()
    for path in list_files(worker):
        with path.open("r+b") as file:
            size = file.seek(0, 2)
            if fault == "corrupt":
                file.seek(size // 2)
                file.write(b"\xff" * 1000)
            elif fault == "truncated":
                file.truncate(size // 2)
    if fault == "deleted":
        shutil.rmtree(worker.data_directory / "cache")
    version = client.train_model(unique_name, "first", gap=1e-5)
    # The steps depend on timing, so only the gaps bound the difference between two jobs.
    assert -expected.gap <= version.primal - expected.primal <= version.gap <= 1e-5
    assert client.audit_version(unique_name).is_match
    assert worker.is_running
    assert ("cache_read_failed" in worker.log_path.read_text()) or fault == "deleted"


@pytest.mark.slow
def test_restart_and_change_of_job_fetch_no_rows(cluster, unique_name):
    cluster, client = cluster
    cluster.restart_nodes([find_worker(cluster).node_id])
    for dataset in "first", "second":
        client.train_model(f"{unique_name}-{dataset}", dataset)
    files = list_files(find_worker(cluster))
    cluster.restart_nodes([find_worker(cluster).node_id])
    for dataset in "second", "first", "second":
        client.train_model(f"{unique_name}-{dataset}", dataset)
    assert len(files) >= 2
    assert list_files(find_worker(cluster)) == files


@pytest.mark.parametrize("is_scan", [False, True])
@use_virtual_time
async def test_header_that_changes_after_its_verification_is_never_used(tmp_path, is_scan):
    async def read_and_damage_ranges(*arguments):
        contents = await get_ranges(*arguments)
        if offsets:
            (path,) = tmp_path.iterdir()
            with path.open("r+b") as file:
                file.seek(offsets[0] - len(contents[0]), 2)
                file.write(bytes([contents[0][offsets.pop()] ^ 1]))
        return contents

    async def read_header():
        if is_scan:
            return (await read_packed_blocks(cache, [block], 1))[0].header
        opened = open_blocks.OpenBlocks(cache, 1, lambda: 2**30)
        await opened.open_blocks([block])
        return opened.packed_blocks[block.key].header

    store, (block, *_) = await create_store(tmp_path, True, 1000)
    cache, offsets = store._shared.cache, []
    get_ranges, cache.get_ranges = cache.get_ranges, read_and_damage_ranges
    expected = await read_header()
    for offset in range(HEADER_SIZE):
        offsets.append(offset)
        with contextlib.suppress(UnavailableError):
            assert await read_header() == expected
        assert await read_header() == expected


def test_intervals_are_not_read_with_a_changed_header():
    rows = dataclasses.replace(generate_rows(31), times=3600 * (np.arange(31) % 2))
    content = encode_block(rows, EMPTY_DICTIONARY)
    assert len(PackedBlock(content, EMPTY_DICTIONARY).intervals[1]) == rows.row_count
    for offset in range(HEADER_SIZE):
        block = PackedBlock(mapped := bytearray(content), EMPTY_DICTIONARY)
        mapped[offset] ^= 1
        with pytest.raises((InvalidInputError, AssertionError)):
            _ = block.intervals


@use_virtual_time
async def test_audit_gets_the_memory_of_the_ranked_copies(tmp_path, monkeypatch):
    def copy_blocks(solver):
        if solver._can_copy_rows():
            solver._space.copy_blocks()
        return solver._space.create_table([BlockSelection(blocks[0].key)]).has_ranks

    monkeypatch.setattr(feature_space, "_MIN_UNCACHED_BYTE_COUNT", 0)
    store, blocks = await create_store(tmp_path, True, 1000)
    await store.load_rows(blocks)
    assert await store.run_solver(copy_blocks)
    async with store._shared.operations.reserve_memory(1000):
        assert await store.run_solver(copy_blocks)
    async with store._shared.operations.reserve_memory(0.9 * store._shared.memory_byte_count):
        assert not await store.run_solver(copy_blocks)
    assert await store.run_solver(copy_blocks)


@use_virtual_time
async def test_running_job_gets_the_memory_of_the_copies_of_a_stopped_one(tmp_path, monkeypatch):
    def has_copies(solver):
        return solver._space.create_table([BlockSelection(blocks[0].key)]).has_ranks

    monkeypatch.setattr(feature_space, "_MIN_UNCACHED_BYTE_COUNT", 0)
    stopped, blocks = await create_store(tmp_path, True, 1.7)
    await stopped.load_rows(blocks[:10])
    assert await stopped.run_solver(lambda solver: solver._space.copy_blocks())
    stopped.has_stopped = lambda: True
    running = RowStore(stopped._context, stopped._blobs, stopped._shared)
    await running.load_rows(blocks[10:11])
    assert await stopped.run_solver(has_copies)
    await running.load_rows(blocks[10:])
    assert stopped.blocks and not await stopped.run_solver(has_copies)


@pytest.fixture
def small_windows(monkeypatch):
    monkeypatch.setattr(open_blocks, "MAX_FILE_SIZE", 0)
    monkeypatch.setattr(open_blocks, "READ_BATCH_BYTES", 1)


@pytest.mark.usefixtures("small_windows")
@pytest.mark.parametrize("is_writable", [True, False])
@pytest.mark.parametrize("memory_fraction", [0.7, 2.0])
@use_virtual_time
async def test_only_rows_beyond_the_memory_are_streamed(tmp_path, is_writable, memory_fraction):
    store, blocks = await create_store(tmp_path, is_writable, memory_fraction)
    await store.load_rows(blocks)
    opened = store.open_blocks
    resident = [item for item in blocks if opened.packed_blocks[item.key].source is None]
    limit = memory.compute_resident_bytes(store._shared.memory_byte_count, 40_000, 0)
    expected_size = min(limit, open_blocks.count_stored_bytes(blocks))
    assert open_blocks.count_stored_bytes(resident) == pytest.approx(expected_size, rel=0.2)
    assert bool(list(tmp_path.iterdir())) == is_writable


@pytest.mark.usefixtures("small_windows")
@use_virtual_time
async def test_rows_that_fit_neither_memory_nor_disk_are_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(CacheDisk, "get_free_byte_count", lambda _: 0)
    store, blocks = await create_store(tmp_path, True, 0.7)
    with pytest.raises(MemoryFullError, match="disk cannot hold"):
        await store.load_rows(blocks)
    await store.load_rows(blocks[:5], [])
    assert len(store.blocks) == 5


@use_virtual_time
async def test_load_does_not_wait_for_a_step(tmp_path):
    store, blocks = await create_store(tmp_path, True, 1000)
    async with store.lock:
        await asyncio.wait_for(store.load_rows(blocks), 10)
        assert await store.run_solver(lambda solver: len(solver.blocks)) == len(blocks)
