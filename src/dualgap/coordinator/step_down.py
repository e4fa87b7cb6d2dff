"""Ends the term of a leader that is drained, or that can use fewer nodes than a successor could."""

import asyncio
import contextlib
import random

from msgspec.structs import replace

from dualgap.consensus.lease import LEASE_KEY
from dualgap.coordinator.state.term import TICK_SECONDS, Term
from dualgap.errors import UnavailableError
from dualgap.membership.heartbeats import ListReachableNodes, NodeIdentity
from dualgap.node.context import NodeContext
from dualgap.node.leader_link import list_registered_nodes
from dualgap.node.reachability import list_reachable_nodes
from dualgap.protocol.api import Role
from dualgap.runtime.concurrency import gather_results, get_loop_time
from dualgap.runtime.tasks import TaskSet
from dualgap.transport.calls import Request

CHECK_INTERVAL = 0.5
MIN_PROBE_TIMEOUT = 0.5
# A worker's probe may take this many timeouts, because it includes the worker's own probes.
WORKER_TIMEOUT_FACTOR = 1.5
MAX_PROBED_NODE_COUNT = 16
# A leader whose membership clock ran for less of a check is overloaded, and ignores its timeouts.
MIN_CLOCK_FRACTION = 0.8
# A leader does not step down earlier than this, which gives all nodes time to find it.
MIN_TERM_SECONDS = 5.0
# Replaces MIN_TERM_SECONDS if the last step-down did not help, and no better successor is known.
# Garbage collection needs a term of this length.
REPEATED_TERM_SECONDS = 60.0


class ProbeNodes(Request[dict[str, bool]], frozen=True):
    """Return, for each of nodes that answers a coordinator, whether it is *usable*.

    A worker is usable if it reaches min_server_count of servers, and a server always. A coordinator
    that cannot read the lease returns no node.
    """

    nodes: tuple[NodeIdentity, ...]
    servers: tuple[NodeIdentity, ...]
    min_server_count: int
    timeout: float


class StepDownError(UnavailableError):
    def __init__(self, reason: str, successor_address: str | None) -> None:
        super().__init__(f"stepping down because {reason}")
        self.successor_address = successor_address


