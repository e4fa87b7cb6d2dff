"""What the jobs of one leader know about each other."""

import math
from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass, field

from dualgap.membership.liveness import IDLE_ABSENCE_SECONDS, Membership
from dualgap.scheduling.admission import JobDemand, Reservation
from dualgap.storage.digests import Digest

# The neighbor of a worker that runs an import, an evaluation or an audit. No job has this id.
OPERATION = ""
# A job whose errors recur for this long without a commit is stalled, and suspends no other job.
STALL_SECONDS = 60.0


@dataclass(eq=False)
class JobSlot:
    """An active job. It has a reservation from its admission until it ends or is evicted.

    It is_starting until its demand is known, or an error delays that. Its runner keeps the fields
    from plan on current. server_bytes has the size of its shards on each server. Since
    shortage_time, the nodes have lacked the memory for it even without other jobs.
    """

    job_id: str
    priority: int
    demand: JobDemand | None = None
    reservation: Reservation | None = None
    wait_reason: str | None = None
    is_starting: bool = True
    is_suspended: bool = False
    sent_byte_count: float = 0.0
    plan: Digest | None = None
    worker_ids: Collection[str] = ()
    server_bytes: dict[str, float] = field(default_factory=dict)
    absence_seconds: float = 0.0
    shortage_time: float = math.inf
    first_error_time: float = math.inf
    is_stalled: bool = False

    def record_error(self, time: float) -> None:
        self.first_error_time = min(self.first_error_time, time)
        self.is_stalled = time > self.first_error_time + STALL_SECONDS

    def record_commit(self) -> None:
        self.shortage_time, self.first_error_time, self.is_stalled = math.inf, math.inf, False

    @property
    def is_computing(self) -> bool:
        return self.reservation is not None and not self.is_suspended

    def get_reservation(self) -> Reservation:
        """A job on few workers replaces those that it loses."""
        assert self.reservation is not None
        if self.reservation.worker_ids and self.worker_ids:
            return self.reservation._replace(worker_ids=tuple(self.worker_ids))
        return self.reservation


class JobSlots:
    """slots is in the order of submission."""

    def __init__(self, membership: Membership) -> None:
        self.slots: dict[str, JobSlot] = {}
        self._membership = membership
        self._sent_byte_count = 0

    def list_plans(self) -> tuple[Digest, ...]:
        return tuple(filter(None, (slot.plan for slot in self.slots.values())))

    def find_preempting_job(self, priority: int) -> JobSlot | None:
        """Jobs on different workers still share the servers and the leader."""
        active = (item for item in self.slots.values() if not item.is_stalled)
        others = (item for item in active if item.priority > priority)
        admitted = (item for item in others if item.is_starting or item.reservation)
        # Any but the highest priority is suspended itself.
        return max(admitted, key=lambda item: item.priority, default=None)

    def find_neighbors(self, slot: JobSlot) -> dict[str, set[str]]:
        """Return, by job id or OPERATION, those of the job's workers that have other work."""
        worker_ids, members = set(slot.worker_ids), self._membership.members
        neighbors = {
            other.job_id: worker_ids.intersection(other.worker_ids)
            for other in self.slots.values()
            if other is not slot and other.is_computing
        }
        neighbors[OPERATION] = {
            key for key in worker_ids if key in members and members[key].load.has_operation
        }
        return {name: ids for name, ids in neighbors.items() if ids}

    def can_measure_speeds(self, slot: JobSlot) -> bool:
        """That takes a job on all workers, which no larger one delays."""
        demand, worker_ids = slot.get_reservation()
        others = (other.get_reservation() for other in self.slots.values() if other.is_computing)
        return worker_ids is None and all(
            item.demand.row_count <= demand.row_count for item in others
        )

    def count_worker_jobs(self) -> Counter[str]:
        return Counter(key for slot in self.slots.values() for key in slot.worker_ids)

    def sum_server_bytes(self, excluded: JobSlot) -> dict[str, float]:
        sizes: dict[str, float] = {}
        for slot in self.slots.values():
            for key, size in slot.server_bytes.items() if slot is not excluded else ():
                sizes[key] = sizes.get(key, 0.0) + size
        return sizes

    def set_absence_seconds(self, slot: JobSlot, seconds: float) -> None:
        """The membership has the longest, so that a job with short rounds disturbs no other."""
        if seconds != slot.absence_seconds:
            slot.absence_seconds = seconds
            longest = max((item.absence_seconds for item in self.slots.values()), default=0.0)
            self._membership.absence_seconds = longest or IDLE_ABSENCE_SECONDS

    def get_min_absence_seconds(self) -> float:
        seconds = filter(None, (item.absence_seconds for item in self.slots.values()))
        return min(seconds, default=IDLE_ABSENCE_SECONDS)

    def count_sent_bytes(self, slot: JobSlot) -> int:
        self.divide_sent_bytes()
        return math.floor(slot.sent_byte_count)

    def divide_sent_bytes(self) -> None:
        """Call it before a job starts or stops. Nodes count no bytes by job, so rows decide."""
        total = self._membership.sent_byte_count
        added, self._sent_byte_count = total - self._sent_byte_count, total
        slots = [slot for slot in self.slots.values() if slot.is_computing]
        sizes = [slot.get_reservation().demand.row_count for slot in slots]
        row_count = sum(sizes)
        for slot, size in zip(slots, sizes, strict=True):
            slot.sent_byte_count += added * (size / row_count)
