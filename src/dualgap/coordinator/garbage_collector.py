"""Finds the blobs that the root references, repairs them, and deletes the others."""

import asyncio
import logging
from collections import deque
from collections.abc import Sequence

import msgspec

from dualgap.concurrency import Steps, gather_results, get_loop_time, run_in_slices
from dualgap.coordinator.term import Term
from dualgap.errors import NotFoundError, UnavailableError
from dualgap.node.committed_state import RECORD_TIMEOUT
from dualgap.protocol.heartbeats import GetIdentity, NodeIdentity
from dualgap.protocol.records import BlockList, Dataset, JobArchive, Partition, Root
from dualgap.storage.blob_client import BlobRange
from dualgap.storage.digests import Buffer, Digest
from dualgap.storage.maintenance import MaintenanceReport, maintain_blobs
from dualgap.storage.placement import ServerSet
from dualgap.storage.range_stream import create_whole_range
from dualgap.storage.records import decode_record
from dualgap.storage.weights import WeightIndex
from dualgap.tasks import Batcher

logger = logging.getLogger(__name__)


class GroupReferences(msgspec.Struct, frozen=True, array_like=True):
    worker_id: str
    chain: tuple[BlobRange, ...]


class ManifestReferences(msgspec.Struct, frozen=True):
    """The fields that name blobs, which are the same in the manifests of every release."""

    plan: Digest
    groups: tuple[GroupReferences, ...]
    shards: tuple[tuple[Digest, ...], ...]
    round: int
    base_shards: tuple[tuple[Digest, ...], ...] = ()
    pending_block_ids: tuple[int, ...] | None = None


class StartingPlan(Dataset, frozen=True):
    """A job needs the rows and weights of its warm start's source only until its first version."""

    retired_partitions: tuple[Partition, ...] = ()
    starting_weights: Digest | None = None


Record = Root | Dataset | BlockList | JobArchive | ManifestReferences | WeightIndex
# Maps each referenced blob to its record type, or to None if it references no other blob.
References = dict[Digest, type[Record] | None]
ServerStates = tuple[ServerSet, list[NodeIdentity]]
POLL_SECONDS = 0.5
PROBE_TIMEOUT = 1.0
SCAN_SECONDS = 3.0
MAX_SCAN_SECONDS = 30.0
# Lets downloads of a just superseded version start, and imports renew a lease with a new leader.
GRACE_SECONDS = 15.0
# About the encoded size of a BlockReference.
BYTES_PER_REFERENCE = 100


def list_references(record: Record) -> References:
    references: dict[Digest | None, type[Record] | None] = {}
    match record:
        case Root():
            references = dict.fromkeys(record.datasets.values(), Dataset)
            references[record.job_archive] = JobArchive
            versions = [version for model in record.models.values() for version in model.versions]
            for job in record.jobs:
                references[job.history] = None
                references[job.head if job.is_active else None] = ManifestReferences
                references.update(dict.fromkeys(job.datasets.values(), Dataset))
                versions += job.list_held_versions()
            for version in versions:
                references[version.weights] = WeightIndex
                for manifest in (version.manifest, version.dual_manifest):
                    references[manifest] = ManifestReferences
        case WeightIndex():
            references = dict.fromkeys(record.parts)
        case StartingPlan():
            partitions = record.partitions + record.retired_partitions
            references = {partition.block_list: BlockList for partition in partitions}
            references[record.starting_weights] = WeightIndex
        case Dataset():
            references = {partition.block_list: BlockList for partition in record.partitions}
        case BlockList():
            references = dict.fromkeys(block.location.blob for block in record.blocks)
        case JobArchive():
            references = dict.fromkeys(job.history for job in record.jobs)
        case ManifestReferences():
            references = dict.fromkeys(link.blob for group in record.groups for link in group.chain)
            for parts in record.shards + record.base_shards:
                references.update(dict.fromkeys(parts))
            is_starting = record.round == 0 or record.pending_block_ids
            # The plan of every release has the fields of a dataset.
            references[record.plan] = StartingPlan if is_starting else Dataset
    return {digest: kind for digest, kind in references.items() if digest}


