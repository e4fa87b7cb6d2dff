"""Decides which sources of an import are new, and the size of their blocks."""

import math
from collections import Counter
from collections.abc import Iterable, Sequence

import msgspec
import xxhash

from dualgap.files.locations import RemotePath, parse_location
from dualgap.lake.snapshots import LakeFile, TableListing
from dualgap.protocol.duplicates import require_same_sampling_rate
from dualgap.protocol.records import Partition
from dualgap.rows.packed.dictionary import EMPTY_DICTIONARY
from dualgap.schema.specification import FeatureSpecification, ReadOptions
from dualgap.storage.digests import Digest, compute_digest

# Every partition is cut into the same number of blocks, so that small ones reach all workers too.
MAX_BLOCKS_PER_PARTITION = 1024
# Each block costs the leader time in every round.
MAX_BLOCKS_PER_DATASET = 160_000
# Each block also costs a worker as much as 150 rows, so among n rows it has at least this times
# the cube root of n. Few rounds need about 80 blocks per worker (journal/scheduling.md).
MIN_BLOCK_SIZE_FACTOR = 1.6
# A job loads many small files together for less than it costs to announce and preload each.
MAX_SMALL_ANNOUNCEMENT_COUNT, MIN_ANNOUNCED_ROW_COUNT = 256, 2048


class SourceFile(msgspec.Struct, frozen=True):
    """fingerprint is cheap to compute, and changes when the file is modified or replaced.

    Machines that see one file through a shared file system report the same fingerprint.
    """

    name: str
    byte_count: int
    fingerprint: Digest
    lake_file: LakeFile | None = None

    def compute_key(self) -> int:
        return compute_file_key(f"{self.fingerprint}/{self.name}")

    def compute_read_key(self, options: ReadOptions) -> int:
        """Return FilePath.read_key. The fingerprints for which it is stored cover the path."""
        stated = msgspec.structs.replace(options, dataset_specification=None)
        return xxhash.xxh3_64_intdigest(msgspec.msgpack.encode([self.fingerprint, stated]))


def identify_object(
    path: RemotePath, name: str, byte_count: int, modification_time: int
) -> SourceFile:
    """Its URI identifies it, and a read would be a request."""
    fingerprint = compute_digest(f"{path} {byte_count} {modification_time}".encode())
    return SourceFile(name, byte_count, fingerprint)


def identify_data_files(table: TableListing) -> list[SourceFile]:
    partition_samples = table.sample_partitions()
    return [
        SourceFile(
            file.name,
            file.byte_count,
            compute_digest(f"{file.key} {table.schema.key}".encode()),
            LakeFile(file, table.schema, partition_samples),
        )
        for file in table.files
    ]


def compute_file_key(text: str) -> int:
    """Return a key of Dataset.expired_files, for a content digest or for a file's fingerprint."""
    return xxhash.xxh3_64_intdigest(text.encode())


class ColumnChoice(msgspec.Struct, frozen=True):
    """How the columns of a sparse Parquet file were chosen for a dataset that stores none.

    alternative_digests are the file's content digests for other choices. default_fields are those
    of its FeatureSpecification that no option decided. may_omit_weights is set if --weight-column
    is not stated and a numeric column is unused. label_ranges and vector_sizes describe the other
    columns that an omitted --label-column or --ignore-columns could have selected.
    """

    alternative_digests: tuple[Digest, ...]
    default_fields: tuple[str, ...]
    may_omit_weights: bool
    label_ranges: dict[str, tuple[float, float]] = {}
    vector_sizes: dict[str, int] = {}


class SourceDescription(msgspec.Struct, frozen=True):
    """What is known of a file or matrix before parsing. feature_count is 0 unless declared.

    revision is the ETag or version that an object had before it was hashed.
    part_bounds are the result of Source.list_part_bounds.
    With an unhashed_chunk_count, content_digest is incomplete until add_chunk_digests.
    read_key is that of FilePath. is_recalled means that only it and content_digest are known, from
    a stored partition, and that the file must be described before it can be parsed.
    stored_columns are those of a table that its data file has, or has a partition value for. For
    another file, they are set only with --feature-columns.
    byte_digest is that of Partition, and is completed like content_digest.
    """

    name: str
    content_digest: Digest
    specification: FeatureSpecification
    estimated_row_count: int
    feature_count: int
    revision: str = ""
    column_choice: ColumnChoice | None = None
    absent_columns: tuple[str, ...] = ()
    part_bounds: tuple[int, ...] = ()
    unhashed_chunk_count: int = 0
    read_key: int = 0
    is_recalled: bool = False
    stored_columns: frozenset[str] = frozenset()
    byte_digest: Digest = ""

    def add_chunk_digests(self, digests: bytes) -> "SourceDescription":
        return msgspec.structs.replace(
            self,
            content_digest=compute_digest(self.content_digest.encode() + digests),
            byte_digest=self.byte_digest and compute_digest(digests),
            unhashed_chunk_count=0,
        )

    @property
    def part_count(self) -> int:
        return max(1, len(self.part_bounds) - 1)


