"""Writes the rows of stored partitions again if their blobs are lost."""

from collections.abc import Callable, Mapping, Sequence

from msgspec.structs import replace

from dualgap.client.datasets.dictionaries import ImportDictionaries
from dualgap.client.datasets.sources import Source
from dualgap.ingest.damaged_partitions import find_damaged_partitions
from dualgap.ingest.import_planning import PartitionPlan
from dualgap.protocol.duplicates import get_rows_key
from dualgap.protocol.records import Partition
from dualgap.rows.packed.dictionary import Dictionary
from dualgap.runtime.concurrency import gather_results
from dualgap.schema.specification import FeatureSpecification
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.digests import Digest


class PartitionRepair:
    """Checks an intact partition once, and remembers what it has written under one lease."""

    def __init__(self, blobs: BlobClient, dictionaries: ImportDictionaries) -> None:
        self._blobs, self._dictionaries = blobs, dictionaries
        self._intact_block_lists = set[Digest]()
        self._written: dict[str, Partition] = {}

    async def restore_partitions(
        self,
        dataset: Sequence[Partition],
        partitions: Sequence[Partition],
        sources: Sequence[Source],
        files: Sequence[Partition],
        create_plans: Callable[[], Mapping[int, PartitionPlan]],
        earlier_specifications: Mapping[str, FeatureSpecification],
    ) -> dict[str, Partition]:
        """Return the restored ones by identity.

        partitions are among those of dataset. files has the partition of each source.
        """
        indices = {get_rows_key(file): index for index, file in enumerate(files)}
        unchecked = [
            self._apply_repair(part)
            for part in partitions
            if part.block_list not in self._intact_block_lists and get_rows_key(part) in indices
        ]
        damaged = await find_damaged_partitions(self._blobs, unchecked, needs_confirmation=True)
        plans = create_plans() if damaged else {}
        keys = {part.identity: get_rows_key(part) for part in partitions}
        stored_dictionaries = {part.identity: part.dictionary for part in dataset}

        async def restore_dictionary(digest: Digest) -> Dictionary:
            """A lost one is reproduced if this import lists all files of the one that chose it."""
            if dictionary := await self._dictionaries.reuse_dictionary(digest):
                return dictionary
            members = [part for part in dataset if part.dictionary == digest]
            listed = (indices.get(get_rows_key(part)) for part in members)
            group = [sources[index] for index in listed if index is not None]
            earlier = dataset[: dataset.index(members[0])]
            return await self._dictionaries.choose_dictionary(earlier, group)

        digests = dict.fromkeys(stored_dictionaries[part.identity] for part, _ in damaged)
        dictionaries = {digest: await restore_dictionary(digest) for digest in digests}

        async def write_partition(part: Partition, rows_per_block: int | None) -> None:
            """The stored rows_per_block reproduces the lost blobs, which versions may reference."""
            dictionary = dictionaries[stored_dictionaries[part.identity]]
            index = indices[keys[part.identity]]
            rows_per_block = rows_per_block or plans[index].rows_per_block
            plan = replace(
                plans[index],
                identity=part.identity,
                rows_per_block=rows_per_block,
                earlier_specification=earlier_specifications.get(part.options_digest),
                dictionary=dictionary.digest,
            )
            self._written[part.identity] = await sources[index].write_partition(plan, dictionary)

        await gather_results(write_partition(*item) for item in damaged)
        self._intact_block_lists.update(
            part.block_list for part in unchecked if part.identity not in self._written
        )
        restored = (part for part in partitions if part.identity in self._written)
        return {part.identity: self._apply_repair(part) for part in restored}

    def _apply_repair(self, partition: Partition) -> Partition:
        if not (written := self._written.get(partition.identity)):
            return partition
        return replace(
            partition,
            block_list=written.block_list,
            summary=written.summary,
            feature_count=written.feature_count,
            invalid_row_count=written.invalid_row_count,
            row_identity=written.row_identity,
            dictionary=written.dictionary,
            interval_row_counts=written.interval_row_counts,
            feature_presence=written.feature_presence,
        )
