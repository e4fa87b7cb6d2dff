"""The division of an audit among workers, which here only take time."""

import asyncio
from collections import Counter
from types import SimpleNamespace

import numpy as np
import pytest

from dualgap.client.models.audit_runners import WorkerRunner
from dualgap.errors import UnavailableError
from dualgap.membership.heartbeats import ListReachableNodes
from dualgap.operations.audit_tasks import verify_block
from dualgap.operations.worker_operations import AuditSplit, SplitResult
from dualgap.rows.normalization import normalize_rows
from dualgap.solver.local.block_table import PackedBlock, pack_rows
from dualgap.storage.digests import compute_digest
from dualgap.storage.placement import ServerSet
from dualgap.training.manifest import DualGroup
from dualgap.worker.operations import EXPIRY_SECONDS, PolledOperations, _audit_shard
from tests.known_issues import KnownIssueError, mark_known_issue
from tests.storage.fakes import use_virtual_time

SHARD_COUNT = 100
SCAN_SECONDS = {"fast": 10.0, "slow": 10.0 + 3 * EXPIRY_SECONDS}


class FakeWorkers:
    """Serves as the connection, its network and the workers' AuditTasks."""

    retry_timeout, server_set = 5.0, ServerSet((), 1)

    def __init__(self, failing_shard=None, failing_worker=None):
        self._failing_worker = failing_worker
        self.network = self.blobs = self
        self.scan_counts, self.shard_counts = Counter(), Counter()
        self._operations = {node_id: PolledOperations() for node_id in SCAN_SECONDS}
        self._failing_shard, self._listing_count = failing_shard, 0

    async def list_workers(self):
        self._listing_count += 1
        return [SimpleNamespace(node_id=node_id, address=node_id) for node_id in SCAN_SECONDS]

    async def await_with_servers(self, operation):
        return await operation

    async def audit_shard(self, _digest, index, updates):
        self.shard_counts[index] += 1
        await asyncio.sleep(5)
        return index, [await read_update() for read_update in updates]

    async def call(self, address, request, _timeout):
        async def run_request(_):
            if not isinstance(request, AuditSplit):
                return await _audit_shard(self, self, request)
            self.scan_counts[address] += 1
            await asyncio.sleep(SCAN_SECONDS[address])
            return SplitResult(address, address.encode())

        if isinstance(request, ListReachableNodes):
            return [node.node_id for node in request.nodes]
        if isinstance(request, AuditSplit) and address == self._failing_worker:
            raise UnavailableError("cannot read blob")
        is_failing = not isinstance(request, AuditSplit) and self._listing_count == 1
        if is_failing and request.shard_index == self._failing_shard:
            raise UnavailableError("lost the connection")
        return await self._operations[address].poll_operation(run_request, request)

    async def run_audit(self, holders=("fast", "slow")):
        groups = [DualGroup(node_id, (), (index,)) for index, node_id in enumerate(SCAN_SECONDS)]
        manifest = SimpleNamespace(groups=groups, shards=range(SHARD_COUNT))
        rows, shards = await WorkerRunner(self).audit_manifest("digest", manifest, False)
        assert rows == list(holders)
        assert shards == [(index, [*map(str.encode, holders)]) for index in range(SHARD_COUNT)]


@use_virtual_time
async def test_split_is_scanned_once_although_another_outlasts_its_expiry():
    workers = FakeWorkers()
    await workers.run_audit()
    assert workers.scan_counts == {"fast": 1, "slow": 1}


@use_virtual_time
async def test_second_attempt_keeps_the_splits_and_the_finished_shards():
    workers = FakeWorkers(failing_shard=SHARD_COUNT // 2)
    await workers.run_audit()
    assert workers.scan_counts == {"fast": 1, "slow": 1}
    assert all(workers.shard_counts[index] == 1 for index in range(SHARD_COUNT // 2))


@use_virtual_time
async def test_second_attempt_avoids_the_live_worker_whose_split_has_failed():
    await FakeWorkers(failing_worker="slow").run_audit(holders=("fast", "fast"))


@mark_known_issue("audit-has-no-backup-tasks")
@use_virtual_time
async def test_idle_worker_repeats_the_split_of_a_slow_one():
    groups = [DualGroup(node_id, (), (index,)) for index, node_id in enumerate(SCAN_SECONDS)]
    manifest, loop = SimpleNamespace(groups=groups, shards=range(1)), asyncio.get_running_loop()
    start_time = loop.time()
    await WorkerRunner(FakeWorkers()).audit_manifest("digest", manifest, False)
    if loop.time() - start_time >= SCAN_SECONDS["slow"]:
        raise KnownIssueError("the audit waited for the slow worker's scan")


@pytest.mark.parametrize("change", [None, "header", "tile", "zeros", "filter"])
def test_open_block_is_used_only_with_the_stored_bytes(change):
    rows, _ = normalize_rows(np.array([0, 2]), np.array([1, 0]), np.ones(2), np.ones(1))
    packed = pack_rows(rows)
    content = bytearray(packed.content)
    opened = PackedBlock(content, packed.dictionary)
    location = SimpleNamespace(digest=compute_digest(packed.content))
    reference = SimpleNamespace(location=location, row_filter=change == "filter")
    if change == "zeros":
        content[:] = bytes(len(content))
    elif change in ("header", "tile"):
        content[0 if change == "header" else -1] ^= 1
    view = verify_block(SimpleNamespace(reference=reference), opened)
    assert view is None if change else view is not opened and view.content is content
