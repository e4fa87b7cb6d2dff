"""Makes an etcd leader that commits nothing step down.

Raft's heartbeats are small and have their own connection. They prevent an election while log
entries do not arrive, as on a link that drops large packets. etcd's own transfer of leadership
needs those entries too, so the leader is paused until the others have held an election.
"""

import asyncio
import contextlib
import logging
import signal
from collections.abc import Callable

from dualgap.consensus.etcd_gateway import EtcdGateway, Message
from dualgap.consensus.etcd_store import create_read_transaction
from dualgap.errors import UnavailableError
from dualgap.runtime.concurrency import get_loop_time

logger = logging.getLogger(__name__)
CHECK_INTERVAL = 0.5
STATUS_TIMEOUT = 0.5
# etcd's election timeout, which also limits how long a leader may send no heartbeats.
MIN_STALL_SECONDS = 1.0
# The stall limit doubles with each pause, so slow members keep a leader. This resets it.
BACKOFF_SECONDS = 60.0
MAX_STALL_SECONDS = 16.0
# Followers start an election within 2 s.
PAUSE_SECONDS = 2.5


async def monitor_leadership(
    gateway: EtcdGateway, endpoint: str, send_signal: Callable[[int], None]
) -> None:
    """Pause this member if it leads, and its commit index does not move during a transaction."""

    async def read_progress() -> Message | None:
        """Return None unless this member is the leader."""
        status = await gateway.call_member(endpoint, "maintenance/status", {}, STATUS_TIMEOUT)
        is_leader = status.get("leader") == status["header"]["member_id"]
        return {key: status.get(key) for key in ("raftTerm", "raftIndex")} if is_leader else None

    async def is_stalled(timeout: float) -> bool:
        if (progress := await read_progress()) is None:
            return False
        end_time, body = get_loop_time() + timeout, create_read_transaction("health")
        with contextlib.suppress(UnavailableError):
            await gateway.call_member(endpoint, "kv/txn", body, timeout)
            return False
        await asyncio.sleep(end_time - get_loop_time())
        return await read_progress() == progress

    stall_seconds, reset_time = MIN_STALL_SECONDS, 0.0
    while True:
        await asyncio.sleep(CHECK_INTERVAL)
        if get_loop_time() > reset_time:
            stall_seconds = MIN_STALL_SECONDS
        with contextlib.suppress(UnavailableError):
            if await is_stalled(stall_seconds):
                logger.warning("etcd_leader_paused stall_seconds=%g", stall_seconds)
                send_signal(signal.SIGSTOP)
                try:
                    await asyncio.sleep(PAUSE_SECONDS)
                finally:
                    send_signal(signal.SIGCONT)
                stall_seconds = min(MAX_STALL_SECONDS, 2 * stall_seconds)
                reset_time = get_loop_time() + BACKOFF_SECONDS
