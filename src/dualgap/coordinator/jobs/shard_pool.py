"""Places a job's shards on servers, calls them, and moves them off failed or slow servers."""

import logging
import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Mapping, Sequence
from itertools import filterfalse
from typing import Any, TypeVar

import numpy as np

from dualgap.coordinator.state.term import Term
from dualgap.errors import NODE_FAULT_TYPES, MemoryFullError, NotCertifiedError, UnavailableError
from dualgap.membership.heartbeats import AttemptId, NodeIdentity
from dualgap.runtime.concurrency import await_with_check, gather_results, map_in_slices
from dualgap.runtime.tasks import TaskSet
from dualgap.scheduling.job_slots import JobSlot
from dualgap.scheduling.slow_servers import SlowServers
from dualgap.scheduling.timing import Timing
from dualgap.solver.exchange.selections import compute_model_digest
from dualgap.solver.shard.state import WEIGHTS_PART
from dualgap.storage.digests import Digest
from dualgap.training.attempt import Attempt
from dualgap.training.manifest import Manifest, Plan, ShardParts
from dualgap.training.memory import (
    compute_shard_capacity,
    estimate_shard_bytes,
    find_shard_shortage,
)
from dualgap.training.messages import (
    OpenShards,
    ResendUpdate,
    ShardPlan,
    ShardReference,
    ShardServers,
    StoredShard,
)
from dualgap.transport.calls import Request

logger = logging.getLogger(__name__)
Reply = TypeVar("Reply")
RequestFactory = Callable[[ShardReference], Request[Reply]]
# A server is slow if its shard takes this many times the median, and that part of a deadline.
SLOW_SERVER_RATIO = 4
SUSPENSION_DEADLINES = 4


