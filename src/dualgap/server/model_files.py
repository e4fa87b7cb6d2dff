"""Builds model.npz files from stored weights, once for all concurrent readers."""

import asyncio
import contextlib

from dualgap.checkpoints.stored_models import read_model, read_weight_index, reject_retained_version
from dualgap.errors import CollectedError, MissingBlobError
from dualgap.model.model_file import encode_model
from dualgap.node.leader_link import LeaderLink
from dualgap.protocol.api import GetVersion, ListVersions
from dualgap.protocol.records import Version
from dualgap.runtime.concurrency import run_blocking
from dualgap.runtime.tasks import TaskCache
from dualgap.storage.digests import Digest, compute_digest
from dualgap.training.memory import require_memory

CACHED_FILE_COUNT = 2
# A float64 in the model and in each cached file.
BYTES_PER_FEATURE = 8 * (1 + CACHED_FILE_COUNT)


class ModelFiles:
    def __init__(self, link: LeaderLink) -> None:
        self._link = link
        self._files = TaskCache[Version, tuple[bytes, Digest]](CACHED_FILE_COUNT)
        # One build at a time bounds memory: a model with 5e7 features takes 400 MB.
        self._build_lock = asyncio.Lock()

    async def get_file(self, model: str, selector: str) -> tuple[bytes, Digest]:
        """Return the content and digest of a committed version's file."""
        version = await self._link.call_coordinator(GetVersion(model, selector))
        try:
            return await self._files.get_result(version, lambda: self._build_file(version))
        except CollectedError:
            request = ListVersions(model, unreadable_version=version.version)
            reject_retained_version(version, await self._link.call_coordinator(request))
            raise

    async def _build_file(self, version: Version) -> tuple[bytes, Digest]:
        # A job's admission counts only the nonempty columns, but the file has every feature.
        with contextlib.suppress(MissingBlobError):  # read_model reports it.
            count = (await read_weight_index(self._link.blobs, version)).feature_count
            node, subject = self._link.identity, f"the {count} weights of the model file"
            owner = f"server {node.node_id} has"
            require_memory(BYTES_PER_FEATURE * count, node.memory_byte_count, subject, owner)
        async with self._build_lock:
            content = await run_blocking(encode_model, await read_model(self._link.blobs, version))
            return content, await run_blocking(compute_digest, content)
