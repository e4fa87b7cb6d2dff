"""Imports sources into a dataset: all of them in one commit, or none.

This module lists, parses and commits. protocol/import_decision.py decides what is committed.
"""

import dataclasses
import logging
import math
import time
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any

import msgspec
from msgspec.structs import replace

from dualgap.client.datasets.dataset_reader import DatasetReader
from dualgap.client.datasets.dictionaries import ImportDictionaries
from dualgap.client.datasets.expired_files import (
    get_content_key,
    get_min_interval,
    select_expired_keys,
    select_rewritten_keys,
    update_expired_files,
)
from dualgap.client.datasets.import_lease import RenewedLease, run_with_lease
from dualgap.client.datasets.partition_repair import PartitionRepair
from dualgap.client.datasets.renamed_columns import update_column_history
from dualgap.client.datasets.row_identities import wait_for_row_identities
from dualgap.client.datasets.sources import (
    Listing,
    Source,
    SourceLister,
    guess_new_sources,
    merge_equal_files,
)
from dualgap.client.datasets.table_mirrors import adapt_rules, omit_outdated_partitions
from dualgap.client.datasets.unlisted_paths import UnlistedPaths
from dualgap.client.session.connection import Connection
from dualgap.errors import ConflictError, DualgapError, InvalidInputError
from dualgap.ingest.copies import find_copies
from dualgap.ingest.import_planning import (
    PartitionPlan,
    SourceDescription,
    find_known_partitions,
    plan_partitions,
)
from dualgap.migrations.unrecorded_columns import confirm_columns
from dualgap.protocol.api import AddPartitions, CountResponses
from dualgap.protocol.duplicates import get_rows_key, require_same_sampling_rate
from dualgap.protocol.file_paths import is_inside, list_names, list_owned_names
from dualgap.protocol.import_decision import ImportResult, ImportRules, decide_import
from dualgap.protocol.records import ColumnHistory, Dataset, Partition
from dualgap.protocol.validation import validate_count, validate_name
from dualgap.protocol.windows import get_window
from dualgap.rows.packed.dictionary import Dictionary
from dualgap.rows.sampling import validate_sampling_rate
from dualgap.rows.summary import estimate_column_count
from dualgap.runtime.concurrency import gather_results, run_blocking
from dualgap.runtime.tasks import TaskSet
from dualgap.schema.column_types import split_type
from dualgap.schema.specification import (
    FeatureSpecification,
    StatedRoles,
    merge_specifications,
    require_same_targets,
)

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class ImportOptions:
    """A file among previous_partitions keeps its dictionary, and so its blocks and their duals."""

    negative_sampling_rate: float = 1.0
    expected_partitions: int | None = None
    max_invalid_rows: int = 0
    rules: ImportRules = field(default_factory=ImportRules)
    dry_run: bool = False
    previous_partitions: Sequence[Partition] = ()


async def import_sources(
    connection: Connection,
    dataset: str,
    sources: Listing | SourceLister,
    options: ImportOptions,
) -> ImportResult:
    """A SourceLister is called again if a concurrent command has outdated its listing."""
    validate_name("dataset", dataset)
    validate_count("expected_partitions", options.expected_partitions)
    validate_sampling_rate(options.negative_sampling_rate)
    reader = DatasetReader(connection, dataset)

    async def list_sources(*arguments: Any) -> Listing:
        return await sources(*arguments) if callable(sources) else sources

    async def run_import(lease: RenewedLease) -> ImportResult:
        await hashing
        await reader.update_digest()
        planner = _ImportPlanner(connection, lease, reader, list_sources, options, tasks)
        # The first plan fills the caches, so that little time lies between a read and the commit.
        result, request = await lease.run_until_expired(planner.plan_import())
        estimate = tasks.start_task(run_blocking(_add_estimates, result, request.specification))
        first_request = request

        async def plan_change() -> AddPartitions:
            nonlocal result, request
            result, request = await lease.run_until_expired(planner.plan_import())
            return request

        if not options.dry_run:
            await connection.send_planned_change(plan_change, reader.update_digest)
        for name, count in result.absent_columns.items():
            logger.warning(
                "an absent column is missing in every row column=%s files=%d", name, count
            )
        _log_integer_columns(request.specification, planner.listed_specification)
        if request is first_request:
            return await estimate
        return await run_blocking(_add_estimates, result, request.specification)

    with TaskSet() as tasks:
        hashing = tasks.start_task(wait_for_row_identities(connection, [dataset]))
        return await run_with_lease(connection, run_import)


