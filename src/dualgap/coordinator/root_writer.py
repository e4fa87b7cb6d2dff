"""Commits changes of the root, one at a time, for as long as this leader is not fenced."""

import asyncio
import contextlib
from collections.abc import Callable, Iterator, Sequence

from msgspec.structs import replace

from dualgap.concurrency import Notifier, gather_results, get_loop_time, start_shared_task
from dualgap.consensus.root_record import RootPointer
from dualgap.consensus.root_register import RootRegister
from dualgap.errors import ConflictError, UnavailableError
from dualgap.node.committed_state import RECORD_TIMEOUT
from dualgap.protocol.api import IMPORT_LEASE_SECONDS
from dualgap.protocol.records import Root
from dualgap.protocol.transitions import validate_stamp
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.records import EncodedRecord

Transition = Callable[[Root], Root]


class RootWriter:
    """root and pointer are the last state that this leader read or committed."""

    def __init__(
        self, register: RootRegister, blobs: BlobClient, pointer: RootPointer, root: Root
    ) -> None:
        self.pointer = pointer
        self.root = root
        self.is_fenced = False
        self.commits = Notifier()
        self.last_stamp = 0
        self.register = register
        self._blobs = blobs
        self._lock = asyncio.Lock()
        self._held_stamps: list[int] = []
        self._import_leases: dict[str, tuple[int, float]] = {}

    @contextlib.contextmanager
    def hold_stamp(self) -> Iterator[int]:
        """Yield the stamp for new blobs, and keep the horizon from passing it."""
        stamp = self._issue_stamp()
        self._held_stamps.append(stamp)
        try:
            yield stamp
        finally:
            self._held_stamps.remove(stamp)

    def renew_import_lease(self, lease_id: str, stamp: int | None) -> int:
        """Hold stamp for an import, or a new stamp if the horizon has passed it."""
        if stamp is None or stamp < self.root.horizon:
            stamp = self._issue_stamp()
        self._import_leases[lease_id] = (stamp, get_loop_time() + IMPORT_LEASE_SECONDS)
        return stamp

    def release_import_lease(self, lease_id: str) -> None:
        self._import_leases.pop(lease_id, None)

    async def confirm_root(self, committed: Root) -> None:
        """Return once root is at least as new as committed, the result of a linearizable read.

        Otherwise a request that commits nothing could be answered from the root of a deposed
        leader, or from before a pending swap that readers have already seen.
        """
        if committed.epoch != self.root.epoch:
            self.is_fenced = True
        while not self.is_fenced and self.root.sequence < committed.sequence:
            await self.commits.wait_for_notification(RECORD_TIMEOUT)
        if self.is_fenced:
            raise UnavailableError("this coordinator is no longer the leader")

    async def advance_horizon(self, limit: int) -> None:
        """Commit the largest horizon up to limit that no open attempt or import prevents."""

        def set_horizon(root: Root) -> Root:
            now = get_loop_time()
            leases = {key: lease for key, lease in self._import_leases.items() if lease[1] > now}
            self._import_leases = leases
            stamps = [*self._held_stamps, *(stamp for stamp, _ in leases.values())]
            horizon = min(limit, root.sequence + 1, *stamps)
            return replace(root, horizon=horizon) if horizon > root.horizon else root

        await asyncio.shield(start_shared_task(self._swap_root(set_horizon, None)))

    async def commit_change(
        self,
        transition: Transition,
        stamp: int | None = None,
        records: Sequence[EncodedRecord] = (),
    ) -> Root:
        """Commit transition(root). stamp is that of the blobs that it newly references.

        records are stored at the same time as the root, and all are durable before the swap.
        The commit continues if the caller is cancelled. After UnavailableError it has not taken
        effect, unless is_fenced, in which case the next leader finds out.
        """
        self._issue_stamp()
        return await asyncio.shield(start_shared_task(self._swap_root(transition, stamp, records)))

    def _issue_stamp(self) -> int:
        self.last_stamp = self.root.sequence + 1
        return self.last_stamp

    async def _swap_root(
        self, transition: Transition, stamp: int | None, records: Sequence[EncodedRecord] = ()
    ) -> Root:
        async with self._lock:
            if self.is_fenced:
                raise UnavailableError("this coordinator is no longer the leader")
            if stamp is not None:
                validate_stamp(self.root, stamp)
            root = transition(self.root)
            if root is self.root:
                return root
            root = replace(root, sequence=self.pointer.sequence + 1)
            digest, *_ = await gather_results(
                self._blobs.put_encoded_record(record, root.sequence, RECORD_TIMEOUT)
                for record in (EncodedRecord.create(root), *records)
            )
            pointer = RootPointer(root.sequence, digest)
            try:
                await self.register.swap_pointer(self.pointer, pointer)
                self.pointer, self.root = pointer, root
            except (ConflictError, UnavailableError) as error:
                self.is_fenced = True
                raise UnavailableError(f"the leader could not commit: {error}") from error
            finally:
                self.commits.notify_waiters()
            return root
