"""The columns of the statistics do not depend on the step, so a server stores them before it."""

import asyncio

import pytest

from dualgap.errors import UnavailableError
from dualgap.server.shard_host import ShardHost
from dualgap.solver.shard.state import COLUMNS_PART
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.digests import compute_digest
from tests.server.support import run_simulated_jobs


@pytest.mark.parametrize("is_first_write_refused", [False, True])
def test_columns_are_written_before_the_step(monkeypatch, is_first_write_refused):
    """The simulator verifies that every committed part is stored."""
    writes, counts, has_sum = [], [], asyncio.Event()

    async def put_blob(blobs, content, *arguments, put_at_once=BlobClient.put_blob):
        writes.append(compute_digest(content))
        if is_first_write_refused and has_sum.is_set() and not counts:
            has_sum.clear()
            raise UnavailableError("the write was refused")
        return await put_at_once(blobs, content, *arguments)

    async def sum_updates(host, request, sum_at_once=ShardHost.sum_updates):
        sums = await sum_at_once(host, request)
        has_sum.set()
        return sums

    async def apply_step(host, request, apply_at_once=ShardHost.apply_step):
        await asyncio.sleep(0.05)
        earlier_writes, stored = list(writes), await apply_at_once(host, request)
        counts.append([item.count(stored.parts[COLUMNS_PART]) for item in (earlier_writes, writes)])
        return stored

    monkeypatch.setattr(BlobClient, "put_blob", put_blob)
    monkeypatch.setattr(ShardHost, "sum_updates", sum_updates)
    monkeypatch.setattr(ShardHost, "apply_step", apply_step)
    run_simulated_jobs()
    assert counts[0] == [1, 1 + is_first_write_refused]
