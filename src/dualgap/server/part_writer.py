"""Makes the parts of a shard's next state durable."""

import asyncio
from functools import partial

from dualgap.runtime.concurrency import run_blocking
from dualgap.runtime.tasks import TaskCache, TaskSet
from dualgap.solver.shard.state import WEIGHTS_PART
from dualgap.solver.shard.transition import ShardTransition
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.digests import Buffer, Digest, compute_digest
from dualgap.training.messages import ApplyStep, SumUpdates


class PartWriter:
    """It serves one attempt, and writes each part once unless that write fails."""

    def __init__(self, blobs: BlobClient) -> None:
        self._blobs, self._tasks = blobs, TaskSet()
        self._writes = TaskCache[Digest, Digest](WEIGHTS_PART + 1)
        self._encoding: asyncio.Task[None] | None = None

    def start_columns(self, transition: ShardTransition, request: SumUpdates) -> None:
        """Write half of the statistics' bytes while the leader waits for the other shards."""

        async def encode_part() -> None:
            content = await run_blocking(lambda: transition.columns_part)
            self._tasks.start_background_task(
                self.write_part(compute_digest(content), content, request)
            )

        self._encoding = self._encoding or self._tasks.start_task(encode_part())

    async def wait_for_encoding(self) -> None:
        """Otherwise the step would encode the columns again."""
        if self._encoding:
            await asyncio.shield(self._encoding)

    async def write_part(
        self, digest: Digest, content: Buffer, request: SumUpdates | ApplyStep
    ) -> None:
        if digest not in request.shard.parts:
            put = partial(self._blobs.put_blob, content, request.write_sequence, request.timeout)
            await self._writes.get_result(digest, put)
