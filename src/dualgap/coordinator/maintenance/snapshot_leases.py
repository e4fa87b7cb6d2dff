"""Retains the blobs of running backups. A backup that outlasts this leader may have to restart."""

from dualgap.coordinator.state.term import Term
from dualgap.errors import UnavailableError
from dualgap.protocol.api import IMPORT_LEASE_SECONDS
from dualgap.protocol.snapshots import Snapshot, remove_cluster_state
from dualgap.runtime.concurrency import get_loop_time
from dualgap.storage.digests import Digest
from dualgap.storage.records import encode_record


class SnapshotLeases:
    def __init__(self, term: Term) -> None:
        self._term = term
        self._leases: dict[str, tuple[set[Digest], float]] = {}

    async def take_snapshot(self, lease_id: str) -> Snapshot:
        """The caller may use the reply to any copy of its request, so the lease retains all."""
        writer, created_at = self._term.writer, self._term.context.get_wall_time()
        root = await self._term.reader.include_archived_models(writer.root)
        root, last_restore, sequence = remove_cluster_state(root), root.last_restore, root.sequence
        blobs, is_complete = await writer.references.find_referenced_blobs(root)
        if not is_complete:
            raise UnavailableError(
                "a record that the root references cannot be read, so the backup would be "
                "incomplete; check `dualgap status` for stopped servers and missing_blobs"
            )
        self._leases.setdefault(lease_id, (set(), 0.0))[0].update(blobs)
        self.renew_lease(lease_id)
        restored_cluster_id = last_restore.cluster_id if last_restore else ""
        store_id = self._term.context.network.cluster_tag.partition("-")[0]
        return Snapshot(
            writer.register.cluster_id,
            restored_cluster_id,
            created_at,
            encode_record(root),
            blobs,
            store_id,
            sequence,
            last_restore.backup_id if last_restore else "",
        )

    def renew_lease(self, lease_id: str) -> None:
        if lease := self._leases.get(lease_id):
            self._leases[lease_id] = lease[0], get_loop_time() + IMPORT_LEASE_SECONDS

    def release_lease(self, lease_id: str) -> None:
        self._leases.pop(lease_id, None)

    def list_retained_blobs(self) -> list[Digest]:
        now = get_loop_time()
        self._leases = {key: lease for key, lease in self._leases.items() if lease[1] > now}
        return [digest for blobs, _ in self._leases.values() for digest in blobs]
