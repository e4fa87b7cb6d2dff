"""Stores the weights of the versions that release 0.1.0 kept only as solver state."""

import asyncio
import logging
import math

from msgspec.structs import replace

from dualgap.coordinator.state.term import Term
from dualgap.errors import DualgapError, FormatVersionError
from dualgap.membership.heartbeats import NodeIdentity
from dualgap.migrations.solver_state.versions import READ_TIMEOUT, derive_weights
from dualgap.protocol.records import Root, Version
from dualgap.runtime.concurrency import get_loop_time
from dualgap.storage.digests import Digest

logger = logging.getLogger(__name__)
POLL_SECONDS = 1.0


async def migrate_weights(term: Term) -> None:
    """Return when no readable version lacks its weights. One that fails delays no other.

    The retry interval of a version doubles, until a change of the servers may have restored blobs.
    """
    unreadable: set[Digest] = set()
    servers: dict[str, NodeIdentity] = {}
    # The time of each failed manifest's next attempt, and the interval after that one.
    retries: dict[Digest, tuple[float, float]] = {}
    while manifests := _list_pending_manifests(term.writer.root, unreadable):
        if servers != (servers := term.membership.list_available_nodes("server")):
            retries.clear()
        for manifest in manifests:
            retry_time, interval = retries.get(manifest, (-math.inf, POLL_SECONDS))
            if get_loop_time() < retry_time:
                continue
            try:
                await _store_weights(term, manifest)
            except DualgapError as error:
                logger.warning("weight_migration_failed manifest=%s error=%r", manifest, str(error))
                retries[manifest] = get_loop_time() + interval, 2 * interval
                if isinstance(error, FormatVersionError):
                    unreadable.add(manifest)
        await asyncio.sleep(POLL_SECONDS)


def _list_pending_manifests(root: Root, excluded: set[Digest]) -> list[Digest]:
    """Start with the versions that readers follow."""
    pending = sorted(
        (not version.certified, age, version.manifest)
        for model in root.models.values()
        for age, version in enumerate(reversed(model.versions))
        if version.weights is None and version.manifest not in excluded
    )
    return list(dict.fromkeys(manifest for _, _, manifest in pending))


def _set_weights(root: Root, manifest: Digest, weights: Digest) -> Root:
    """Several versions have the same manifest after a promotion."""

    def update_version(version: Version) -> Version:
        return replace(version, weights=weights) if version.manifest == manifest else version

    models = {
        name: replace(model, versions=tuple(map(update_version, model.versions)))
        for name, model in root.models.items()
    }
    return replace(root, models=models)


async def _store_weights(term: Term, manifest: Digest) -> None:
    index, parts = await derive_weights(term.blobs, manifest)
    with term.writer.hold_write_sequence() as write_sequence:
        for part in parts:
            await term.blobs.put_blob(part, write_sequence, READ_TIMEOUT)
        weights = await term.blobs.put_record(index, write_sequence, READ_TIMEOUT)
        await term.writer.commit_change(
            lambda root: _set_weights(root, manifest, weights), write_sequence
        )
    logger.info("weights_migrated manifest=%s weights=%s", manifest, weights)
