"""Retains the blobs of running backups. A backup that outlasts this leader may have to restart."""

from msgspec.structs import replace

from dualgap.coordinator.state.reads import describe_version
from dualgap.coordinator.state.references import RecordKey, list_references
from dualgap.coordinator.state.term import Term
from dualgap.errors import UnavailableError
from dualgap.protocol.api import IMPORT_LEASE_SECONDS
from dualgap.protocol.records import Root
from dualgap.protocol.snapshots import Snapshot, remove_cluster_state
from dualgap.runtime.concurrency import get_loop_time
from dualgap.storage.digests import Digest
from dualgap.storage.records import encode_record

MAX_NAMED_OBJECT_COUNT = 20


class SnapshotLeases:
    def __init__(self, term: Term) -> None:
        self._term = term
        self._leases: dict[str, tuple[set[Digest], float]] = {}

    async def take_snapshot(self, lease_id: str) -> Snapshot:
        """The caller may use the reply to any copy of its request, so the lease retains all."""
        writer, created_at = self._term.writer, self._term.context.get_wall_time()
        root, last_restore = remove_cluster_state(writer.root), writer.root.last_restore
        sequence = writer.root.sequence
        blobs, is_complete = await writer.references.find_referenced_blobs(root)
        if not is_complete:
            raise UnavailableError(
                "a record that the root references cannot be read, so the backup would be "
                "incomplete; check `dualgap status` for stopped servers and missing_blobs. "
                + await self.describe_loss(set())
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

    async def describe_loss(self, lost: set[Digest]) -> str:
        """Name the objects that reference a blob in lost, or an unreadable record."""
        root, graph = self._term.writer.root, self._term.writer.references
        objects = {
            f"dataset {name!r}": Root(datasets={name: root.datasets[name]})
            for name in root.datasets
        }
        for name, model in root.models.items():
            for item in model.versions:
                objects[describe_version(item)] = Root(
                    models={name: replace(model, versions=(item,))}
                )
        objects |= {f"job {job.options.job_id!r}": Root(jobs=(job,)) for job in root.jobs}
        objects["the archive of finished jobs"] = Root(job_archive=root.job_archive)
        results: dict[RecordKey, bool] = {}
        names = [
            name
            for name, part in objects.items()
            if await graph.has_lost_reference(list_references(part), lost, results)
        ]
        if (omitted_count := len(names) - MAX_NAMED_OBJECT_COUNT) > 0:
            names[MAX_NAMED_OBJECT_COUNT:] = [f"and {omitted_count} more"]
        return (
            f"It belongs to {', '.join(names) or 'a deleted object'}. If it is lost, import a "
            "dataset's files again, or delete the dataset or model. To keep a version's weights, "
            "run `dualgap export` before the deletion and `dualgap model load` after it"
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
