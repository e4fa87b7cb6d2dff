"""Commits changes of the root in turn, for as long as this leader is not fenced."""

import asyncio
import contextlib
import copy
import math
from collections.abc import Callable, Hashable, Iterator, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from dualgap.checkpoints.committed_state import RECORD_TIMEOUT
from dualgap.consensus.root_record import RootPointer
from dualgap.consensus.root_register import RootRegister
from dualgap.coordinator.state.reads import READ_TIMEOUT
from dualgap.coordinator.state.references import ReferenceGraph
from dualgap.errors import ConflictError, DualgapError, LostRecordError, UnavailableError
from dualgap.protocol.api import IMPORT_LEASE_SECONDS
from dualgap.protocol.records import Root
from dualgap.protocol.transitions import validate_write_sequence
from dualgap.runtime.concurrency import Notifier, gather_results, get_loop_time, start_shared_task
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.blob_messages import ProtectedWriteSequences, PutBlob
from dualgap.storage.digests import Digest
from dualgap.storage.durability import DurabilityCheck, has_lost_blob
from dualgap.storage.placement import ServerSet
from dualgap.storage.records import EncodedRecord

Transition = Callable[[Root], Root]
MAX_COPY_ATTEMPT_COUNT = 2


class _NotDurableError(UnavailableError):
    def __init__(self, check: DurabilityCheck) -> None:
        super().__init__("the new blobs of a commit are on too few servers that are not draining")
        self.check = check


@dataclass(eq=False)
class _Change:
    """root is the result, once a batch has committed it."""

    transition: Transition
    write_sequence: int | None = None
    records: Sequence[EncodedRecord] = ()
    root: Root | None = None

    def apply_transition(self, root: Root) -> Root:
        if self.write_sequence is not None:
            validate_write_sequence(root, self.write_sequence)
        return self.transition(root)


class WriteLease:
    """Protects the blobs of an operation that may wait for an unlimited time, until close.

    Operations that begin between the same two commits share a write sequence, so a wait that held
    one would retain the blobs of the others too.
    """

    def __init__(self, writer: "RootWriter") -> None:
        self._writer = writer
        self._write_sequence: int | None = None

    def hold_write_sequence(self) -> int:
        """The first call issues it. Raises ExpiredWriteSequenceError if a wait outlasted it."""
        if self._write_sequence is not None:
            validate_write_sequence(self._writer.root, self._write_sequence)
        self._write_sequence = self._writer.renew_import_lease(self, self._write_sequence, math.inf)
        return self._write_sequence

    def start_expiry(self) -> None:
        """Precedes a wait. Without hold_write_sequence, the lease expires like an import's."""
        if self._write_sequence is not None:
            self._writer.renew_import_lease(self, self._write_sequence)

    def close(self) -> None:
        self._writer.release_import_lease(self)