def _log_integer_columns(
    specification: FeatureSpecification, stored: FeatureSpecification | None
) -> None:
    """Name the new integer columns that are categorical by default, since they may be counts."""
    if hashing := specification.hashing:
        types = specification.get_column_types()
        names = {name for name in types if split_type(types[name])[1] == "integer"}
        names = names.intersection(hashing.categorical_columns).difference(
            stored.get_column_types() if stored else (),
            (specification.stated_roles or StatedRoles()).categorical_columns,
            *hashing.crosses,
        )
        if names:
            logger.warning(
                "integer columns are read as categories; list quantities in --numeric-columns "
                "columns=%s",
                ", ".join(map(repr, sorted(names))),
            )


class _RecalledSourceError(Exception):
    """A file must be parsed, although it is unchanged, as when its partition's blobs are lost."""


class _ImportPlanner:
    """Caches the listing, and the dictionary and partitions that were written under one lease."""

    def __init__(
        self,
        connection: Connection,
        lease: RenewedLease,
        reader: DatasetReader,
        list_sources: SourceLister,
        options: ImportOptions,
        tasks: TaskSet,
    ) -> None:
        self._connection, self._lease, self._name = connection, lease, reader.name
        self._reader, self._tasks = reader, tasks
        self._list_sources, self._options = list_sources, options
        self._listing: Listing | None = None
        self.listed_specification: FeatureSpecification | None = None
        self._listed_import_count, self._recalls_files = 0, True
        self._listed_owners = set[tuple[str, str]]()
        self._rewritten_keys = set[int]()
        self._written: dict[bytes, Partition] = {}
        self._dictionary: Dictionary | None = None
        self._last_plan: tuple[object, tuple[ImportResult, AddPartitions]] | None = None
        self._dictionaries = ImportDictionaries(connection.blobs, lease.write_sequence)
        self._repair = PartitionRepair(connection.blobs, self._dictionaries)

    async def plan_import(self) -> tuple[ImportResult, AddPartitions]:
        """Return the result and the request for the reader's state of the dataset."""
        try:
            return await self._plan_import(math.inf)
        except _RecalledSourceError:
            self._listing, self._recalls_files = None, False
            return await self._plan_import(math.inf)

    async def _plan_import(self, min_interval: float) -> tuple[ImportResult, AddPartitions]:
        """An expired file is read again if it has an interval from min_interval on."""
        record = await self._reader.read_record()
        stored = record.partitions if record else ()
        expired_keys = select_expired_keys(record, min_interval) - self._rewritten_keys
        listing = await self._update_listing(
            record.specification if record else None, stored, expired_keys
        )
        if self._last_plan and self._last_plan[0] == (record, listing, min_interval):
            return self._last_plan[1]
        snapshot = listing.snapshot
        rules = adapt_rules(self._options.rules, self._name, record, snapshot)
        _require_files(listing, stored if rules.replace else ())
        copies = [item for item in listing.sources if get_content_key(item) in expired_keys]
        if rewritten_keys := select_rewritten_keys(listing, copies, stored):
            self._rewritten_keys |= rewritten_keys
            return await self._plan_import(min_interval)
        sources = merge_equal_files(
            [item for item in listing.sources if get_content_key(item) not in expired_keys]
        )
        descriptions = [source.description for source in sources]
        specifications = [(f"dataset {self._name!r}", record.specification)] if record else []
        listed = [(item.name, item.specification) for item in descriptions]
        _require_same_event_time(specifications + listed, rules)
        specification = merge_specifications(specifications + listed)
        require_same_targets(listed if rules.replace else specifications + listed)

        earlier = (
            record.extend_specification(specification).earlier_specifications if record else {}
        )
        # A file that is to replace its partition is read again if that lacks a requested column.
        outdated = {
            part.identity
            for part in (stored if rules.overwrite or rules.replace else ())
            if part.extra_columns != specification.extra_columns
            or (part.options_digest in earlier and not snapshot)
        }
        kept = [part for part in stored if part.identity not in outdated]
        if snapshot and record:
            kept = omit_outdated_partitions(record, kept, specification, descriptions)
        known = find_known_partitions(descriptions, kept, self._options.negative_sampling_rate)
        plans = self._plan_partitions(sources, kept)
        written = await self._write_partitions(stored, sources, plans)
        _limit_invalid_rows(list(written.values()), self._options.max_invalid_rows)
        await self._refuse_filtered_partitions(stored, sources, known)
        prefixes, versions = await self._compare_earlier_partitions(
            {} if snapshot else earlier, stored, sources, plans, known, written
        )
        files = [
            replace(
                known.get(index) or written[index], name=source.description.name, paths=source.paths
            )
            for index, source in enumerate(sources)
        ]
        if snapshot:
            files = [replace(file, is_data_file=True) for file in files]
        else:
            prefixes += await self._find_prefixes(
                specification, stored, list(known.values()), list(written.values())
            )
        named_paths = frozenset[str]().union(*listing.named_paths.values())
        window = get_window(record or Dataset(specification, ()))
        result = await run_blocking(
            decide_import,
            stored,
            files,
            prefixes,
            named_paths,
            rules,
            versions,
            window,
            outdated,
            listing.directory_keys,
            int(time.time()),
        )
        omitted_keys = [*listing.expired_keys, *map(get_content_key, copies)]
        if not select_expired_keys(record, get_min_interval(result)).issuperset(omitted_keys):
            return await self._plan_import(get_min_interval(result))  # The window has grown.
        if (
            omitted_keys
            and not snapshot
            and _count_rows(result.omitted) > _count_rows(result.added)
        ):
            return await self._plan_import(-math.inf)  # The rest may not justify the window's move.
        if not snapshot:
            unlisted_paths = UnlistedPaths(listing, stored)
            await unlisted_paths.require_absent_files(result.omitted)
            result = await unlisted_paths.update_paths(result, files)
        expired_files = update_expired_files(
            record, result, zip(sources, files, strict=True), copies
        )
        added = {part.identity for part in result.added}
        new = {index for index, part in written.items() if part.identity in added}
        absent_columns = Counter(x for index in new for x in descriptions[index].absent_columns)
        column_history = update_column_history(
            record.column_history if record else ColumnHistory(), specification, descriptions, new
        )
        result = dataclasses.replace(
            result,
            absent_columns=dict(absent_columns),
            snapshot=snapshot,
            expired_file_count=result.expired_file_count + len(omitted_keys),
        )

        if not result.partitions:
            raise InvalidInputError(
                f"the files have no rows, so they cannot replace dataset {self._name!r}"
                if record
                else f"{descriptions[0].name}: neither this file nor another has a row with a "
                "positive weight"
            )
        if result.missing:
            require_same_targets(specifications + listed)
        specification = await confirm_columns(specification, descriptions, written, result)
        if not self._options.dry_run:
            result = await self._restore_partitions(result, sources, files, earlier)
        unchanged = {part.identity: part for part in stored}
        changed = tuple(part for part in result.partitions if unchanged.get(part.identity) != part)
        identities = tuple(part.identity for part in result.partitions)
        # Also a request that changes nothing is sent, because it excludes a delayed deletion.
        request = AddPartitions(
            self._name,
            specification,
            changed,
            self._lease.write_sequence,
            identities,
            (result.min_interval, result.window.length, expired_files),
            snapshot,
            column_history,
            result.window.future_interval,
        )
        self._last_plan = (record, listing, min_interval), (result, request)
        return result, request

    async def _update_listing(
        self,
        specification: FeatureSpecification | None,
        stored: Sequence[Partition],
        expired_keys: frozenset[int],
    ) -> Listing:
        """A listing that precedes another import could delete a file that it has not seen.

        It could also undo the other import's record of which partition has a listed path.
        """
        owners = {(name, part.identity) for part in stored for name in list_owned_names(part)}
        identities = {part.identity for part in stored}
        moved = {path for path, owner in owners ^ self._listed_owners if owner in identities}
        rules, import_count = self._options.rules, 0
        if rules.replace or rules.overwrite:
            import_count = await self._connection.send_read(CountResponses(("import", self._name)))
        if (
            self._listing is None
            or import_count != self._listed_import_count
            or not expired_keys.issuperset(self._listing.expired_keys)
            or any(moved.intersection(list_names(path)) for path in self._listing.list_paths())
            or (
                specification != self.listed_specification
                and any(
                    source.description.specification != specification
                    for source in self._listing.sources
                )
            )
        ):
            recallable = stored if self._recalls_files else ()
            listing = await self._list_sources(specification, expired_keys, recallable)
            if listing.complete_listing:
                with TaskSet() as tasks:
                    completion = tasks.start_task(listing.complete_listing())
                    with suppress(DualgapError):  # The final plan repeats any error.
                        await self._prefetch_parts(listing.sources, stored)
                    listing = await completion
            self._listing = listing
            self.listed_specification, self._listed_import_count = specification, import_count
            self._listed_owners = owners
        return self._listing

    async def _prefetch_parts(self, sources: Sequence[Source], stored: Sequence[Partition]) -> None:
        """Start parsing while the workers hash the files, which leaves their cores idle."""
        new = guess_new_sources(sources, stored)
        plans = self._plan_partitions(new, stored)
        if any(plan.source.part_count > 1 for plan in plans.values()):
            dictionary = self._dictionary or await self._dictionaries.choose_dictionary(
                stored, [new[index] for index in plans]
            )
            for index, plan in plans.items():
                new[index].prefetch_parts(replace(plan, dictionary=dictionary.digest), self._tasks)

    def _plan_partitions(
        self, sources: Sequence[Source], stored: Sequence[Partition]
    ) -> dict[int, PartitionPlan]:
        plans = plan_partitions(
            [source.description for source in sources],
            stored,
            self._options.negative_sampling_rate,
            self._options.expected_partitions,
            self._lease.write_sequence,
            self._lease.leader_address,
        )
        if any(plan.source.is_recalled for plan in plans.values()):
            raise _RecalledSourceError
        return plans

    async def _write_partitions(
        self,
        stored: Sequence[Partition],
        sources: Sequence[Source],
        plans: Mapping[int, PartitionPlan],
    ) -> dict[int, Partition]:
        previous = {part.identity: part.dictionary for part in self._options.previous_partitions}
        reused = {
            index: await self._dictionaries.reuse_dictionary(previous.get(plan.identity, ""))
            for index, plan in plans.items()
        }
        if (
            new := [sources[index] for index in plans if not reused[index]]
        ) and not self._dictionary:
            earlier = stored or self._options.previous_partitions
            self._dictionary = await self._dictionaries.choose_dictionary(earlier, new)

        async def write_partition(index: int, plan: PartitionPlan) -> Partition:
            key = msgspec.msgpack.encode(
                (plan.identity, plan.source.specification, plan.earlier_specification)
            )
            if key not in self._written:
                dictionary = reused[index] or self._dictionary
                assert dictionary
                plan = replace(plan, dictionary=dictionary.digest)
                self._written[key] = await sources[index].write_partition(plan, dictionary)
            return self._written[key]

        writes = (write_partition(index, plan) for index, plan in plans.items())
        return dict(zip(plans, await gather_results(writes), strict=True))

    async def _refuse_filtered_partitions(
        self, stored: Sequence[Partition], sources: Sequence[Source], known: Mapping[int, Partition]
    ) -> None:
        """Skipping a stored file would omit the rows that only a smaller --features has dropped."""
        indices = [
            key for key in known if _may_have_more_rows(sources[key].description, known[key])
        ]
        plans = self._plan_partitions(sources, ()) if indices else {}
        plans = {
            index: replace(plans[index], max_invalid_rows=known[index].invalid_row_count)
            for index in indices
        }
        for index, written in (await self._write_partitions(stored, sources, plans)).items():
            part = known[index]
            if (row_count := part.invalid_row_count - written.invalid_row_count) > 0:
                raise InvalidInputError(
                    f"{written.name}: partition {part.name!r} has this file without {row_count} "
                    f"rows that exceeded --features {part.feature_count}; delete that partition "
                    "first"
                )

    async def _compare_earlier_partitions(
        self,
        specifications: Mapping[str, FeatureSpecification],
        stored: Sequence[Partition],
        sources: Sequence[Source],
        plans: Mapping[int, PartitionPlan],
        known: dict[int, Partition],
        written: dict[int, Partition],
    ) -> tuple[list[tuple[Partition, Partition]], list[dict[str, Partition]]]:
        """Read the new files again as the partitions were read that lack an added column.

        Return more prefixes, and the earlier_versions of decide_import. A file that equals such a
        partition moves from written to known, unless it is to replace the partition.
        """
        groups = defaultdict(list)
        for part in stored:
            if part.options_digest in specifications:
                groups[specifications[part.options_digest]].append(part)
        prefixes, all_versions = [], []
        for specification, group in groups.items():
            earlier_plans = {
                index: replace(plans[index], earlier_specification=specification)
                for index in written
            }
            by_rows, versions = {get_rows_key(part): part for part in group}, {}
            for index, version in (
                await self._write_partitions(stored, sources, earlier_plans)
            ).items():
                if not (equal := by_rows.get(get_rows_key(version))):
                    versions[version.identity] = version
                elif self._options.rules.overwrite or self._options.rules.replace:
                    prefixes.append((equal, written[index]))
                else:
                    require_same_sampling_rate(version.name, version.negative_sampling_rate, equal)
                    known[index] = equal
                    del written[index]
            listed = list(filter(set(known.values()).__contains__, group))
            files = {part.identity: part for part in written.values()}
            pairs = await self._find_prefixes(specification, group, listed, list(versions.values()))
            prefixes += [(files.get(a.identity, a), files.get(b.identity, b)) for a, b in pairs]
            all_versions.append(versions)
        identities = {part.identity for part in (*stored, *written.values())}
        prefixes = [pair for pair in prefixes if identities >= {part.identity for part in pair}]
        return prefixes, all_versions

    async def _find_prefixes(
        self,
        specification: FeatureSpecification,
        stored: Sequence[Partition],
        known: Sequence[Partition],
        written: Sequence[Partition],
    ) -> list[tuple[Partition, Partition]]:
        """find_copies reports only the longest partition, which the import may delete.

        The listed files are therefore also compared without the other stored partitions. Earlier
        releases, whose paths have no content_digest, could store a partition beside its prefix.
        """
        comparisons: list[tuple[Sequence[Partition], Sequence[Partition]]] = []
        if written:
            comparisons.append((known, written))
            if set(known) != set(stored):
                comparisons.append((stored, written))
        paths = (path for part in stored for path in part.paths)
        if not (self._options.rules.append or all(path.content_digest for path in paths)):
            comparisons.append(((), stored))
        prefixes = []
        for others, new in comparisons:
            copies = await find_copies(self._connection.blobs, specification, others, new)
            partitions = [*others, *new]
            prefixes += [(partitions[a], partitions[b]) for a, b in copies.prefixes.items()]
        return prefixes

    async def _restore_partitions(
        self,
        result: ImportResult,
        sources: Sequence[Source],
        files: Sequence[Partition],
        earlier: Mapping[str, FeatureSpecification],
    ) -> ImportResult:
        kept = result.list_kept_partitions()
        restored = await self._repair.restore_partitions(
            result.partitions,
            result.skipped,
            sources,
            files,
            lambda: self._plan_partitions(sources, kept),
            earlier,
        )
        return dataclasses.replace(
            result,
            partitions=tuple(restored.get(part.identity, part) for part in result.partitions),
            skipped=tuple(restored.get(part.identity, part) for part in result.skipped),
            restored=tuple(restored.values()),
        )


