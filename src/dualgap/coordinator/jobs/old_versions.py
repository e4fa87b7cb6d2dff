"""Frees the rows and duals of old versions for a job that full servers keep from committing.

Retention frees them only at a new version, which such a job cannot write. A release cannot be
undone, so it needs a lasting shortage that the servers confirm, and that it would end.
"""

import contextlib
import logging
import math
from collections.abc import Iterator

from msgspec.structs import replace

from dualgap.coordinator.state.reads import READ_TIMEOUT
from dualgap.coordinator.state.term import Term
from dualgap.errors import UnavailableError
from dualgap.protocol.records import Root, Version
from dualgap.protocol.transitions import find_certified_version
from dualgap.runtime.concurrency import gather_results, get_loop_time
from dualgap.storage.blob_messages import GetSpaceShortage
from dualgap.storage.digests import Digest

logger = logging.getLogger(__name__)

# The longest time until the space of a killed import returns: its lease, the garbage collector's
# grace period and longest interval, and a server's purge interval.
FULL_DISK_TIMEOUT = 135.0
# One refusal is evidence for at most this long. A longer time without a round ends a shortage.
MAX_REFUSAL_SECONDS = 15.0


class SpaceShortage:
    """Measures for how long full servers have refused a write in each round of one job."""

    def __init__(self, term: Term) -> None:
        self._term = term
        self._seconds, self._refusal_time = 0.0, -math.inf

    def reset_duration(self) -> None:
        self._seconds, self._refusal_time = 0.0, -math.inf

    async def record_refusal(self, round_seconds: float) -> None:
        """round_seconds is the duration of the refused round, without its waits for workers."""
        seconds = get_loop_time() - self._refusal_time
        is_continued = seconds - round_seconds <= MAX_REFUSAL_SECONDS
        # A server that does not answer may have space, and its return would end the refusals.
        shortages = await self._query_shortages([])
        if sum(not count for count in shortages) >= self._term.blobs.server_set.majority_count:
            return
        self._seconds = self._seconds + min(seconds, MAX_REFUSAL_SECONDS) if is_continued else 0.0
        self._refusal_time = get_loop_time()
        if self._seconds > FULL_DISK_TIMEOUT:
            with contextlib.suppress(UnavailableError):
                await self._release_old_versions()
                self.reset_duration()

    async def _query_shortages(self, released: list[Digest]) -> list[int | None]:
        """Return the bytes that each server would lack, or None if it does not answer."""
        blobs, request = self._term.blobs, GetSpaceShortage(released)

        async def query_server(address: str) -> int | None:
            with contextlib.suppress(UnavailableError):
                return await blobs.network.call(address, request, READ_TIMEOUT)
            return None

        servers = blobs.server_set.list_remaining_servers()
        addresses = {server.address for server in servers}
        live_addresses = sorted({server.address for server in servers if server.is_live})
        shortages = await gather_results(map(query_server, live_addresses))
        return [*shortages, *[None] * (len(addresses) - len(live_addresses))]

    async def _release_old_versions(self) -> None:
        """Commit the release only if enough servers for a write would then have space."""
        writer = self._term.writer
        root = writer.root
        if not any(_list_old_versions(root)):
            return
        retained, is_complete = await writer.references.find_referenced_blobs(_release_rows(root))
        referenced, _ = await writer.references.find_referenced_blobs(root)
        shortages = await self._query_shortages(sorted(set(referenced).difference(retained)))
        if not is_complete or shortages.count(0) < self._term.blobs.server_set.majority_count:
            return
        names: list[str] = []

        def release_versions(root: Root) -> Root:
            names[:] = (f"{item.model}:{item.version}" for item in _list_old_versions(root))
            return _release_rows(root) if names else root

        await writer.commit_change(release_versions)
        if names:
            logger.warning("old_versions_released versions=%s", ",".join(names))


def _list_old_versions(root: Root) -> Iterator[Version]:
    """Yield each version with rows that is not pinned, latest or the newest certified."""
    for model, record in root.models.items():
        certified = find_certified_version(root, model)
        for version in record.versions[:-1]:
            is_needed = version.pinned or version is certified
            # Until its weights are migrated, a version of release 0.1.0 needs its shards.
            if version.state_manifest and version.weights and not is_needed:
                yield version


def _release_rows(root: Root) -> Root:
    keys = {(version.model, version.version) for version in _list_old_versions(root)}
    models = {}
    for model, record in root.models.items():
        versions = (
            replace(item, is_weights_only=True) if (model, item.version) in keys else item
            for item in record.versions
        )
        models[model] = replace(record, versions=tuple(versions))
    return replace(root, models=models)
