"""The life cycle of a node process: data directory, logging, event loop and signals."""

import asyncio
import contextlib
import logging
import signal
import sys
from collections.abc import Awaitable, Callable
from functools import cache
from pathlib import Path

from dualgap.cluster.data_directory import open_data_directory
from dualgap.cluster.logs import configure_logging
from dualgap.cluster.process_setup import (
    configure_allocator,
    freeze_new_objects,
    raise_open_file_limit,
    set_thread_start_timeout,
)
from dualgap.cluster.settings import NodeSettings
from dualgap.transport.calls import prepare_decoders
from dualgap.transport.event_loop import create_event_loop

logger = logging.getLogger(__name__)

SHUTDOWN_TIMEOUT_SECONDS = 10
# A worker first hands over its blocks.
WORKER_SHUTDOWN_TIMEOUT_SECONDS = 25
THREAD_START_TIMEOUT_SECONDS = 30
MAX_REUSED_ARRAY_BYTES = 2**30
MAX_FREE_HEAP_BYTES = 2**30
# While a thread plans a job, each callback of a version read waits this long for the GIL.
COORDINATOR_SWITCH_SECONDS = 0.0001
RoleFunction = Callable[[NodeSettings, str, Callable[[], None]], Awaitable[None]]


@cache
def load_role(is_metadata: bool) -> RoleFunction:
    """Import and compile what a node needs. Starts no thread, so the caller may fork afterwards."""
    if is_metadata:
        from dualgap.cluster.etcd_supervisor import supervise_etcd

        return supervise_etcd
    with freeze_new_objects():
        from dualgap.cluster.compiler_process import load_kernels_in_parallel
        from dualgap.cluster.wiring import serve_role
        from dualgap.runtime.kernel_cache import finish_warm_up

        load_kernels_in_parallel()
        finish_warm_up()
        prepare_decoders()
    return serve_role


def run_node(
    settings: NodeSettings,
    log_path: Path | None = None,
    report_ready: Callable[[], None] = lambda: None,
) -> None:
    """Run one node on the main thread until SIGTERM or SIGINT."""
    raise_open_file_limit()
    configure_allocator(MAX_REUSED_ARRAY_BYTES, MAX_FREE_HEAP_BYTES, arena_count=1)
    set_thread_start_timeout(THREAD_START_TIMEOUT_SECONDS)
    if settings.role == "coordinator":
        sys.setswitchinterval(COORDINATOR_SWITCH_SECONDS)
    with open_data_directory(settings) as node_id:
        configure_logging(node_id, log_path)
        serve_role = load_role(settings.role == "metadata")

        def log_start() -> None:
            logger.info(
                "node_started role=%s address=%s metadata_endpoints=%s",
                settings.role,
                settings.advertise,
                ",".join(settings.metadata_endpoints),
            )
            report_ready()

        with asyncio.Runner(loop_factory=create_event_loop) as runner:
            is_worker = settings.role == "worker"
            timeout = WORKER_SHUTDOWN_TIMEOUT_SECONDS if is_worker else SHUTDOWN_TIMEOUT_SECONDS
            runner.run(_await_until_signalled(serve_role(settings, node_id, log_start), timeout))
        logger.info("node_stopped")


async def _await_until_signalled(awaitable: Awaitable[None], shutdown_timeout: int) -> None:
    task = asyncio.ensure_future(awaitable)

    def stop_node() -> None:
        # SIGALRM terminates a node whose thread is still in a long computation.
        signal.alarm(shutdown_timeout)
        task.cancel()

    for signal_number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signal_number, stop_node)
    with contextlib.suppress(asyncio.CancelledError):
        await task