def _add_estimates(result: ImportResult, specification: FeatureSpecification) -> ImportResult:
    """A key collides if the other keys occupy its index, so at the rate of occupied indices."""
    count = estimate_column_count([part.summary for part in result.partitions])
    rate = count / specification.hashing.modulus if specification.hashing else None
    return dataclasses.replace(result, distinct_feature_count=count, collision_rate=rate)


def _count_rows(partitions: Sequence[Partition]) -> int:
    return sum(part.summary.row_count for part in partitions)


def _require_same_event_time(
    specifications: Sequence[tuple[str, FeatureSpecification]], rules: ImportRules
) -> None:
    names = {item.event_time or None: name for name, item in reversed(specifications)}
    if len(names) > 1:
        differences = "; ".join(
            f"{name} has {item.format_options() if item else 'no --time-column'}"
            for item, name in reversed(names.items())
        )
        raise ConflictError(
            f"the event times differ: {differences}. They are fixed by a dataset's first import, "
            "so import into a new dataset, on which a model can warm-start"
        )
    if rules.window and not any(names):
        raise InvalidInputError("--window needs a dataset that is imported with --time-column")


def _require_files(listing: Listing, replaced: Sequence[Partition]) -> None:
    """A path without files is a mistake, unless the rules for missing partitions apply to it."""
    for path in listing.empty_paths:
        if not any(is_inside(part, listing.named_paths[path]) for part in replaced):
            raise InvalidInputError(f"no worker has files at {path!r} in its --import-directory")
    if not (listing.sources or listing.empty_paths or listing.expired_keys):
        raise InvalidInputError("there are no files to import")


def _limit_invalid_rows(written: Sequence[Partition], max_invalid_rows: int) -> None:
    if (invalid_count := sum(part.invalid_row_count for part in written)) > max_invalid_rows:
        worst = max(written, key=lambda part: part.invalid_row_count)
        raise InvalidInputError(
            f"{invalid_count} rows are invalid, more than --max-invalid-rows {max_invalid_rows}; "
            f"{worst.name} has {worst.invalid_row_count}"
        )


def _may_have_more_rows(source: SourceDescription, stored: Partition) -> bool:
    """Return whether rows that were skipped in the same file may be within the new --features."""
    if source.specification.hashing or not stored.invalid_row_count:
        return False
    if source.feature_count:
        return source.feature_count > stored.feature_count
    return stored.stated_feature_count > 0 or stored.lacks_read_options()
