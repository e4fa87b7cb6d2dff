"""Reuses an import's plan after a conflict, if the other changes concern unrelated partitions.

A new plan compares every file, and could always take longer than the interval between such changes.
"""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, replace

from dualgap.client.import_changes import ImportResult, Source
from dualgap.ingest.rotated_names import RelatedPaths
from dualgap.protocol.duplicates import depends_on_cpu, list_digests
from dualgap.protocol.file_origins import FileOrigin, PartitionOrigins
from dualgap.protocol.records import Dataset, Partition


@dataclass(frozen=True)
class ImportPlan:
    """The changes to dataset. known and written have each source's partition, by its index."""

    dataset: Dataset
    known: Mapping[int, Partition]
    written: Mapping[int, Partition]
    result: ImportResult
    origins: PartitionOrigins | None


class PlanRebaser:
    """With deletes_additions, the import replaces the partitions that other imports add."""

    def __init__(
        self, plan: ImportPlan, sources: Sequence[Source], deletes_additions: bool
    ) -> None:
        self._plan, self._deletes_additions = plan, deletes_additions
        self._stored = {part.identity: part for part in plan.dataset.partitions}
        origins = [origin for source in sources for origin in source.origins]
        names = {source.description.name for source in sources if source.is_file}
        self._paths = RelatedPaths(names.union(origin.name for origin in origins))
        result = plan.result
        partitions = (*plan.known.values(), *plan.written.values(), *result.skipped, *result.added)
        self._keys = _collect_keys(partitions, origins)
        self._sizes = {_get_size(part) for part in plan.written.values()}
        self._deleted_digests = {key for part in result.deleted for key in list_digests(part)}

    def rebase_plan(self, dataset: Dataset) -> ImportPlan | None:
        """Return the plan for a later state of its dataset, or None if it needs a new one."""
        plan, result = self._plan, self._plan.result
        current = {part.identity: part for part in dataset.partitions}
        added = tuple(part for part in dataset.partitions if part.identity not in self._stored)
        removed = [part for part in result.others if part.identity not in current]
        if (
            dataset.specification != plan.dataset.specification
            or any(part.identity not in current for part in result.skipped)
            or any(self._is_modified(part, dataset) for part in dataset.partitions)
            or any(self._may_share_rows(part, plan.dataset) for part in removed)
            or any(self._may_share_rows(part, dataset) for part in added)
            or any(self._needs_comparison(part, dataset) for part in added)
        ):
            return None
        others = tuple(part for part in result.others if part.identity in current) + added
        deleted = tuple(part for part in result.deleted if part.identity in current)
        deleted += added if self._deletes_additions else ()
        return replace(
            plan,
            dataset=dataset,
            result=replace(result, others=others, deleted=deleted),
            origins=None if plan.origins is None else dataset.origins | plan.origins,
        )

    def _is_modified(self, partition: Partition, dataset: Dataset) -> bool:
        identity = partition.identity
        return identity in self._stored and (
            partition != self._stored[identity]
            or dataset.origins.get(identity) != self._plan.dataset.origins.get(identity)
        )

    def _may_share_rows(self, partition: Partition, dataset: Dataset) -> bool:
        """Whether it is a version of a source, or supersedes a partition that the plan deletes."""
        keys = _collect_keys([partition], dataset.origins.get(partition.identity, ()))
        return not (
            self._keys.isdisjoint(keys)
            and self._deleted_digests.isdisjoint(_list_predecessor_digests(partition))
        )

    def _needs_comparison(self, partition: Partition, dataset: Dataset) -> bool:
        """Whether a new plan could compare its rows with those of a source."""
        return any(map(self._paths.is_related, dataset.collect_file_names(partition))) or (
            depends_on_cpu(dataset.specification)
            and not partition.portable_identity
            and _get_size(partition) in self._sizes
        )


def _collect_keys(partitions: Iterable[Partition], origins: Iterable[FileOrigin]) -> set[str]:
    keys = {key for origin in origins for key in (origin.fingerprint, origin.inode_id)}
    for part in partitions:
        keys.update(list_digests(part), _list_predecessor_digests(part), [part.fingerprint])
    return keys - {""}


def _list_predecessor_digests(partition: Partition) -> list[str]:
    return [identity.partition("-")[0] for identity in partition.predecessors]


def _get_size(partition: Partition) -> tuple[int, int]:
    return partition.summary.row_count, partition.summary.nonzero_count
