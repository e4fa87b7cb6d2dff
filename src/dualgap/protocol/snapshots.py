"""The requests of a backup and a restore, and their changes of the root, which perform no I/O."""

import msgspec
from msgspec.structs import replace

from dualgap.errors import ConflictError
from dualgap.protocol.api import Change, ObjectName
from dualgap.protocol.records import LastRestore, Root
from dualgap.protocol.transitions import count_responses, get_model
from dualgap.storage.digests import Digest
from dualgap.transport.calls import Request


class Snapshot(msgspec.Struct, frozen=True):
    """root is the encoded result of remove_cluster_state, and blobs are all that it references.

    restored_cluster_id and restored_backup_id are those of the last restored backup, or empty.
    store_id distinguishes the cluster from a copy, and sequence is that of the committed root.
    """

    cluster_id: str
    restored_cluster_id: str
    created_at: float
    root: bytes
    blobs: list[Digest]
    store_id: str
    sequence: int
    restored_backup_id: str


class TakeSnapshot(Request[Snapshot], frozen=True):
    """Return the latest state. This leader retains its blobs while OpenImport renews lease_id."""

    has_idle_timeout = True

    lease_id: str


class DescribeLostBlob(Request[str], frozen=True):
    """Name the datasets, versions and jobs that reference the blob, and the remedies."""

    has_idle_timeout = True

    digest: Digest


class RestoreSource(msgspec.Struct, frozen=True):
    backup_id: str
    cluster_id: str
    root: Root


class CheckRestore(Request[bool], frozen=True):
    """Return the result of check_restore for the latest root."""

    source: RestoreSource


class RestoreRoot(Change[None], frozen=True):
    """Commit the state of source. All its blobs were put with write_sequence."""

    source: RestoreSource
    write_sequence: int

    def list_changed_names(self) -> list[ObjectName]:
        return [("backup", self.source.backup_id)]

    def list_read_names(self) -> list[ObjectName]:
        root = self.source.root
        datasets: list[ObjectName] = [("dataset", name) for name in root.datasets]
        return datasets + [("model", name) for name in root.models]


def remove_cluster_state(root: Root) -> Root:
    """Keep nothing that refers to the cluster's nodes, requests or sequence numbers."""
    jobs = tuple(replace(job, round_sequence=0) for job in root.jobs)
    return Root(datasets=root.datasets, models=root.models, jobs=jobs, job_archive=root.job_archive)


def check_restore(root: Root, source: RestoreSource) -> bool:
    """Return whether the last command has restored source. Otherwise require an empty root."""
    if root.last_restore == LastRestore(source.backup_id, source.cluster_id, count_responses(root)):
        return True
    objects = [
        *(f"the dataset {name!r}" for name in root.datasets),
        *(f"the model {name!r}" for name, model in root.models.items() if model.versions),
        *(f"the active job {job.options.job_id!r}" for job in root.jobs if job.is_active),
        *(
            f"had versions of the model {name!r} that are newer than the backup's"
            for name, model in source.root.models.items()
            if get_model(root, name).next_version > model.next_version
        ),
    ]
    if objects:
        raise ConflictError(f"the cluster is not empty: it has {objects[0]}; use a new cluster")
    return False


def restore_root(root: Root, source: RestoreSource) -> Root:
    """The caller records one response with this change. It counts as a change of every name."""
    response_count, restored = count_responses(root) + 1, source.root
    if not check_restore(root, source):
        root = replace(
            root,
            datasets=restored.datasets,
            models=root.models | restored.models,
            jobs=restored.jobs,
            job_archive=restored.job_archive,
            name_response_counts={},
            forgotten_name_bound=response_count,
        )
    return replace(
        root, last_restore=LastRestore(source.backup_id, source.cluster_id, response_count)
    )
