"""Stored records. The root is the only entry point; everything else is an immutable blob."""

from collections.abc import Iterable, Sequence
from typing import ClassVar, Literal

import msgspec

from dualgap.errors import ConflictError
from dualgap.lake.snapshots import Snapshot
from dualgap.model.losses import Loss
from dualgap.protocol.default_gap import NOMINAL_GAP
from dualgap.rows.feature_presence import TIME_SELECTOR, Feature, Predicates, list_present_features
from dualgap.rows.row_filter import RowFilter
from dualgap.rows.row_identity import RowIdentity
from dualgap.rows.summary import RowSummary
from dualgap.rows.value_matches import ValueMatches
from dualgap.schema.conditions import Conditions
from dualgap.schema.specification import ExtraColumns, FeatureSpecification
from dualgap.storage.blob_client import BlobRange
from dualgap.storage.blob_messages import ProtectedWriteSequences
from dualgap.storage.digests import Digest, compute_digest

JobState = Literal["queued", "running", "certified", "failed", "cancelled"]

# A file that more workers share is recorded only by its directory_key.
MAX_RECORDED_WORKERS = 8


class BlockReference(msgspec.Struct, frozen=True, array_like=True, gc=False, omit_defaults=True):
    """An encoded block inside a segment blob, or those of its rows that row_filter selects.

    source_key is set if the block belongs to another block list, and is the key that it has there.
    source_row_count is its row count there, if row_filter omits rows.
    """

    location: BlobRange
    row_count: int
    nonzero_count: int
    row_filter: RowFilter | None = None
    source_key: int = 0
    source_row_count: int = 0

    @property
    def conditions_blob(self) -> Digest:
        """As a field, it would change the encoding, and so the digest, of every block list."""
        return self.row_filter.conditions_blob if self.row_filter else ""


class BlockList(msgspec.Struct, frozen=True, omit_defaults=True):
    """Blob: the blocks of one partition, in file order.

    row_digests has the digest of all rows up to the end of each block. It is empty before 0.4.0.
    dictionary is that of all blocks, and empty for blocks of formats 1 and 3.
    If the rows have several intervals, interval_summaries has a summary for each, ascending,
    without the fields that depend on features.
    """

    blocks: tuple[BlockReference, ...]
    row_digests: tuple[int, ...] = ()
    dictionary: Digest = ""
    interval_summaries: tuple[RowSummary, ...] = ()

    @property
    def record_version(self) -> int:
        """An imported file keeps the block list, and so the digest, that release 0.4.0 gave it."""
        return 4 if any(block.conditions_blob for block in self.blocks) else 1

    def list_blobs(self) -> list[Digest]:
        digests = [block.location.blob for block in self.blocks]
        digests += [block.conditions_blob for block in self.blocks if block.conditions_blob]
        return list(filter(None, dict.fromkeys([*digests, self.dictionary])))