class PartitionPlan(msgspec.Struct, frozen=True):
    """How to store one source.

    Its blobs are put with write_sequence, and announced to leader_address unless that is empty.

    traffic_fraction is a lower bound on the fraction of the import's rows that its writer sends.
    max_invalid_rows applies if it exceeds that of the import.
    earlier_specification lacks some columns or crosses of the source, and applies instead.
    dictionary is that of all blocks. The caller has put it with write_sequence.
    """

    source: SourceDescription
    identity: str
    negative_sampling_rate: float
    rows_per_block: int
    write_sequence: int = msgspec.field(name="stamp")
    leader_address: str = ""
    traffic_fraction: float = msgspec.field(default=0.0, name="traffic_share")
    max_invalid_rows: int = 0
    earlier_specification: FeatureSpecification | None = None
    dictionary: Digest = EMPTY_DICTIONARY.digest

    def get_specification(self) -> FeatureSpecification:
        return self.earlier_specification or self.source.specification


def compute_identities(
    sources: Sequence[SourceDescription], negative_sampling_rate: float
) -> list[str]:
    """Return CONTENT-OCCURRENCE-OPTIONS for each source.

    The options are hashed in resolved form, so that stating a default does not make a file new.
    Identical matrices in one command are distinct partitions, told apart by the occurrence number.
    """
    occurrences = Counter[Digest]()
    identities = []
    for source in sources:
        content = source.content_digest
        # The content digest covers the other fields as far as they decide the rows.
        complete = source.specification
        specification = FeatureSpecification(
            complete.index_base,
            complete.hashing,
            complete.offset_column,
            extra_columns=complete.extra_columns,
        )
        options = msgspec.json.encode([specification, float(negative_sampling_rate)])
        identities.append(f"{content}-{occurrences[content]}-{compute_digest(options)[:16]}")
        occurrences[content] += 1
    return identities


def recall_descriptions(
    files: Iterable[SourceFile], options: ReadOptions, stored: Sequence[Partition]
) -> dict[SourceFile, SourceDescription]:
    """Describe the files that are unchanged since their import, without reading them."""
    paths = {path.read_key: (part, path) for part in stored for path in part.paths if path.read_key}
    descriptions = {}
    for file in files if paths else ():
        if (key := file.compute_read_key(options)) in paths and options.dataset_specification:
            part, path = paths[key]
            descriptions[file] = SourceDescription(
                str(parse_location(file.name)),
                path.content_digest,
                options.dataset_specification,
                part.summary.row_count,
                part.feature_count,
                read_key=key,
                is_recalled=True,
            )
    return descriptions


def find_known_partitions(
    sources: Sequence[SourceDescription], stored: Sequence[Partition], negative_sampling_rate: float
) -> dict[int, Partition]:
    """Return the stored partitions that have the content of a source, by source index."""
    stored_by_content = {f"{path.content_digest}-0": part for part in stored for path in part.paths}
    stored_by_content |= {part.identity.rpartition("-")[0]: part for part in stored}
    known = {}
    for index, identity in enumerate(compute_identities(sources, negative_sampling_rate)):
        if partition := stored_by_content.get(identity.rpartition("-")[0]):
            if partition.summary.row_count:
                require_same_sampling_rate(sources[index].name, negative_sampling_rate, partition)
            known[index] = partition
    return known


def plan_partitions(
    sources: Sequence[SourceDescription],
    stored: Sequence[Partition],
    negative_sampling_rate: float,
    expected_partitions: int | None,
    write_sequence: int,
    leader_address: str = "",
) -> dict[int, PartitionPlan]:
    """Return a plan for each source that is not among the stored partitions, by source index."""
    known = find_known_partitions(sources, stored, negative_sampling_rate)
    identities = enumerate(compute_identities(sources, negative_sampling_rate))
    new_identities = {index: identity for index, identity in identities if index not in known}
    if not new_identities:
        return {}
    row_counts = [partition.summary.row_count for partition in stored]
    row_counts += [sources[index].estimated_row_count for index in new_identities]
    new_row_count = max(1, sum(row_counts[len(stored) :]))
    growth = max(1.0, (expected_partitions or 0) / len(row_counts))
    block_count = min(MAX_BLOCKS_PER_PARTITION, MAX_BLOCKS_PER_DATASET / (len(row_counts) * growth))
    min_row_count = MIN_BLOCK_SIZE_FACTOR * math.cbrt(sum(row_counts) * growth)
    has_many_files = len(new_identities) > MAX_SMALL_ANNOUNCEMENT_COUNT
    return {
        index: PartitionPlan(
            sources[index],
            identity,
            float(negative_sampling_rate),
            _choose_rows_per_block(sources[index].estimated_row_count, block_count, min_row_count),
            write_sequence,
            ""
            if has_many_files and sources[index].estimated_row_count < MIN_ANNOUNCED_ROW_COUNT
            else leader_address,
            sources[index].estimated_row_count / new_row_count,
        )
        for index, identity in new_identities.items()
    }


def _choose_rows_per_block(row_count: int, max_block_count: float, min_row_count: float) -> int:
    """Return a size that leaves no short last block. It does not depend on the worker count."""
    block_count = max(1, round(min(max_block_count, row_count / max(1, min_row_count))))
    return math.ceil(max(1, min_row_count / 2, row_count / block_count))
