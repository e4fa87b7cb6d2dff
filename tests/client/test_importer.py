import asyncio

import numpy as np
import pytest

from dualgap.data.matrices import create_rows
from dualgap.data.specification import FeatureSpecification
from dualgap.errors import InvalidInputError
from dualgap.ingest import importer, segments
from dualgap.protocol.import_planning import PartitionPlan, SourceDescription
from dualgap.storage.digests import compute_digest
from tests.storage.fakes import use_virtual_time

SEGMENT_COUNT = 10
PLAN = PartitionPlan(SourceDescription("rows", "", FeatureSpecification(), 10, 0), "id", 1.0, 1, 0)


class SlowBlobs:
    """Every other put takes longer, so puts complete out of order."""

    def __init__(self, failing_index=None):
        self.started_digests, self.stored_count, self.max_pending_count = [], 0, 0
        self.failing_index = failing_index
        self.blocks = None

    async def put_blob(self, content, stamp, timeout):
        index = len(self.started_digests)
        self.started_digests.append(compute_digest(content))
        self.max_pending_count = max(self.max_pending_count, index + 1 - self.stored_count)
        await asyncio.sleep(1 + 2 * (index % 2))
        if index == self.failing_index:
            raise InvalidInputError("expected failure")
        self.stored_count += 1

    async def put_record(self, record, stamp, timeout):
        assert self.stored_count == SEGMENT_COUNT
        self.blocks = record.blocks
        return "digest"


async def write_rows(blobs, monkeypatch):
    monkeypatch.setattr(segments, "RUN_ROW_COUNT", 1)
    monkeypatch.setattr(segments, "MAX_SEGMENT_BYTES", 1)
    rows = create_rows(np.eye(SEGMENT_COUNT), np.ones(SEGMENT_COUNT))
    await importer.write_segments(blobs, segments.encode_segments([rows], 1, 1), PLAN)


@use_virtual_time
async def test_puts_overlap_and_blocks_keep_their_order(monkeypatch):
    blobs = SlowBlobs()
    await write_rows(blobs, monkeypatch)
    assert blobs.max_pending_count == importer.MAX_CONCURRENT_PUTS
    assert [block.location.blob for block in blobs.blocks] == blobs.started_digests


@pytest.mark.parametrize("failing_index", [0, SEGMENT_COUNT - 1])
@use_virtual_time
async def test_failed_put_fails_the_partition(monkeypatch, failing_index):
    blobs = SlowBlobs(failing_index)
    with pytest.raises(InvalidInputError, match="expected failure"):
        await write_rows(blobs, monkeypatch)
    assert blobs.blocks is None
