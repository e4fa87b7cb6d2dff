"""Stores the row identities and feature sketches that the partitions of earlier releases lack."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Iterable
from functools import partial

from msgspec.structs import replace

from dualgap.coordinator.state.term import Term
from dualgap.errors import LostRecordError, MissingBlobError, NotFoundError, UnavailableError
from dualgap.migrations.row_identities import READ_TIMEOUT, sketch_partition
from dualgap.protocol.api import MAX_WAIT_SECONDS
from dualgap.protocol.records import Dataset, Partition
from dualgap.rows.row_identity import RowIdentity
from dualgap.runtime.concurrency import map_concurrently, start_shared_task
from dualgap.storage.digests import Digest

logger = logging.getLogger(__name__)
# A new leader repeats the work since the last commit.
ROWS_PER_COMMIT = 10**8
# The row identity and the feature sketch for the digest of each block list.
Identities = dict[Digest, tuple[RowIdentity, bytes]]


def _needs_hashing(partition: Partition) -> bool:
    identity = partition.row_identity
    return partition.summary.row_count > 0 and not (identity and identity.overlap_keys)


class IdentityMigration:
    def __init__(
        self,
        term: Term,
        run_exclusively: Callable[[Callable[[], Awaitable[None]]], Awaitable[None]],
    ) -> None:
        self._term, self._run_exclusively = term, run_exclusively
        self._tasks: dict[str, asyncio.Task[None]] = {}

    async def hash_partitions(self, names: Iterable[str]) -> bool:
        """Serve HashOldPartitions. A partition with a lost blob stays without an identity.

        Partitions that lack only overlap_keys delay one request, and are then hashed beside the
        others, because a large dataset takes longer than the period of an hourly pipeline allows.
        """
        tasks = {}
        for name in names:
            if (task := self._tasks.get(name)) is None or task.done():
                tasks[name] = self._tasks[name] = start_shared_task(self._hash_dataset(name))
            elif not await self._has_identities(name):
                tasks[name] = task
        if tasks:
            await asyncio.wait(tasks.values(), timeout=MAX_WAIT_SECONDS)
        self._tasks = {name: task for name, task in self._tasks.items() if not task.done()}
        for name, task in tasks.items():
            if (not task.done() or task.exception()) and not await self._has_identities(name):
                return task.done() and task.result() is None
        return True

    async def _has_identities(self, name: str) -> bool:
        dataset = await self._find_dataset(name)
        partitions = dataset.partitions if dataset else ()
        return all(part.row_identity for part in partitions if part.summary.row_count)

    async def _hash_dataset(self, name: str) -> None:
        if not (dataset := await self._find_dataset(name)):
            return
        identities: Identities = {}
        row_count = 0

        async def commit_identities() -> None:
            nonlocal row_count
            row_count = 0
            await self._run_exclusively(partial(self._store_identities, name, identities))

        async def hash_partition(partition: Partition) -> None:
            nonlocal row_count
            try:
                identities[partition.block_list] = await sketch_partition(
                    self._term.blobs, dataset.specification, partition
                )
            except MissingBlobError as error:
                if self._term.is_error_transient(error):
                    raise UnavailableError(str(error)) from error
            if (row_count := row_count + partition.summary.row_count) >= ROWS_PER_COMMIT:
                await commit_identities()

        pending = [part for part in dataset.partitions if _needs_hashing(part)]
        await map_concurrently(hash_partition, pending, self._term.context.thread_count)
        if identities:
            await commit_identities()

    async def _store_identities(self, name: str, identities: Identities) -> None:
        if not (dataset := await self._find_dataset(name)):
            return

        def complete_partition(part: Partition) -> Partition:
            if not _needs_hashing(part) or part.block_list not in identities:
                return part
            identity, sketch = identities[part.block_list]
            if part.row_identity:
                keys = identity.overlap_keys
                identity = replace(part.row_identity, overlap_keys=keys)
            summary = replace(part.summary, feature_sketch=sketch)
            return replace(part, row_identity=identity, summary=summary)

        partitions = tuple(map(complete_partition, dataset.partitions))
        writer, record = self._term.writer, replace(dataset, partitions=partitions)
        with writer.hold_write_sequence() as write_sequence:
            digest = await self._term.blobs.put_record(record, write_sequence, READ_TIMEOUT)
            await writer.commit_change(
                lambda root: replace(root, datasets=root.datasets | {name: digest}), write_sequence
            )
        logger.info("partitions_hashed dataset=%s count=%d", name, len(identities))

    async def _find_dataset(self, name: str) -> Dataset | None:
        """The request that needs an absent or lost dataset reports it."""
        try:
            return await self._term.reader.read_dataset(self._term.writer.root, name)
        except (NotFoundError, LostRecordError):
            return None
