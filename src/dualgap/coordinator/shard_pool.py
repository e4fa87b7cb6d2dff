"""Places a job's shards on servers, calls them, and moves them off failed or slow servers."""

import logging
import statistics
from collections.abc import Callable, Sequence
from typing import TypeVar

import numpy as np

from dualgap.concurrency import await_with_check, gather_results
from dualgap.coordinator.term import TICK_SECONDS, Term
from dualgap.errors import UnavailableError
from dualgap.protocol.heartbeats import NodeIdentity
from dualgap.protocol.manifest import Manifest
from dualgap.protocol.messages import Ready, ShardReference
from dualgap.protocol.pacing import Pacing
from dualgap.protocol.scheduler import place_shards
from dualgap.transport.calls import Request

logger = logging.getLogger(__name__)
Reply = TypeVar("Reply")
# A server is slow if its shard takes this many times the median, and this share of a deadline.
SLOW_SERVER_RATIO = 4
SLOW_SERVER_DEADLINES = 0.25
SUSPENSION_DEADLINES = 4


class ShardPool:
    """locations holds the server address and the base state of each shard."""

    def __init__(self, term: Term, pacing: Pacing, shard_count: int) -> None:
        self.locations: tuple[tuple[str, ShardReference], ...] = ()
        self._term = term
        self._pacing = pacing
        self._shard_count = shard_count
        self._servers: list[NodeIdentity] = []
        self._call_seconds = np.zeros(shard_count)
        self._slow_servers: list[NodeIdentity] = []

    def assign_servers(self, manifest: Manifest) -> None:
        available = self._term.membership.list_available_nodes("server")
        if not available:
            raise UnavailableError("no server is available")
        current: list[str | None] = [server.node_id for server in self._servers]
        server_ids = place_shards(current or [None] * self._shard_count, available)
        self._servers = [available[server_id] for server_id in server_ids]
        self._call_seconds[:] = 0
        self.locations = tuple(
            (server.address, ShardReference(manifest.plan, index, parts, manifest.round == 0))
            for index, (server, parts) in enumerate(
                zip(self._servers, manifest.shards, strict=True)
            )
        )

    def require_live_servers(self) -> None:
        membership = self._term.membership
        for server in self._servers:
            member = membership.members[server.node_id]
            if member.identity is not server or not membership.is_live(member):
                raise UnavailableError(f"server {server.node_id} is absent or has restarted")

    def suspend_server(self, address: str, reason: str) -> None:
        seconds = SUSPENSION_DEADLINES * self._pacing.get_deadline_seconds()
        server = next(server for server in self._servers if server.address == address)
        logger.warning("server_suspended server=%s reason=%r", server.node_id, reason)
        self._term.membership.suspend_node(server.node_id, seconds)

    def record_sent_bytes(self, sent_byte_counts: Sequence[int]) -> None:
        for server, count in zip(self._servers, sent_byte_counts, strict=True):
            self._term.membership.record_sent_bytes(server.node_id, count)

    def suspend_slow_servers(self, reports: Sequence[Ready]) -> None:
        """Suspend each server whose shard was slow in this round and in the previous one."""
        seconds = self._call_seconds + np.median([item.shard_seconds for item in reports], axis=0)
        # A server that has taken over a shard is slower for that reason alone. Suspending it would
        # pass two shards on, and so forth.
        seconds /= [self._servers.count(server) for server in self._servers]
        limit = max(
            SLOW_SERVER_RATIO * statistics.median_low(seconds),
            SLOW_SERVER_DEADLINES * self._pacing.get_deadline_seconds(),
        )
        previous = self._slow_servers
        self._slow_servers = [self._servers[index] for index in np.flatnonzero(seconds > limit)]
        for server in self._slow_servers:
            if server in previous:
                self.suspend_server(server.address, f"its shard took more than {limit:.2f} s")

    async def call_shards(
        self, create_request: Callable[[ShardReference], Request[Reply]]
    ) -> list[Reply]:
        """Call every shard. Raises UnavailableError as soon as a server fails or is absent."""
        context = self._term.context
        timeout = 2 * self._pacing.get_transfer_timeout()

        async def call_shard(address: str, shard: ShardReference) -> Reply:
            start_time = context.get_monotonic_time()
            try:
                reply = await context.network.call(address, create_request(shard), timeout)
            except UnavailableError as error:
                self.suspend_server(address, str(error))
                raise
            self._call_seconds[shard.shard_index] += context.get_monotonic_time() - start_time
            return reply

        calls = gather_results(call_shard(*location) for location in self.locations)
        return await await_with_check(calls, self.require_live_servers, TICK_SECONDS)
