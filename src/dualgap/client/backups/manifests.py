"""A backup's manifest, and which backups are known to continue each other."""

import math
from collections.abc import Mapping
from datetime import UTC, datetime

import msgspec

from dualgap.storage.digests import Digest

# A test system looks like a successor until the original's next backup, which may be weekly.
PREDECESSOR_RETENTION_SECONDS = 14 * 86_400


class Manifest(msgspec.Struct, frozen=True):
    """root is an encoded Root. blobs has the id of the backup that wrote each blob's file.

    Format version 1 lacks the fields with defaults.
    """

    cluster_id: str
    created_at: float
    root: bytes
    blobs: dict[Digest, str]
    store_id: str = ""
    sequence: int = 0
    restored_cluster_id: str = ""
    restored_backup_id: str = ""

    @property
    def origin(self) -> tuple[str, str]:
        """The cluster and its store. All backups of format version 1 have one origin."""
        return (self.cluster_id, self.store_id) if self.store_id else ("", "")

    def describe_origin(self, backup_id: str) -> str:
        created_at = datetime.fromtimestamp(self.created_at, UTC).isoformat(timespec="seconds")
        return (
            f"{backup_id} (created_at={created_at} cluster_id={self.cluster_id} "
            f"store_id={self.store_id})"
        )


def group_histories(
    manifests: Mapping[str, Manifest | None], min_predecessor_age: float = -math.inf
) -> list[dict[str, Manifest]]:
    """Partition the readable manifests by backup id. The newest one's history is first.

    An origin joins the history of a cluster into which its newest backup was restored.
    That of format version 1 also joins the history of a later backup of its cluster. Either
    happens only once that history has a backup that is min_predecessor_age seconds younger.
    """
    histories: list[dict[str, Manifest]] = []
    for branch in sorted(_split_branches(manifests), key=max, reverse=True):
        backup_id = max(branch)
        manifest = branch[backup_id]
        successors = (
            history
            for history in histories
            if history[max(history)].created_at - manifest.created_at >= min_predecessor_age
            for later in history.values()
            if later.restored_backup_id == backup_id
            or (not manifest.store_id and later.cluster_id == manifest.cluster_id)
        )
        if not (history := next(successors, {})):
            histories.append(history)
        history |= reversed(branch.items())
    return histories


def _split_branches(manifests: Mapping[str, Manifest | None]) -> list[dict[str, Manifest]]:
    """A copy can have its original's origin. A backup continues the nearest earlier state."""
    branches: list[dict[str, Manifest]] = []
    for backup_id in sorted(manifests):
        if not (manifest := manifests[backup_id]):
            continue
        ancestors = {
            last.sequence: branch
            for branch in branches
            if (last := next(reversed(branch.values()))).origin == manifest.origin
            if last.sequence <= manifest.sequence
        }
        if not (branch := ancestors.get(max(ancestors, default=0), {})):
            branches.append(branch)
        branch[backup_id] = manifest
    return branches
