"""Streamed blocks are visited once each, with few of them in memory."""

from types import SimpleNamespace

import numpy as np
import pytest

from benchmarks.simulation import count_rounds, create_job, generate_partitions
from dualgap.model.objective import Objective
from dualgap.solver.local import windows
from dualgap.solver.local.block_table import TILE_SHIFT, list_tiles
from dualgap.synthetic.generator import GeneratorSettings

MAX_MAPPED_COUNT = windows.MAPPED_WINDOW_COUNT * windows.WINDOW_SOURCE_COUNT


class Source:
    def __init__(self, mapped):
        self.mapped, self.prefetch_count = mapped, 0

    def prefetch_pages(self):
        self.mapped.add(self)
        self.prefetch_count += 1
        assert len(self.mapped) <= MAX_MAPPED_COUNT

    def release_pages(self):
        self.mapped.remove(self)


def create_blocks(mapped):
    """The blocks of four files alternate, and a third of the files are resident."""
    sources = [Source(mapped) if index % 3 else None for index in range(300)]
    return [SimpleNamespace(source=sources[index // 8 * 4 + index % 4]) for index in range(600)]


@pytest.mark.parametrize("stride", [1, 7, 1000])
def test_windows_have_each_tile_once_and_only_prefetched_sources(stride):
    blocks, tiles = create_blocks(mapped := set()), list_tiles(np.arange(601) * 100)[::stride]
    visited = []
    for window in windows.list_windows(blocks, tiles, np.random.default_rng(0)):
        sources = [blocks[index].source for index in window >> TILE_SHIFT]
        assert set(sources) - {None} <= mapped
        assert stride > 1 or sources.count(None) / len(sources) == pytest.approx(1 / 3, abs=0.15)
        visited += window.tolist()
    assert (sorted(visited), mapped) == (tiles.tolist(), set())
    assert max(block.source.prefetch_count for block in blocks if block.source) == 1


def test_scan_that_ends_early_releases_its_sources():
    blocks = create_blocks(mapped := set())
    parts = windows.stream_parts(blocks, enumerate(blocks))
    for block, _ in zip(parts, range(400), strict=False):
        assert block.source is None or block.source in mapped
    parts.close()
    assert not mapped


@pytest.mark.parametrize("loss", ["logistic", "hinge"])
def test_streamed_job_needs_about_as_many_rounds(loss):
    partitions = generate_partitions(
        GeneratorSettings(row_count=40_000, feature_count=2500, partition_count=100)
    )
    jobs = [create_job(partitions, Objective(loss, 0.0, 1e-3, True), 1) for _ in range(2)]
    blocks, mapped = list(jobs[1].packed_blocks.values())[::2], set()
    for block in blocks:
        block.source = Source(mapped)
    resident_count, streamed_count = (count_rounds(job, 100) for job in jobs)
    assert streamed_count <= 1.2 * resident_count + 1 < 100
    assert min(block.source.prefetch_count for block in blocks) >= streamed_count
    assert not mapped