class GarbageCollector:
    def __init__(self, term: Term) -> None:
        self._report: tuple[ServerStates, MaintenanceReport] | None = None
        self._term = term
        self._references: dict[tuple[Digest, type[Record] | None], References | None] = {}
        self._recent_stamps: deque[tuple[float, int]] = deque()
        self._horizon_limit = 0
        self._repaired_states: ServerStates | None = None
        self._probes = Batcher[None, None](lambda _: self._probe_servers())

    @property
    def report(self) -> MaintenanceReport | None:
        """The last scan's result, or None if a server has changed since that scan began."""
        if self._report is None or self._report[0] != self._get_server_states():
            return None
        return self._report[1]

    async def confirm_report(self) -> MaintenanceReport | None:
        """Like report, but None if it finds nothing to repair and a server has stopped since.

        Operators remove the next server on that result, so it cannot rest on heartbeat timeouts.
        """
        report, states = self.report, self._get_server_states()
        if report is not None and report.under_replicated_count == 0:
            try:
                async with asyncio.timeout(PROBE_TIMEOUT):
                    await self._probes.submit_item(None)
            except (UnavailableError, TimeoutError):
                return None
        return report if states == self._get_server_states() else None

    async def _probe_servers(self) -> None:
        async def probe_server(server: NodeIdentity) -> None:
            network = self._term.context.network
            if await network.call(server.address, GetIdentity(), PROBE_TIMEOUT) != server:
                raise UnavailableError(f"server {server.node_id} has restarted")

        async def confirm_leadership() -> None:
            await writer.confirm_root(await self._term.reader.read_root())

        writer = self._term.writer
        server_set, identities = self._get_server_states()
        live_ids = {server.node_id for server in server_set.servers if server.is_live}
        probes = (probe_server(server) for server in identities if server.node_id in live_ids)
        await gather_results(
            [confirm_leadership(), writer.register.require_all_witnesses(), *probes]
        )

    def _get_server_states(self) -> ServerStates:
        servers = self._term.membership.list_members("server")
        return self._term.blobs.server_set, [server.identity for server in servers]

    async def run(self) -> None:
        while True:
            start_time, states = get_loop_time(), self._get_server_states()
            try:
                await self._scan_blobs()
            except UnavailableError as error:
                logger.warning("storage_scan_failed error=%r", str(error))
            scan_seconds = get_loop_time() - start_time
            next_time = get_loop_time() + min(MAX_SCAN_SECONDS, SCAN_SECONDS + 10 * scan_seconds)
            await asyncio.sleep(POLL_SECONDS)
            while get_loop_time() < next_time and states == self._get_server_states():
                await asyncio.sleep(POLL_SECONDS)

    async def _scan_blobs(self) -> None:
        """Commit the horizon first: later commits reference only this scan's or newer blobs."""
        writer, now = self._term.writer, get_loop_time()
        self._recent_stamps.append((now, writer.last_stamp))
        while self._recent_stamps[0][0] < now - GRACE_SECONDS:
            self._horizon_limit = self._recent_stamps.popleft()[1] + 1
        await writer.advance_horizon(self._horizon_limit)
        root_digest, horizon = writer.pointer.digest, writer.root.horizon
        assert root_digest is not None
        referenced, is_complete = await self._find_referenced_blobs(root_digest, writer.root)
        states = self._get_server_states()
        # An incomplete list of references allows repairs, but no deletion and no clean report.
        report = await maintain_blobs(
            self._term.blobs,
            referenced,
            horizon if is_complete else 0,
            repairs_staged=is_complete and states != self._repaired_states,
        )
        if is_complete and report.under_replicated_count == 0:
            self._repaired_states = states
        if is_complete or report.missing_count:
            self._report = states, report

    async def _find_referenced_blobs(
        self, root_digest: Digest, root: Root
    ) -> tuple[list[Digest], bool]:
        """Return the blobs that readable records reference, and whether all records were read."""
        level = list_references(root)
        visited: dict[Digest, References | None] = {root_digest: level}
        referenced: References = {root_digest: Root}
        while level:
            referenced.update(level)
            records = {key: kind for key, kind in level.items() if kind and key not in visited}
            children = await self._read_references(records)
            visited.update(children)
            level = {
                key: kind
                for references in filter(None, children.values())
                for key, kind in references.items()
            }
        self._references = {(key, referenced[key]): value for key, value in visited.items()}
        return list(referenced), None not in visited.values()

    async def _read_references(
        self, records: dict[Digest, type[Record]]
    ) -> dict[Digest, References | None]:
        """Return the references of each record, or None if it is unreadable."""
        children = {item[0]: self._references.get(item) for item in records.items()}
        digests = [digest for digest, references in children.items() if references is None]
        contents = await self._read_records(digests)

        def decode_records() -> Steps[None]:
            for digest, content in zip(digests, contents, strict=True):
                if content is not None:
                    children[digest] = list_references(decode_record(content, records[digest]))
                    yield len(content) // BYTES_PER_REFERENCE

        await run_in_slices(decode_records())
        return children

    async def _read_records(self, digests: list[Digest]) -> Sequence[Buffer | None]:
        """Read all records in a few calls. Only after a failure is each one read separately."""
        try:
            ranges = list(map(create_whole_range, digests))
            return await self._term.blobs.get_ranges(ranges, RECORD_TIMEOUT)
        except (UnavailableError, NotFoundError) as error:
            if len(digests) == 1:
                logger.warning("record_unreadable digest=%s error=%r", digests[0], str(error))
                return [None]
        parts = await gather_results(self._read_records([digest]) for digest in digests)
        return [content for (content,) in parts]