class FilePath(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """Where an import has listed a file. A worker's paths are relative to its import directory.

    resolved has no symbolic links, and aliases are the other paths under which the file was named.
    workers had the file. It is empty for a URI or a widely shared file, and None for the client's.
    directory_key hashes the import directory's URI, or its path and inode number. It is 0 up to
    release 0.4.0. is_shared is set for a URI, or if several workers had one fingerprint.
    is_reused means that a later import has listed other rows under this path.
    read_key hashes the fingerprint and the read options of an object or of a table's data file. An
    import that lists the same again need not read the file. It is 0 if that would be unsafe.
    """

    resolved: str
    aliases: tuple[str, ...] = ()
    workers: tuple[str, ...] | None = None
    content_digest: Digest = ""
    is_reused: bool = False
    read_key: int = 0
    directory_key: int = 0
    is_shared: bool = False


class Partition(msgspec.Struct, frozen=True, gc=False, cache_hash=True):
    """An imported file. identity hashes its content and read options, so imports are idempotent.

    feature_count is the declared column count, at least summary.feature_count.
    stated_feature_count is --features, or 0. unterminated_length counts the bytes of a last line
    without a line ending. It is 0 for any other file, and None up to release 0.2.0.

    row_identity is None without rows, in a job's plan, and until the leader has hashed the rows of
    an earlier release. is_appended states that the rows are new, even if others share runs of them.

    name is the path at the first import. paths are those of the last import that listed a file with
    all rows, and empty for a matrix. has_alphabetical_order means that release 0.1.0, which did not
    sort files naturally, gave the partition its position.

    dictionary is that of the block list. interval_row_counts has each interval's start and row
    count, if the rows have times. extra_columns names its blocks' extra labels and attributes.

    is_data_file is set for the live rows of a file of a Delta Lake or Iceberg table. Its identity
    hashes the file's entry in the log, its deletes and its columns' names instead of the content.

    byte_digest hashes the file's bytes alone, if its directories or chosen columns decide its rows.
    feature_presence is an encoded FeaturePresence. Release 0.4.0 and a job's plan store none.

    A job with a selection has the selected rows of each partition under that partition's identity.
    Its selection_key then hashes the stored block list and the RowFilter, and value_matches tells
    which values of the conditions the stored rows have.
    """

    identity: str
    name: str
    block_list: Digest
    summary: RowSummary
    feature_count: int
    negative_sampling_rate: float = 1.0
    invalid_row_count: int = 0
    stated_feature_count: int = 0
    unterminated_length: int | None = None
    row_identity: RowIdentity | None = None
    is_appended: bool = False
    paths: tuple[FilePath, ...] = ()
    has_alphabetical_order: bool = False
    dictionary: Digest = ""
    interval_row_counts: tuple[tuple[int, int], ...] = ()
    extra_columns: ExtraColumns | msgspec.UnsetType = msgspec.UNSET
    selection_key: Digest | msgspec.UnsetType = msgspec.UNSET
    is_data_file: bool | msgspec.UnsetType = msgspec.UNSET
    value_matches: tuple[ValueMatches, ...] | msgspec.UnsetType = msgspec.UNSET
    byte_digest: Digest | msgspec.UnsetType = msgspec.UNSET
    feature_presence: bytes | msgspec.UnsetType = msgspec.UNSET

    @property
    def workers(self) -> tuple[str, ...] | None:
        """Those that had the file. It is empty if all could read it, and None if none read it."""
        groups = [path.workers for path in self.paths if path.workers is not None]
        return tuple(sorted(set[str]().union(*groups))) if groups else None

    @property
    def options_digest(self) -> str:
        return self.identity.rpartition("-")[2]

    def lacks_read_options(self) -> bool:
        """Whether a release up to 0.2.0 wrote it, and stored no --features or sparse columns."""
        return self.unterminated_length is None


class ColumnHistory(msgspec.Struct, frozen=True, omit_defaults=True):
    """The columns of all listed files, and the optional ones that the last added file lacked."""

    known_columns: tuple[str, ...] = ()
    absent_columns: tuple[str, ...] = ()


class Dataset(msgspec.Struct, frozen=True):
    """Blob: partitions in import order.

    used_selectors has the arguments of earlier deletions with --partition. Each maps to the
    identities that had it as their file name and were not selected, so that a retry skips them.

    earlier_specifications has, by options_digest, those of the partitions that were stored before
    the dataset gained a column or a cross.

    Intervals that start before min_interval have expired, and every partition has a later one.
    expired_files has the last interval of files without a later one, by the keys of
    compute_file_key, so that an import need not read them again. window_seconds is the last
    --window, if it is known. The intervals from future_interval on were in the future at the last
    import, so none is the newest. column_history is recorded only with --feature-columns.

    With snapshot, the partitions are all of its data files that have unexpired rows.
    selected_features is set for a job's selection, to the features that its rows have.
    """

    record_version: ClassVar[int] = 4
    specification: FeatureSpecification
    partitions: tuple[Partition, ...]
    used_selectors: dict[str, tuple[str, ...]] = {}
    earlier_specifications: dict[str, FeatureSpecification] = {}
    min_interval: int | None = None
    expired_files: dict[int, int] = {}
    snapshot: Snapshot | None = None
    window_seconds: int | None = None
    column_history: ColumnHistory = ColumnHistory()
    selected_features: tuple[Feature, ...] | msgspec.UnsetType = msgspec.UNSET
    future_interval: int | None = None

    def require_complete_snapshot(self, name: str, kept: Sequence[Partition]) -> None:
        if self.snapshot and 0 < len(kept) < len(self.partitions):
            raise ConflictError(
                f"dataset {name!r} has {self.snapshot}, so its partitions cannot be deleted "
                "singly; delete the rows in the table and import it with --replace, or use --window"
            )

    def get_specification(self, partition: Partition) -> FeatureSpecification:
        """Return one with the columns and crosses that partition was read with."""
        return self.earlier_specifications.get(partition.options_digest, self.specification)

    def list_present_features(self, predicates: Predicates | None = None) -> set[Feature]:
        """Return the columns and crosses of the unexpired rows that meet predicates.

        A partition without feature_presence counts as having all that it was read with.
        """
        if self.selected_features is not msgspec.UNSET:
            return set(self.selected_features)
        predicates = dict(predicates or {})
        if (min_interval := self.min_interval) is not None:
            predicates[TIME_SELECTOR] = lambda interval: interval >= min_interval
        partitions = [part for part in self.partitions if part.summary.row_count]
        stored = {self.get_specification(part) for part in partitions if not part.feature_presence}
        features = {names for item in stored for names in item.list_typed_features()}
        typed_features = self.specification.list_typed_features()
        for encoded in dict.fromkeys(part.feature_presence for part in reversed(partitions)):
            if encoded and not features >= typed_features:
                features |= list_present_features(encoded, predicates, features)
        return features

    def extend_specification(self, merged: FeatureSpecification) -> "Dataset":
        """merged is the result of merge_specifications for an import."""
        earlier, old, new = self.earlier_specifications, self.specification.hashing, merged.hashing
        digests = dict.fromkeys(part.options_digest for part in self.partitions)
        is_extended = old and new and old.list_features() != new.list_features()
        has_new_extras = merged.extra_columns != self.specification.extra_columns
        if (is_extended and merged.has_optional_columns) or has_new_extras:
            earlier = dict.fromkeys(digests, self.specification) | earlier
        earlier = {digest: earlier[digest] for digest in digests if digest in earlier}
        return msgspec.structs.replace(self, specification=merged, earlier_specifications=earlier)

    def describe_absent_columns(self, name: str, columns: Iterable[str | None]) -> str:
        """Return a warning if some partitions were imported without one of these extra columns."""
        stored = (self.specification.extra_columns or ExtraColumns()).list_names()
        required = {column.strip().lower() for column in columns if column}.intersection(stored)
        count = sum(
            not required.issubset((part.extra_columns or ExtraColumns()).list_names())
            for part in self.partitions
            if part.summary.row_count
        )
        if not count:
            return ""
        return (
            f"{count} of {len(self.partitions)} partitions of dataset {name!r} were imported "
            f"without one of the columns {sorted(required)}, which is missing in their rows; "
            "import their files with --overwrite to add it"
        )

    def compute_partition_digest(self) -> str:
        """Imports of one identity can skip other rows, or declare other column counts."""
        keys = [
            (part.identity, part.summary.row_count, part.feature_count, part.negative_sampling_rate)
            for part in self.partitions
        ]
        window = [] if self.min_interval is None else [self.min_interval]
        window += [] if self.future_interval is None else [self.future_interval]
        return compute_digest(msgspec.json.encode([*keys, *window]))


class JobOptions(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """What a user submits; also the JSON body of POST /v1/jobs. A penalty may be "10/n".

    A gap of None is that of default_gap.py. half_life is a duration such as "72h", or a number of
    partitions. The paths are lists of penalties in place of l1 and l2. Defaults are not stored, so
    they must never change; in return, the previous release can read a job that uses no new option.

    label_column may be an extra label. where has the allowed values of some attribute columns.
    """

    job_id: str
    model: str
    datasets: tuple[str, ...]
    loss: Loss = "logistic"
    l1: str | float | None = None
    l2: str | float | None = None
    fit_intercept: bool = True
    features: int | None = None
    gap: float | None = None
    max_rounds: int = 10_000
    timeout: float | None = None
    method: Literal["anchored", "cocoa+"] = "anchored"
    warm_start: bool = False
    expected_partitions: int | None = None
    half_life: str | float | None = None
    priority: int = 0
    l1_path: tuple[str | float, ...] = ()
    l2_path: tuple[str | float, ...] = ()
    validation_dataset: str | None = None
    label_column: str | None = None
    where: dict[str, tuple[str, ...]] = {}

    @property
    def has_selection(self) -> bool:
        return self.label_column is not None or bool(self.where)


class Version(msgspec.Struct, frozen=True):
    """A committed model. gap, primal and dual are None until every row has been evaluated.

    dual is the best bound of the job so far, and dual_manifest holds the duals that attain it.
    weights is the index of the stored weights, which versions of release 0.1.0 lack.
    A version that was loaded from a file has an empty manifest. A job's candidate has version=0.
    With is_weights_only, its rows and duals are released. Its manifest and plan remain readable,
    because they list its partitions.

    next_manifest is the result of the pass that evaluated the model, if its duals give the bound.
    round is then that of the pass, and a warm start continues from there.
    snapshots are those of the job's training datasets that mirror a table.
    """

    model: str
    version: int
    job: str
    round: int
    manifest: Digest
    target_gap: float
    round_deadline_seconds: float
    included_workers: int
    committed_at: float
    gap: float | None = None
    primal: float | None = None
    dual: float | None = None
    dual_manifest: Digest | None = None
    certified: bool = False
    weights: Digest | None = None
    pinned: bool = False
    is_weights_only: bool = False
    next_manifest: Digest | None = None
    snapshots: tuple[Snapshot, ...] = ()

    @property
    def state_manifest(self) -> Digest:
        """The later manifest if its rows and duals are retained, or else empty."""
        return "" if self.is_weights_only else self.next_manifest or self.manifest


class RoundRecord(msgspec.Struct, frozen=True):
    """Measurements of a committed round. A round that only prepares a job has no version.

    elapsed_seconds and sent_byte_count are totals since submission. slowest_workers holds
    (node id, seconds). unevaluated_block_count refers to the version that the round started from.
    """

    round: int
    elapsed_seconds: float
    sent_byte_count: int
    deadline_seconds: float
    included_workers: int
    phase_seconds: dict[str, float]
    traffic: dict[str, int]
    slowest_workers: tuple[tuple[str, float], ...]
    unevaluated_block_count: int
    version: Version | None = None


class RoundHistory(msgspec.Struct, frozen=True):
    """Blob: a bounded sample of the rounds that have been moved out of the root."""

    rounds: tuple[RoundRecord, ...]


class Candidate(msgspec.Struct, frozen=True):
    """The penalties of one model of a job with a validation dataset, and its results."""

    l1: str | float | None
    l2: str | float | None
    holdout_loss: float | None = None
    gap: float | None = None
    rounds: int | None = None


class Job(msgspec.Struct, frozen=True):
    """head is the last committed manifest. The rounds in history precede recent_rounds.

    options.gap is never None. has_default_gap is true if it was submitted as None.
    partition_digests hashes the partitions that each of its datasets had at submission.
    round_sequence is that of the root before its last round, and orders jobs without a clock.
    unpublished_gap is that of the last evaluated model, if that has diverged and so has no version.
    is_dual_bound_stale means that evaluated_version precedes a cold restart or recomputed sums.
    unevaluated_model_count counts the consecutive partly evaluated models that precede head.
    queued_seconds is the part of elapsed_seconds in which it waited for other jobs. With a
    wait_reason, which has the form "KIND: DETAIL", it has also waited since elapsed_seconds.
    unmatched_values are those of options.where that its training or validation rows lack.

    A job with candidates trains them in turn, and publishes only best_version, at its end. Until
    then it holds its datasets. is_validating means that head is a certified candidate.
    """

    options: JobOptions
    head: Digest
    submitted_at: float
    first_version: int
    warm_start_version: int | None
    state: JobState = "queued"
    reason: str | None = None
    round_count: int = 0
    elapsed_seconds: float = 0.0
    sent_byte_count: int = 0
    evaluated_version: Version | None = None
    history: Digest | None = None
    recent_rounds: tuple[RoundRecord, ...] = ()
    has_default_gap: bool = False
    candidates: tuple[Candidate, ...] = ()
    datasets: dict[str, Digest] = {}
    best_version: Version | None = None
    is_validating: bool = False
    partition_digests: dict[str, str] = {}
    round_sequence: int = 0
    unpublished_gap: float | None = msgspec.field(default=None, name="withheld_gap")
    is_dual_bound_stale: bool = False
    unevaluated_model_count: int = 0
    queued_seconds: float = 0.0
    wait_reason: str | None = None
    snapshots: tuple[Snapshot, ...] = ()
    unmatched_values: Conditions | msgspec.UnsetType = msgspec.UNSET

    def get_dual_bound_version(self) -> Version | None:
        """Return the version that has the best dual bound of the plan of head."""
        return None if self.is_dual_bound_stale else self.evaluated_version

    def get_last_gap(self) -> float | None:
        return self.unpublished_gap or (
            self.evaluated_version.gap if self.evaluated_version else None
        )

    @property
    def candidate_index(self) -> int:
        return sum(candidate.holdout_loss is not None for candidate in self.candidates)

    def list_held_versions(self) -> list[Version]:
        """The last round's version is included because no model retains that of a candidate."""
        last_versions = (record.version for record in self.recent_rounds[-1:])
        versions = (self.evaluated_version, self.best_version, *last_versions)
        return list(filter(None, versions)) if self.is_active else []

    @property
    def target_gap(self) -> float:
        return self.options.gap or NOMINAL_GAP

    @property
    def is_starting(self) -> bool:
        return self.state == "queued" and self.wait_reason is None

    @property
    def is_active(self) -> bool:
        return self.state in ("queued", "running")


class JobArchive(msgspec.Struct, frozen=True):
    """Blob: finished jobs that have been moved out of the root, oldest first."""

    jobs: tuple[Job, ...]


class ModelRecord(msgspec.Struct, frozen=True):
    """versions holds the retained versions in ascending order.

    Two fields answer retries. head_origin is the MODEL:SELECTOR that the last version was
    promoted from, or "file" if it was loaded. last_unpinned does not retain its version's blobs.
    has_deleted_job means that the model was deleted after its last job ended.
    is_protected and retained_count are set by `model protect` and `model retain`.
    last_release is the number of the last version that `promote --if-newer` has published.
    last_release_time is the start of its newest interval, and outlasts the model's deletion.
    """

    next_version: int = 1
    versions: tuple[Version, ...] = ()
    head_origin: str = ""
    last_unpinned: Version | None = None
    has_deleted_job: bool = False
    is_protected: bool = False
    retained_count: int = 0
    last_release: int = 0
    last_release_time: float | None = None


class LastRestore(msgspec.Struct, frozen=True):
    """cluster_id is that of the backup, and response_count includes the restore's response."""

    backup_id: str
    cluster_id: str
    response_count: int


class Root(msgspec.Struct, frozen=True):
    """Blob: all mutable state. Each leader increments epoch, and each change sequence.

    leader makes the roots of two candidates differ, so that only one sees its swap succeed.
    Unreferenced blobs without one of protected_write_sequences may be deleted at any time. jobs is
    in submission order. responses holds the kind and body of recent responses by request id, and
    forgotten_response_count older ones have been removed from it.

    name_response_counts maps the hash of a name to the response count after its last change. For
    other names that count is at most forgotten_name_bound, or with None the current count.
    deleted_names has the hashes of recently deleted names. file_workers have an import directory.

    servers holds the node id, address and zone of each server that may have a referenced blob,
    because a rollback of etcd can lose its registration. coordinators and workers hold the node ids
    of the other known nodes. All three are empty with SQLite.
    """

    record_version: ClassVar[int] = 4
    sequence: int = 0
    epoch: int = 0
    leader: str = ""
    gc_watermark: int = msgspec.field(default=0, name="horizon")
    datasets: dict[str, Digest] = {}
    models: dict[str, ModelRecord] = {}
    jobs: tuple[Job, ...] = ()
    job_archive: Digest | None = None
    drained_nodes: tuple[str, ...] = ()
    responses: dict[str, tuple[int, bytes]] = {}
    forgotten_response_count: int = 0
    name_response_counts: dict[int, int] = {}
    forgotten_name_bound: int | None = None
    deleted_names: tuple[int, ...] = ()
    file_workers: tuple[str, ...] = ()
    leased_write_sequences: tuple[int, ...] = msgspec.field(default=(), name="leased_stamps")
    servers: tuple[tuple[str, str, str], ...] = ()
    coordinators: tuple[str, ...] = ()
    workers: tuple[str, ...] = ()
    last_restore: LastRestore | msgspec.UnsetType = msgspec.UNSET

    @property
    def protected_write_sequences(self) -> ProtectedWriteSequences:
        """Those from gc_watermark on, and leased_write_sequences, which belong to older open
        imports.
        """
        return ProtectedWriteSequences(self.gc_watermark, self.leased_write_sequences)
