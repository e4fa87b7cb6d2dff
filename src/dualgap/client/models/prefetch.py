"""Downloads the weights of a running refresh, so that a reader has them when they are certified."""

import asyncio
import contextlib

from dualgap.checkpoints.weight_loader import READ_TIMEOUT, BaseWeights, WeightLoader
from dualgap.client.session.connection import Connection
from dualgap.errors import DualgapError
from dualgap.model.sparse_weights import SparseWeights
from dualgap.protocol.version_polls import VersionPoll
from dualgap.runtime.concurrency import has_task_failed, start_shared_task
from dualgap.runtime.parallel import count_cores
from dualgap.storage.digests import Digest
from dualgap.storage.placement import GetServerSet
from dualgap.storage.weights import WeightIndex

# More threads would decode faster than a network delivers.
MAX_THREAD_COUNT = 8


def count_download_threads(is_serving: bool) -> int:
    """A serving process keeps a core free, unless that would double the delay."""
    core_count = count_cores()
    return min(core_count - (is_serving and core_count > 2), MAX_THREAD_COUNT)


class WeightPrefetch:
    """Holds at most one download. A failed one only leaves the work to the version's own."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection
        self._digest: Digest | None = None
        self._index: WeightIndex | None = None
        self._task: asyncio.Task[SparseWeights] | None = None

    def record_poll(self, poll: VersionPoll, base: BaseWeights | None) -> None:
        """Start a download, or repeat a failed one, once the workers have pulled their model."""
        if (digest := poll.pending_weights) != self._digest:
            self._discard_weights()
            self._digest = digest
        is_missing = self._task is None or has_task_failed(self._task)
        if digest and base and is_missing and poll.is_pull_complete:
            self._task = start_shared_task(self._load_weights(digest, base))

    def _discard_weights(self) -> None:
        if self._task:
            self._task.cancel()
        self._digest = self._index = self._task = None

    async def take_weights(self, index: WeightIndex) -> SparseWeights | None:
        """Return the weights of index if they were prefetched. Others are discarded."""
        try:
            if self._task and self._index and _get_key(self._index) == _get_key(index):
                with contextlib.suppress(DualgapError, MemoryError):
                    return await self._task
            return None
        finally:
            self._discard_weights()

    async def _load_weights(self, digest: Digest, base: BaseWeights) -> SparseWeights:
        blobs = self._connection.blobs
        blobs.server_set = await self._connection.send_read(GetServerSet())
        self._index = index = await blobs.get_record(digest, WeightIndex, READ_TIMEOUT)
        loader = WeightLoader(blobs, index, {}, thread_count=count_download_threads(True))
        return await loader.load_for_scoring(digest, base)


def _get_key(index: WeightIndex) -> object:
    """Return all that determines the weights. Parts are named by their content."""
    return index.feature_count, index.parts, index.extra_weights, index.stripe_bits
