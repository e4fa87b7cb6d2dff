import asyncio

import numpy as np
import pytest

from dualgap.errors import InvalidInputError, UnavailableError
from dualgap.ingest import importer, segments
from dualgap.ingest.import_planning import PartitionPlan, SourceDescription
from dualgap.rows.matrices import create_rows
from dualgap.rows.packed.dictionary import EMPTY_DICTIONARY
from dualgap.runtime.concurrency import SendWindow
from dualgap.schema.specification import FeatureSpecification
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.digests import compute_digest
from tests.storage.fakes import use_virtual_time

SEGMENT_COUNT = 10
PLAN = PartitionPlan(
    SourceDescription("rows", "", FeatureSpecification(), 10, 0), "id", 1.0, 1, 0, "leader"
)


class SlowBlobs(BlobClient):
    """Every other put takes longer, so puts complete out of order."""

    def __init__(self, failing_index=None):
        super().__init__(self)
        self.announcements = []
        self.started_digests, self.stored_digests, self.max_pending_count = [], [], 0
        self.failing_index = failing_index
        self.blocks = None

    async def put_blob(self, content, write_sequence, timeout):
        index = len(self.started_digests)
        self.started_digests.append(compute_digest(content))
        self.max_pending_count = max(self.max_pending_count, index + 1 - len(self.stored_digests))
        await asyncio.sleep(1 + 2 * (index % 2))
        if index == self.failing_index:
            raise InvalidInputError("expected failure")
        self.stored_digests.append(self.started_digests[index])

    async def call(self, address, request, timeout):
        assert request.blocks[0].location.blob in self.stored_digests
        self.announcements.append(request)
        raise UnavailableError("expected failure")

    async def put_record(self, record, write_sequence, timeout):
        assert len(self.stored_digests) == SEGMENT_COUNT
        self.blocks = record.blocks
        return "digest"


async def write_rows(blobs, monkeypatch):
    monkeypatch.setattr(segments, "RUN_ROW_COUNT", 1)
    monkeypatch.setattr(segments, "MAX_SEGMENT_BYTES", 1)
    rows = create_rows(np.eye(SEGMENT_COUNT), np.ones(SEGMENT_COUNT))
    size = max(
        len(segment.content)
        for segment in segments.encode_segments([rows], PLAN, EMPTY_DICTIONARY, 1)
    )
    blobs.import_window = SendWindow(4 * size)
    await importer.write_segments(
        blobs, segments.encode_segments([rows], PLAN, EMPTY_DICTIONARY, 1), PLAN
    )


@use_virtual_time
async def test_puts_overlap_and_blocks_keep_their_order(monkeypatch):
    blobs = SlowBlobs()
    await write_rows(blobs, monkeypatch)
    assert blobs.max_pending_count == 4
    assert [block.location.blob for block in blobs.blocks] == blobs.started_digests
    announced = {item.first_index: item for item in blobs.announcements}
    for index, block in enumerate(blobs.blocks):
        assert announced[index].blocks == (block,)


@pytest.mark.parametrize("failing_index", [0, SEGMENT_COUNT - 1])
@use_virtual_time
async def test_failed_put_fails_the_partition(monkeypatch, failing_index):
    blobs = SlowBlobs(failing_index)
    with pytest.raises(InvalidInputError, match="expected failure"):
        await write_rows(blobs, monkeypatch)
    assert blobs.blocks is None


class ThrottledBlobs(SlowBlobs):
    """Sends one put at a time, in put_seconds."""

    def __init__(self, put_seconds):
        super().__init__()
        self.put_seconds, self.link = put_seconds, asyncio.Lock()

    async def put_blob(self, content, write_sequence, timeout):
        try:
            async with asyncio.timeout(timeout), self.link:
                await asyncio.sleep(self.put_seconds)
        except TimeoutError:
            raise UnavailableError("expected timeout") from None
        self.stored_digests.append(compute_digest(content))


@pytest.mark.parametrize("timeout_fraction", [0.3, 0.4, 0.9])
@use_virtual_time
async def test_put_that_times_out_fails_only_without_progress(monkeypatch, timeout_fraction):
    blobs = ThrottledBlobs(timeout_fraction * importer.PUT_TIMEOUT)
    await write_rows(blobs, monkeypatch)
    assert len(blobs.blocks) == SEGMENT_COUNT
    with pytest.raises(UnavailableError, match="expected timeout"):
        await write_rows(ThrottledBlobs(2 * importer.PUT_TIMEOUT), monkeypatch)