def place_shards(
    current: Sequence[str | None],
    server_ids: Collection[str],
    capacities: Mapping[str, int] | None = None,
    used_bytes: Mapping[str, float] | None = None,
) -> list[str]:
    """Return a balanced server id for each shard, keeping current ones where possible.

    capacities has each server's maximum number of shards. Their sum must cover all shards.
    Of servers with equally many, the one with the fewest used_bytes gets the next.
    """
    capacities = capacities or dict.fromkeys(server_ids, len(current))
    for max_count in range(-(-len(current) // len(server_ids)), len(current) + 1):
        limits = {key: min(max_count, capacities[key]) for key in server_ids}
        if sum(limits.values()) >= len(current):
            break
    sizes = used_bytes or {}
    counts = dict.fromkeys(sorted(server_ids, key=lambda key: (sizes.get(key, 0.0), key)), 0)
    placement: dict[int, str] = {}
    for index, server_id in enumerate(current):
        if server_id in counts and counts[server_id] < limits[server_id]:
            placement[index] = server_id
            counts[server_id] += 1
    for index in range(len(current)):
        if index not in placement:
            candidates = (key for key in counts if counts[key] < limits[key])
            placement[index] = min(candidates, key=counts.__getitem__)
            counts[placement[index]] += 1
    return [placement[index] for index in range(len(current))]


class ShardPool:
    """A shard that moves during an attempt gets the updates and the leader's calls again.

    A warm start begins on the servers of the last job of model, which have its states and the
    workers' feature sets in memory.
    """

    def __init__(self, term: Term, slot: JobSlot, timing: Timing, plan: Plan, model: str) -> None:
        self._plan = ShardPlan(problem := plan.problem, plan.starting_weights)
        self._term, self._timing, self._shard_count = term, timing, problem.shard_count
        self._slot, self._problem, self._model = slot, problem, model
        # Since when the live servers have lacked the memory for the shards.
        self._shortage_time = math.inf
        self._servers: list[NodeIdentity] = []
        self._references: list[ShardReference] = []
        self._moved_indices: set[int] = set()
        self._earlier_calls: list[RequestFactory[Any]] = []
        self._call_seconds = np.zeros(problem.shard_count)
        self._slow_servers: list[NodeIdentity] = []
        self._slow_pulls = term.slow_servers.setdefault(model, SlowServers())
        # The time until which this job avoids each server that has returned an error to it.
        self._exclusion_end_times: dict[str, float] = {}
        # The servers that were cut off when they got shards, because the job needs their memory.
        self._required_ids: set[str] = set()
        # The last attempt with a step and its result, and what the references follow from.
        self._last_step: tuple[AttemptId, Sequence[ShardParts]] = (0, 0), ()
        self._base: object = None
        self._notifications = TaskSet()
        self.last_call_time = term.context.get_monotonic_time()
        # The fields of RunAttempt.
        self.model_digest: Digest | None = None
        self.parent_id: AttemptId = (0, 0)

    def assign_servers(self, manifest: Manifest) -> None:
        """Prepare an attempt whose base is manifest."""
        self._suspend_slow_servers()
        if manifest.round != 1:  # A refresh ends with its next pass, which would not repay a move.
            self._slow_pulls.readmit_servers()
        server_count = len(self._term.membership.list_available_nodes("server"))
        for server_id in self._slow_pulls.exclude_servers(server_count):
            logger.warning("server_avoided model=%s server=%s", self._model, server_id)
        self._moved_indices, self._earlier_calls = set(), []
        self._place_shards()
        moved_indices, self._moved_indices = sorted(self._moved_indices), set()
        if self._base == (base := (manifest.round == 0, manifest.shards)):
            return self._open_shards(moved_indices)
        self._references = [
            ShardReference.create(manifest.plan, index, parts, manifest.round)
            for index, parts in enumerate(manifest.shards)
        ]
        keys = (parts[:WEIGHTS_PART] for parts in manifest.shards)
        self.model_digest = compute_model_digest(keys) if all(manifest.shards) else None
        (attempt_id, shards), self._base = self._last_step, base
        has_step = shards == manifest.shards
        self.parent_id = attempt_id if has_step else self._term.create_id()
        self._open_shards(moved_indices if has_step else range(self._shard_count))

    def get_servers(self) -> ShardServers:
        return self._addresses

    def lacks_memory(self) -> bool:
        return self._shortage_time < math.inf

    def has_silent_server(self) -> bool:
        """Tell whether a shard's server has missed a heartbeat, so that workers may wait for it."""
        membership = self._term.membership
        time = min(membership.members[item.node_id].last_heartbeat_time for item in self._servers)
        return membership.time - time > 2 * membership.get_heartbeat_seconds()

    def replace_lost_servers(self) -> None:
        if not all(map(self._is_live, self._servers)):
            self._place_shards()

    def suspend_server(self, address: str, reason: str, is_server_fault: bool = True) -> None:
        """Without is_server_fault, other jobs keep their shards on the server."""
        membership = self._term.membership
        seconds = SUSPENSION_DEADLINES * self._timing.get_deadline_seconds()
        for node_id in {item.node_id: item for item in self._servers if item.address == address}:
            if is_server_fault:
                logger.warning("server_suspended server=%s reason=%r", node_id, reason)
                membership.suspend_node(node_id, seconds)
            else:
                logger.warning(
                    "server_excluded job=%s server=%s reason=%r", self._slot.job_id, node_id, reason
                )
                self._exclusion_end_times[node_id] = membership.time + seconds

    def record_pulls(self, attempt: Attempt) -> None:
        """An evaluation has the models of the last pass, so it shows nothing."""
        if attempt.reports and not attempt.request.is_evaluation:
            ids = {server.address: server.node_id for server in self._servers}
            reports = (report.slow_servers for report in attempt.reports.values())
            self._slow_pulls.record_attempt(
                [[ids[address] for address in item if address in ids] for item in reports]
            )

    def record_step(self, attempt_id: AttemptId, shards: Sequence[StoredShard]) -> None:
        self._last_step = attempt_id, tuple(shard.parts for shard in shards)
        for server, shard in zip(self._servers, shards, strict=True):
            self._term.membership.record_sent_bytes(server.node_id, shard.sent_byte_count)

    async def call_shards(
        self, attempt: Attempt, create_request: RequestFactory[Reply]
    ) -> list[Reply]:
        """Call every shard of a closed attempt. A failed call is repeated on another server."""

        async def call_shard(index: int) -> Reply:
            server = self._servers[index]
            try:
                return await self._call_shard(attempt, index, create_request)
            except UnavailableError as error:
                logger.warning("shard_call_repeated server=%s error=%r", server.node_id, str(error))
                self._place_shards()
                return await self._call_shard(attempt, index, create_request)

        self.last_call_time = self._term.context.get_monotonic_time()
        replies = await map_in_slices(call_shard, range(self._shard_count))
        self._earlier_calls.append(create_request)
        return replies

    def _open_shards(self, indices: Sequence[int]) -> None:
        shards, timeout = defaultdict(list), self._timing.get_transfer_timeout()
        for index in indices:
            shards[self._servers[index].address].append(self._references[index])
        deleted_models = tuple(self._term.deleted_models)
        for address, references in shards.items():
            request = OpenShards(
                self.parent_id, self._model, self._plan, tuple(references), deleted_models
            )
            self._notifications.start_background_task(
                self._term.context.network.call(address, request, timeout)
            )

    async def _call_shard(
        self, attempt: Attempt, index: int, create_request: RequestFactory[Reply]
    ) -> Reply:
        context, server, shard = self._term.context, self._servers[index], self._references[index]
        if index in self._moved_indices:
            members, attempt_id = self._term.membership.members, attempt.request.attempt_id
            await gather_results(
                self._call_node(
                    members[attempt.tasks[task_id].worker_id].identity,
                    ResendUpdate(attempt_id, task_id, index, server.address),
                    server,
                )
                for task_id in attempt.included
            )
            for create_earlier_request in self._earlier_calls:
                await self._call_node(server, create_earlier_request(shard), server)
            if self._servers[index] is server:
                self._moved_indices.discard(index)
        start_time = context.get_monotonic_time()
        reply = await self._call_node(server, create_request(shard), server)
        self._call_seconds[index] += context.get_monotonic_time() - start_time
        return reply

    async def _call_node(
        self, node: NodeIdentity, request: Request[Reply], server: NodeIdentity
    ) -> Reply:
        """Call node, and give up as soon as it or server is lost."""

        def require_live_nodes() -> None:
            if lost := next(filterfalse(self._is_live, (node, server)), None):
                raise UnavailableError(f"node {lost.node_id} is absent, cut off or restarted")

        timeout = self._timing.get_transfer_timeout()
        try:
            call = self._term.context.network.call(node.address, request, timeout)
            return await await_with_check(call, require_live_nodes, self._term.get_tick_seconds())
        except UnavailableError as error:
            if node is server:
                is_fault = isinstance(error, NODE_FAULT_TYPES) or not self._is_live(server)
                self.suspend_server(server.address, str(error), is_fault)
            raise

    def _is_live(self, node: NodeIdentity) -> bool:
        membership = self._term.membership
        member = membership.members[node.node_id]
        is_cut_off = (
            node.node_id in membership.cut_off_ids
            and node.node_id not in self._required_ids
            and membership.is_cut_off(node.node_id, self._timing.get_cut_off_seconds())
        )
        return member.identity is node and membership.is_live(member) and not is_cut_off

    def _select_servers(self) -> dict[str, NodeIdentity]:
        """Return servers that can hold the shards. A lasting lack of memory fails the job."""
        membership, registry = self._term.membership, self._term.registry
        shortage_time, self._shortage_time = min(self._shortage_time, membership.time), math.inf
        if not (available := membership.list_available_nodes("server")):
            raise UnavailableError("no server is available")
        end_times = self._exclusion_end_times
        preferred = {
            key: item for key, item in available.items() if end_times.get(key, 0) <= membership.time
        }
        if 2 * len(preferred) < len(available):  # The fault was not that of the excluded servers.
            end_times.clear()
        else:
            slow_ids = self._slow_pulls.excluded_ids
            fast = {key: item for key, item in preferred.items() if key not in slow_ids}
            for servers in fast, preferred:
                if servers and not find_shard_shortage(self._problem, servers.values()):
                    return servers
        if not find_shard_shortage(self._problem, available.values()):
            return available
        # The job needs the memory of the suspended servers too.
        live = membership.list_live_nodes("server")
        if not (shortage := find_shard_shortage(self._problem, live.values())):
            return live
        self._shortage_time = shortage_time
        if membership.time > shortage_time + registry.get_memory_timeout("server", len(live)):
            raise NotCertifiedError(shortage)
        raise MemoryFullError(shortage)

    def _place_shards(self) -> None:
        available = self._select_servers()
        used_bytes = self._term.job_slots.sum_server_bytes(self._slot)
        for sizes in used_bytes, {}:  # If other jobs leave no room, the servers decide.
            capacities = {
                key: compute_shard_capacity(self._problem, server, sizes.get(key, 0.0))
                for key, server in available.items()
            }
            if sum(capacities.values()) >= self._shard_count:
                break
        previous = self._servers
        current: Sequence[str | None] = [server.node_id for server in previous]
        if not previous and self._problem.is_warm:
            current = self._term.shard_placements.get(self._model, ())
        # The shards of a large job keep their servers from job to job, whatever else is running.
        order = used_bytes if self._shard_count < len(available) else None
        if len(current) != self._shard_count:
            current = [None] * self._shard_count
        server_ids = place_shards(current, available, capacities, order)
        self._term.shard_placements[self._model] = server_ids
        size = estimate_shard_bytes(self._problem)
        self._slot.server_bytes = {key: size * count for key, count in Counter(server_ids).items()}
        self._servers = [available[server_id] for server_id in server_ids]
        self._addresses = ShardServers.create([server.address for server in self._servers])
        self._required_ids = set(server_ids).intersection(self._term.membership.cut_off_ids)
        self._moved_indices.update(
            index for index, server in enumerate(previous) if server is not self._servers[index]
        )

    def _suspend_slow_servers(self) -> None:
        """Suspend each server whose shard was slow in the last two rounds."""
        if not self._call_seconds.any():
            return
        # A server that has taken over a shard is slower for that reason alone. Suspending it would
        # pass two shards on, and so forth.
        shard_counts = Counter(server.node_id for server in self._servers)
        seconds = self._call_seconds / [shard_counts[server.node_id] for server in self._servers]
        self._call_seconds[:] = 0
        limit = max(
            SLOW_SERVER_RATIO * statistics.median_low(seconds),
            self._timing.get_deadline_seconds() / SLOW_SERVER_RATIO,
        )
        previous = self._slow_servers
        self._slow_servers = [self._servers[index] for index in np.flatnonzero(seconds > limit)]
        for server in self._slow_servers:
            if server in previous:
                self.suspend_server(server.address, f"its shard took more than {limit:.2f} s")
