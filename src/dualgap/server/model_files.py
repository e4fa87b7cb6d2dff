"""Builds model.npz files from stored weights, once for all concurrent readers."""

import asyncio

from dualgap.concurrency import run_blocking
from dualgap.data.model_file import encode_model
from dualgap.errors import CollectedError
from dualgap.node.leader_link import LeaderLink
from dualgap.node.stored_models import read_model, reject_retained_version
from dualgap.protocol.api import GetVersion, ListVersions
from dualgap.protocol.records import Version
from dualgap.storage.digests import Digest, compute_digest
from dualgap.tasks import TaskCache

CACHED_FILE_COUNT = 2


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
            reject_retained_version(version, await self._link.call_coordinator(ListVersions(model)))
            raise

    async def _build_file(self, version: Version) -> tuple[bytes, Digest]:
        async with self._build_lock:
            content = await run_blocking(encode_model, await read_model(self._link.blobs, version))
            return content, await run_blocking(compute_digest, content)
