"""Ends the term of a leader that is drained, or that reaches fewer nodes than a successor would."""

import asyncio
import contextlib
import random
from collections import Counter
from collections.abc import Sequence

from dualgap.consensus.lease import LEASE_KEY
from dualgap.coordinator.state.term import Term
from dualgap.errors import UnavailableError
from dualgap.membership.heartbeats import CountReachableNodes, NodeIdentity
from dualgap.node.context import NodeContext
from dualgap.node.leader_link import list_registered_nodes
from dualgap.node.reachability import count_reachable_nodes
from dualgap.protocol.api import Role
from dualgap.runtime.concurrency import gather_results

CHECK_INTERVAL = 1.0
PROBE_TIMEOUT = 0.5
MAX_PROBED_NODE_COUNT = 16
MAX_PROBE_FAILURE_COUNT = 3
# A leader does not step down earlier than this, which gives all nodes time to find it.
MIN_TERM_SECONDS = 5.0
# Replaces MIN_TERM_SECONDS if the last step-down did not help, and no better successor is known.
# Garbage collection needs a term of this length.
REPEATED_TERM_SECONDS = 60.0


class StepDownMonitor:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        # Whether this coordinator has stepped down since it last reached most nodes as the leader.
        self._has_stepped_down = False
        self._probe_failure_counts = Counter[Role]()
        self._random = random.Random(context.node_id)
        context.router.add_handler(CountReachableNodes, self._handle_count_request)

    async def monitor_term(self, term: Term) -> None:
        """Raise UnavailableError when the leader must step down."""
        self._probe_failure_counts.clear()
        reason = None
        while reason is None:
            previous_heads = _list_job_heads(term)
            await asyncio.sleep(CHECK_INTERVAL)
            if term.membership.time >= MIN_TERM_SECONDS:
                with contextlib.suppress(UnavailableError):
                    reason = await self._find_reason(term, _list_job_heads(term) != previous_heads)
        self._has_stepped_down = True
        raise UnavailableError(f"stepping down because {reason}")

    async def _find_reason(self, term: Term, has_progress: bool) -> str | None:
        is_drained = self._context.node_id in term.membership.drained_nodes
        if is_drained and await self._has_eligible_successor(term):
            return "this coordinator is drained"
        roles: list[Role] = ["server", "worker"] if _list_job_heads(term) else ["server"]
        is_healthy = True
        for role in roles:
            nodes = self._sample_nodes(term, role)
            if (count := await self._measure_outage(term, role, nodes, has_progress)) is not None:
                is_healthy = False
                if await self._has_better_successor(term, nodes, count):
                    return f"too many {role}s are unreachable"
        self._has_stepped_down &= not is_healthy
        return None

    def _sample_nodes(self, term: Term, role: Role) -> list[NodeIdentity]:
        nodes = [node for node in term.registry.list_undrained_nodes(role) if node.address]
        return self._random.sample(nodes, min(len(nodes), MAX_PROBED_NODE_COUNT))

    async def _measure_outage(
        self, term: Term, role: Role, nodes: list[NodeIdentity], has_progress: bool
    ) -> int | None:
        """Count the reachable ones in nodes if too few of role are reachable in both directions."""
        membership = term.membership
        live_ids = set(filter(membership.has_recent_heartbeat, membership.members))
        live = [node for node in nodes if node.node_id in live_ids]
        count = len(live) if has_progress else await self._count_reachable_nodes(live)
        failure_counts = self._probe_failure_counts
        has_failed = count < len(live) and 2 * count <= len(nodes)
        failure_counts[role] = failure_counts[role] + 1 if has_failed else 0
        if failure_counts[role] >= MAX_PROBE_FAILURE_COUNT:
            return count
        role_ids = (member.identity.node_id for member in membership.list_members(role))
        if live_ids.isdisjoint(role_ids) or membership.is_majority_unreachable(role):
            return len(live)
        return None

    async def _has_eligible_successor(self, term: Term) -> bool:
        """Whether a successor reaches most servers, or as many as this coordinator."""
        servers = self._sample_nodes(term, "server") or [
            member.identity for member in term.membership.list_members("server")
        ]
        count = max(filter(None, await self._query_successors(term, servers)), default=0)
        return count > 0 and (
            2 * count > len(servers) or count >= await self._count_reachable_nodes(servers)
        )

    async def _has_better_successor(
        self, term: Term, nodes: list[NodeIdentity], reachable_count: int
    ) -> bool:
        """A successor may be better if it does not answer, or if there are no nodes to probe."""
        may_speculate = not self._has_stepped_down or term.membership.time > REPEATED_TERM_SECONDS
        return any(
            may_speculate if count is None or not nodes else count > reachable_count
            for count in await self._query_successors(term, nodes)
        )

    async def _query_successors(self, term: Term, nodes: list[NodeIdentity]) -> list[int | None]:
        async def query_successor(successor: NodeIdentity) -> int | None:
            with contextlib.suppress(UnavailableError):
                request, network = CountReachableNodes(tuple(nodes)), self._context.network
                return await network.call(successor.address, request, 2 * PROBE_TIMEOUT)
            return None

        return await gather_results(map(query_successor, await self._list_successors(term)))

    async def _handle_count_request(self, request: CountReachableNodes) -> int:
        count, can_read_lease = await gather_results(
            [self._count_reachable_nodes(request.nodes, request.timeout), self._can_read_lease()]
        )
        return count if can_read_lease else 0

    async def _can_read_lease(self) -> bool:
        with contextlib.suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(PROBE_TIMEOUT):
                await self._context.metadata.read_value(LEASE_KEY)
            return True
        return False

    async def _list_successors(self, term: Term) -> list[NodeIdentity]:
        excluded_ids = (self._context.node_id, *term.membership.drained_nodes)
        coordinators = await list_registered_nodes(self._context.metadata, "coordinator")
        return [node for node in coordinators if node.node_id not in excluded_ids]

    async def _count_reachable_nodes(
        self, nodes: Sequence[NodeIdentity], timeout: float = PROBE_TIMEOUT
    ) -> int:
        return await count_reachable_nodes(self._context.network, nodes, timeout)


def _list_job_heads(term: Term) -> list[str]:
    return [job.head for job in term.writer.root.jobs if job.is_active]