class RootWriter:
    """root and pointer are the last state that this leader read or committed.

    Every blob that a commit newly references is durable as defined by DurabilityCheck.
    drain_sequence is that of this leader's last commit that changed the drained nodes.
    """

    def __init__(
        self,
        register: RootRegister,
        blobs: BlobClient,
        pointer: RootPointer,
        root: Root,
    ) -> None:
        self.pointer = pointer
        self.root = root
        self.is_fenced = False
        self.commits = Notifier()
        self.last_write_sequence = 0
        self.drain_sequence = 0
        self.register = register
        self.references = ReferenceGraph(blobs)
        self._blobs = blobs
        self._lock = asyncio.Lock()
        self._batch: list[_Change] = []
        # The write sequence and the expiry time of each import and of each WriteLease.
        self._leases: dict[Hashable, tuple[int, float]] = {}

    @contextlib.contextmanager
    def hold_write_sequence(self) -> Iterator[int]:
        """Yield the write sequence for new blobs, and keep it protected."""
        with contextlib.closing(WriteLease(self)) as lease:
            yield lease.hold_write_sequence()

    def renew_import_lease(
        self, lease_id: Hashable, write_sequence: int | None, seconds: float | None = None
    ) -> int:
        """Hold write_sequence for an import, or a new write sequence if it has expired or was never
        issued.
        """
        root = self.root
        if (
            write_sequence is None
            or write_sequence not in root.protected_write_sequences
            or write_sequence > root.sequence + 1
        ):
            write_sequence = self._issue_write_sequence()
        expiry_time = get_loop_time() + (seconds or IMPORT_LEASE_SECONDS)
        self._leases[lease_id] = (write_sequence, expiry_time)
        return write_sequence

    def release_import_lease(self, lease_id: Hashable) -> None:
        self._leases.pop(lease_id, None)

    async def confirm_root(self, committed: Root) -> None:
        """Return once root is at least as new as committed, the result of a linearizable read.

        Otherwise a request that commits nothing could be answered from the root of a deposed
        leader, or from before a pending swap that readers have already seen.
        """
        if committed.epoch != self.root.epoch:
            self.is_fenced = True
        while not self.is_fenced and self.root.sequence < committed.sequence:
            await self.commits.wait_for_notification(RECORD_TIMEOUT)
        self._require_leadership()

    async def advance_gc_watermark(self, limit: int) -> None:
        """Commit the largest GC watermark up to limit.

        It passes the leased write sequences, which stay protected, so no operation delays the
        collection of another's blobs. A limit below the GC watermark, as in a new leader's grace
        period, changes nothing.
        """

        def set_gc_watermark(root: Root) -> Root:
            now = get_loop_time()
            leases = {key: lease for key, lease in self._leases.items() if lease[1] > now}
            self._leases = leases
            gc_watermark = min(limit, root.sequence + 1)
            write_sequences = {
                write_sequence
                for write_sequence, _ in leases.values()
                if write_sequence in root.protected_write_sequences
            }
            leased_write_sequences = tuple(
                sorted(
                    write_sequence
                    for write_sequence in write_sequences
                    if write_sequence < gc_watermark
                )
            )
            is_changed = (gc_watermark, leased_write_sequences) != (
                root.gc_watermark,
                root.leased_write_sequences,
            )
            if gc_watermark < root.gc_watermark or not is_changed:
                return root
            return replace(
                root, gc_watermark=gc_watermark, leased_write_sequences=leased_write_sequences
            )

        await asyncio.shield(start_shared_task(self._commit_change(_Change(set_gc_watermark))))

    async def commit_change(
        self,
        transition: Transition,
        write_sequence: int | None = None,
        records: Sequence[EncodedRecord] = (),
        is_batchable: bool = False,
    ) -> Root:
        """Commit transition(root). write_sequence is that of the blobs that it newly references.

        records are stored at the same time as the root, and all are durable before the swap.
        The commit may continue if the caller is cancelled. After UnavailableError it has not taken
        effect, unless is_fenced, in which case the next leader finds out.
        Batchable changes may share a swap, so each must concern only one job and its model.
        """
        self._issue_write_sequence()

        def start_swap() -> asyncio.Future[Root]:
            change = _Change(transition, write_sequence, records)
            if is_batchable:
                self._batch.append(change)
            return asyncio.shield(start_shared_task(self._commit_change(change)))

        with contextlib.ExitStack() as stack:
            for _ in range(MAX_COPY_ATTEMPT_COUNT):
                try:
                    return await start_swap()
                except _NotDurableError as error:  # Other commits continue during the copies.
                    await error.check.add_replicas(stack.enter_context(self.hold_write_sequence()))
            return await start_swap()

    async def replace_lost_root(self) -> None:
        """Commit an equal root if too few servers have the current one."""
        digests = [self.pointer.digest or ""]
        check = DurabilityCheck(
            self._blobs.network, self._blobs.server_set, ProtectedWriteSequences(0), digests
        )
        if not await check.query_servers():
            await self.commit_change(copy.copy)

    def _issue_write_sequence(self) -> int:
        self.last_write_sequence = self.root.sequence + 1
        return self.last_write_sequence

    async def _commit_change(self, change: _Change) -> Root:
        async with self._lock:
            if change in self._batch:
                batch, self._batch = self._batch, []
                if len(batch) > 1:
                    await self._commit_batch(batch)
            if change.root is not None:
                return change.root
            self._require_leadership()
            return await self._swap_root(change.apply_transition(self.root), change.records)

    async def _commit_batch(self, batch: list[_Change]) -> None:
        """A change that this leaves without a root is repeated alone, and gets its own error."""
        root, applied = self.root, []
        for change in batch:
            with contextlib.suppress(Exception):
                root = change.apply_transition(root)
                applied.append(change)
        with contextlib.suppress(DualgapError):
            self._require_leadership()
            root = await self._swap_root(root, [item for one in applied for item in one.records])
            for change in applied:
                change.root = root

    def _require_leadership(self) -> None:
        if self.is_fenced:
            raise UnavailableError("this coordinator is no longer the leader")

    async def _swap_root(self, root: Root, records: Sequence[EncodedRecord]) -> Root:
        if root is self.root:
            return root
        root = replace(root, sequence=self.pointer.sequence + 1, servers=self._list_servers())
        encoded = EncodedRecord.create(root)
        await self._store_new_blobs(root, [encoded, *records])
        pointer = RootPointer(root.sequence, encoded.digest)
        try:
            await self.register.swap_pointer(self.pointer, pointer, encoded.content)
            if root.drained_nodes != self.root.drained_nodes:
                self.drain_sequence = root.sequence
            self.pointer, self.root = pointer, root
        except (ConflictError, UnavailableError) as error:
            self.is_fenced = True
            raise UnavailableError(f"the leader could not commit: {error}") from error
        finally:
            self.commits.notify_waiters()
        return root

    def _list_servers(self) -> tuple[tuple[str, str, str], ...]:
        servers = self._blobs.server_set.servers
        return tuple((server.node_id, server.address, server.zone) for server in servers)

    async def _store_new_blobs(self, root: Root, records: Sequence[EncodedRecord]) -> None:
        """Store records, and at the same time confirm the other blobs that root adds."""
        server_set = self._blobs.server_set.apply_drains(root.drained_nodes)
        replica_ids: set[str] = set()

        async def store_record(record: EncodedRecord) -> None:
            content = memoryview(record.content)
            request = PutBlob(record.digest, root.sequence, True, content, is_commit=True)
            replica_ids.update(
                await self._blobs.write_replicas(request, RECORD_TIMEOUT, server_set)
            )

        contents = {record.digest: record.content for record in records}
        confirmation = self._require_durable_blobs(root, server_set, contents, replica_ids)
        await gather_results([*map(store_record, records), confirmation])
        undrained_ids = set(self.root.drained_nodes).difference(root.drained_nodes)
        self.register.record_drains(server_set)
        missing_ids = await self.register.add_members(replica_ids | undrained_ids, server_set)
        if node_ids := sorted(replica_ids.intersection(missing_ids)):
            raise UnavailableError(
                f"server {node_ids[0]} has new blobs, but has not stored a witness record"
            )

    async def _require_durable_blobs(
        self,
        root: Root,
        server_set: ServerSet,
        contents: dict[Digest, bytes],
        replica_ids: set[str],
    ) -> None:
        digests, is_complete = await self.references.find_new_blobs(self.root, root, contents)
        check = DurabilityCheck(
            self._blobs.network, server_set, root.protected_write_sequences, digests
        )
        if not await check.query_servers():
            raise _NotDurableError(check)
        replica_ids.update(check.list_replica_ids())
        if not is_complete:
            raise UnavailableError("a record that the commit references cannot be read")
        await self._require_republished_blobs(root, server_set)

    async def _require_republished_blobs(self, root: Root, server_set: ServerSet) -> None:
        """These need one copy with any write sequence, because they are referenced and get
        repaired.
        """
        digests = await self.references.find_republished_blobs(self.root, root)
        check = DurabilityCheck(
            self._blobs.network, server_set, ProtectedWriteSequences(0), digests
        )
        if digests and (lost := await check.find_lost_blobs()):
            cause = f"no live server has blob {lost[0]} of the weights to publish"
            if absent_ids := check.list_silent_ids(server_set.servers):
                raise UnavailableError(f"{cause}: start {', '.join(absent_ids)}")
            if not await has_lost_blob(self._blobs.network, server_set, lost, READ_TIMEOUT):
                raise UnavailableError(f"a read error hides blob {lost[0]} of the weights; retry")
            raise LostRecordError(f"{cause}: train or load that model again")
