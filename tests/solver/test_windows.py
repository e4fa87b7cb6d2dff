"""Streamed blocks are visited once each, in a uniform order, with few of them in memory."""

import numpy as np
import pytest

from benchmarks.in_process import InProcessJob, pack_blocks
from benchmarks.simulation import count_rounds, create_job, generate_partitions
from dualgap.model.objective import Objective
from dualgap.solver.kernels.threads import ONE_THREAD
from dualgap.solver.local import windows
from dualgap.solver.local.block_table import TILE_MASK, TILE_SHIFT, list_tiles
from dualgap.synthetic.generator import GeneratorSettings
from tests.solver.hourly_logs import create_hourly_job, generate_hour
from tests.solver.streamed_blocks import scale_window_sizes, stream_blocks

MAX_MAPPED_COUNT = windows.MAPPED_WINDOW_COUNT * windows.WINDOW_SOURCE_COUNT


def scale_windows(monkeypatch, blocks):
    for name, value in scale_window_sizes(blocks).items():
        monkeypatch.setattr(windows, name, value)


def create_blocks(requests):
    """The blocks of four files alternate, and a third of the files are resident."""
    (block,) = pack_blocks({0: generate_hour(0, 1000)}, ONE_THREAD).values()
    blocks = dict.fromkeys(range(600), block)
    for index in range(300):
        if index % 3:
            key = index // 4 * 8 + index % 4
            stream_blocks(blocks, [key, key + 4], requests)
    return list(blocks.values())


def list_block_tiles(blocks):
    return list_tiles(np.cumsum([0, *(block.row_count for block in blocks)]))


@pytest.mark.parametrize("stride", [1, 7, 1000])
def test_windows_have_each_tile_once_and_only_prefetched_pages(monkeypatch, stride):
    blocks = create_blocks(requests := [])
    scale_windows(monkeypatch, blocks)
    tiles, visited = list_block_tiles(blocks)[::stride], []
    max_byte_count = 1.05 * windows.MAPPED_WINDOW_COUNT * windows.WINDOW_BYTE_COUNT
    for window in windows.list_windows(blocks, tiles, np.random.default_rng(0)):
        assert sum(len(addresses) for _, addresses in requests) <= max_byte_count
        for tile in window.tolist():
            block = blocks[tile >> TILE_SHIFT]
            start, stop = (
                block.address + int(item) for item in block.tile_offsets[tile & TILE_MASK :][:2]
            )
            assert block.source is None or any(
                source is block.source and addresses.start <= start < stop <= addresses.stop
                for source, addresses in requests
            )
            assert block.source is None or not block.source.has_readahead
        sources = [blocks[index].source for index in window >> TILE_SHIFT]
        assert stride > 1 or sources.count(None) / len(sources) == pytest.approx(1 / 3, abs=0.04)
        visited += window.tolist()
    assert (sorted(visited), requests) == (tiles.tolist(), [])
    for source in {block.source for block in blocks} - {None}:
        assert source.has_readahead and source.read_byte_count <= len(source.addresses)


def test_pass_that_ends_early_releases_its_pages(monkeypatch):
    blocks = create_blocks(requests := [])
    scale_windows(monkeypatch, blocks)
    parts = windows.list_windows(blocks, list_block_tiles(blocks), np.random.default_rng(0))
    assert all(len(next(parts)) for _ in range(5)) and requests
    parts.close()
    assert not requests and all(block.source.has_readahead for block in blocks if block.source)


def test_scan_that_ends_early_releases_its_sources():
    blocks = create_blocks(requests := [])
    parts = windows.stream_parts(blocks, enumerate(blocks))
    for block, _ in zip(parts, range(400), strict=False):
        assert block.source is None or (block.source, block.source.addresses) in requests
        assert len(requests) <= MAX_MAPPED_COUNT
    parts.close()
    assert not requests


@pytest.mark.parametrize("loss", ["logistic", "hinge"])
def test_streamed_job_needs_about_as_many_rounds(monkeypatch, loss):
    partitions = generate_partitions(
        GeneratorSettings(row_count=40_000, feature_count=2500, partition_count=100)
    )
    resident = create_job(partitions, Objective(loss, 0.0, 1e-3, True), 1)
    blocks, requests = dict(resident.packed_blocks), []
    for key in (keys := list(blocks)[::2]):
        stream_blocks(blocks, [key], requests)
    scale_windows(monkeypatch, blocks.values())
    arguments = resident.problem, resident.blocks, resident.assignment
    streamed_count = count_rounds(InProcessJob(*arguments, packed_blocks=blocks), 100)
    assert streamed_count <= 1.2 * count_rounds(resident, 100) + 1 < 100
    for source in (blocks[key].source for key in keys):
        assert source.read_byte_count >= 0.9 * streamed_count * len(source.addresses)
    assert not requests


@pytest.mark.parametrize(("l1", "l2"), [(0.0, 10.0), (4.0, 0.0)])
def test_job_that_streams_all_hours_needs_about_as_many_rounds(monkeypatch, l1, l2):
    hours = {hour: generate_hour(hour, 12_000) for hour in range(48)}
    blocks = pack_blocks(hours, ONE_THREAD)
    resident_count = count_rounds(create_hourly_job(hours, blocks, l1=l1, l2=l2), 30)
    for hour in hours:
        stream_blocks(blocks, [hour], [])
    scale_windows(monkeypatch, blocks.values())
    streamed_count = count_rounds(create_hourly_job(hours, blocks, l1=l1, l2=l2), 30)
    assert streamed_count <= 1.2 * resident_count + 1 < 30