class StepDownMonitor:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        # Whether this coordinator has stepped down since it last reached most nodes as the leader.
        self._has_stepped_down = False
        self._random = random.Random(context.node_id)
        context.router.add_handler(ProbeNodes, self._handle_probe)

    async def monitor_term(self, term: Term) -> None:
        """Raise StepDownError when the leader must step down."""
        while True:
            heads = _list_job_heads(term)
            await asyncio.sleep(CHECK_INTERVAL)
            if term.membership.time < MIN_TERM_SECONDS:
                continue
            roles: list[Role] = ["server", "worker"] if _must_check_workers(term) else ["server"]
            try:
                if self._context.node_id in term.membership.drained_nodes:
                    await self._check_drain(term)
                if all(await gather_results(self._check_role(term, role, heads) for role in roles)):
                    self._has_stepped_down = False
            except StepDownError:
                self._has_stepped_down = True
                raise
            except UnavailableError:
                continue

    async def _check_drain(self, term: Term) -> None:
        """Step down for a successor that reaches most servers, or as many as this coordinator."""
        probe = self._create_probe(term, "server")
        replies = await self._query_successors(term, probe)
        counts = {address: len(reply) for address, reply in replies.items() if reply}
        if address := max(counts, key=counts.__getitem__, default=None):
            has_majority = 2 * counts[address] > len(probe.nodes)
            if has_majority or counts[address] >= len(await self._probe_nodes(probe)):
                raise StepDownError("this coordinator is drained", address)

    async def _check_role(self, term: Term, role: Role, heads: list[str]) -> bool:
        """Return whether this leader can use enough nodes of role. Step down if that helps."""
        probe = self._create_probe(term, role)
        if await self._measure_outage(term, role, probe, heads) is None:
            return True
        # Simultaneous probes meet the same load.
        with TaskSet() as tasks:
            query = tasks.start_task(self._query_successors(term, probe))
            own, replies = await self._measure_outage(term, role, probe, heads), await query
        if own is None:
            return True
        # A node that answers this leader and is not usable would not serve a successor either.
        counts = {
            address: sum(is_usable and own.get(key, True) for key, is_usable in reply.items())
            for address, reply in replies.items()
            if reply is not None
        }
        reason = f"too many {role}s are unreachable"
        address = max(counts, key=counts.__getitem__, default=None)
        if address and counts[address] > sum(own.values()):
            raise StepDownError(reason, address)
        # A successor may be better if it does not answer, or if there are no nodes to probe.
        is_unknown = len(counts) < len(replies) and len(own) < len(probe.nodes)
        may_speculate = not self._has_stepped_down or term.membership.time > REPEATED_TERM_SECONDS
        may_speculate &= role == "server" or bool(heads)  # An idle cluster may have no workers.
        if may_speculate and (is_unknown or (replies and not probe.nodes)):
            raise StepDownError(reason, None)
        return False

    def _create_probe(self, term: Term, role: Role) -> ProbeNodes:
        membership = term.membership
        servers = self._sample_nodes(term, "server") or tuple(
            member.identity for member in membership.list_members("server")
        )
        return ProbeNodes(
            servers if role == "server" else self._sample_nodes(term, role),
            servers,
            min(len(servers), term.blobs.server_set.majority_count),
            max(MIN_PROBE_TIMEOUT, membership.min_absence_seconds),
        )

    def _sample_nodes(self, term: Term, role: Role) -> tuple[NodeIdentity, ...]:
        nodes = [node for node in term.registry.list_undrained_nodes(role) if node.address]
        return tuple(self._random.sample(nodes, min(len(nodes), MAX_PROBED_NODE_COUNT)))

    async def _measure_outage(
        self, term: Term, role: Role, probe: ProbeNodes, heads: list[str]
    ) -> dict[str, bool] | None:
        """Return the result of probe if too few nodes of role send heartbeats and are usable.

        A commit since the jobs had heads replaces the probe.
        """
        membership, start_time = term.membership, get_loop_time()
        start_clock_time = membership.time
        live_ids = set(filter(membership.has_recent_heartbeat, membership.members))
        live = tuple(node for node in probe.nodes if node.node_id in live_ids)
        results = dict.fromkeys((node.node_id for node in live), True)
        if _list_job_heads(term) == heads:
            probed = await self._probe_nodes(replace(probe, nodes=live))
            seconds = get_loop_time() - start_time - TICK_SECONDS
            is_timely = membership.time - start_clock_time >= MIN_CLOCK_FRACTION * seconds
            if is_timely and _list_job_heads(term) == heads:
                results = probed
        usable_count = sum(results.values())
        role_ids = (member.identity.node_id for member in membership.list_members(role))
        has_outage = (
            (usable_count < len(live) and 2 * usable_count <= len(probe.nodes))
            or live_ids.isdisjoint(role_ids)
            or membership.is_majority_unreachable(role)
        )
        return results if has_outage else None

    async def _query_successors(
        self, term: Term, probe: ProbeNodes
    ) -> dict[str, dict[str, bool] | None]:
        """Return each undrained coordinator's reply, or None if it gives none, by address."""

        async def query_successor(address: str) -> tuple[str, dict[str, bool] | None]:
            timeout = (WORKER_TIMEOUT_FACTOR + 1) * probe.timeout
            with contextlib.suppress(UnavailableError):
                return address, await self._context.network.call(address, probe, timeout)
            return address, None

        excluded_ids = (self._context.node_id, *term.membership.drained_nodes)
        coordinators = await list_registered_nodes(self._context.metadata, "coordinator")
        addresses = [node.address for node in coordinators if node.node_id not in excluded_ids]
        # The registration of an earlier node id can have this coordinator's address.
        addresses = [address for address in addresses if address != self._context.address]
        return dict(await gather_results(map(query_successor, addresses)))

    async def _handle_probe(self, probe: ProbeNodes) -> dict[str, bool]:
        with TaskSet() as tasks:
            results = tasks.start_task(self._probe_nodes(probe))
            with contextlib.suppress(UnavailableError, TimeoutError):
                async with asyncio.timeout(probe.timeout):
                    await self._context.metadata.read_value(LEASE_KEY)
                return await results
        return {}

    async def _probe_nodes(self, probe: ProbeNodes) -> dict[str, bool]:
        network, results = self._context.network, dict[str, bool]()

        async def probe_node(node: NodeIdentity) -> None:
            if node.role != "worker":
                node_ids = await list_reachable_nodes(network, [node], probe.timeout)
                return results.update(dict.fromkeys(node_ids, True))
            with contextlib.suppress(UnavailableError):
                request = ListReachableNodes(probe.servers, probe.timeout)
                timeout = WORKER_TIMEOUT_FACTOR * probe.timeout
                node_ids = await network.call(node.address, request, timeout)
                results[node.node_id] = len(node_ids) >= probe.min_server_count

        await gather_results(map(probe_node, probe.nodes))
        return results


def _must_check_workers(term: Term) -> bool:
    """Selections, evaluations and imports need them without a job. An idle leader probes them only
    after a sign of a fault."""
    membership, min_time = term.membership, get_loop_time() - MIN_TERM_SECONDS
    node_ids = [node.node_id for node in term.registry.list_undrained_nodes("worker")]
    return (
        bool(_list_job_heads(term))
        or membership.is_majority_unreachable("worker")
        or (bool(node_ids) and not any(map(membership.has_recent_heartbeat, node_ids)))
        or any(time > min_time for time in term.scan_failure_times.values())
    )


def _list_job_heads(term: Term) -> list[str]:
    return [job.head for job in term.writer.root.jobs if job.is_active]
