"""Connects a coordinator, server or worker to real sockets, disks and a metadata store."""

import asyncio
import secrets
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack
from functools import partial

import msgspec
from aiohttp import web

from dualgap.cluster.fork_server import fork_server
from dualgap.cluster.heap_monitor import run_heap_monitor
from dualgap.cluster.memory_limit import PROCESS_BYTES, get_memory_limit
from dualgap.cluster.peer_connections import connect_to_peers
from dualgap.cluster.process_setup import lower_thread_priority, run_rare_collections
from dualgap.cluster.processes import read_runnable_time
from dualgap.cluster.settings import NodeSettings
from dualgap.consensus.metadata_factory import open_metadata_store
from dualgap.consensus.renewal_thread import run_renewal_thread
from dualgap.coordinator.node import Coordinator
from dualgap.coordinator.web import http as coordinator_http
from dualgap.node.context import NodeContext
from dualgap.node.readiness import CheckReadiness
from dualgap.runtime.tasks import TaskSet
from dualgap.scheduling.admission import MAX_JOBS_PER_WORKER
from dualgap.server import http as server_http
from dualgap.server.node import Server
from dualgap.storage.cache_files import CacheDisk
from dualgap.storage.disk import FileDisk
from dualgap.storage.reserving_disk import ReservingDisk
from dualgap.transport.calls import Access, Router
from dualgap.transport.http import (
    add_cluster_check,
    add_ready_route,
    create_application,
    run_application,
)
from dualgap.transport.listener import bind_socket, open_listener
from dualgap.transport.tcp import TcpNetwork
from dualgap.transport.tls import load_tls
from dualgap.worker.free_memory import trim_heap
from dualgap.worker.node import Worker

# Threads beyond one per core, so that a long computation does not block every short one.
SPARE_THREAD_COUNTS = {"coordinator": 2, "server": 0, "worker": 2 + MAX_JOBS_PER_WORKER}


async def serve_role(
    settings: NodeSettings, node_id: str, report_ready: Callable[[], None]
) -> None:
    """Run the node until it is cancelled. report_ready is called once it accepts connections.

    A worker then hands over its blocks, unless it is cancelled again.
    """
    core_count = max(settings.core_count, settings.thread_count)
    thread_count = max(2, core_count + SPARE_THREAD_COUNTS[settings.role])
    initializer = lower_thread_priority if settings.role == "worker" else None
    executor = ThreadPoolExecutor(thread_count, initializer=initializer)
    asyncio.get_running_loop().set_default_executor(executor)
    tls = load_tls(settings.tls_directory) if settings.tls_directory else None
    async with AsyncExitStack() as stack:
        listening_socket = stack.enter_context(bind_socket(settings.listen))
        metadata_tls = tls.client if tls and not settings.has_plaintext_metadata else None
        open_store = partial(open_metadata_store, settings.metadata_endpoints, metadata_tls)
        metadata = open_store()
        stack.push_async_callback(metadata.close)
        network, router = TcpNetwork(tls), Router()
        stack.push_async_callback(network.close)
        network.add_local_router(settings.advertise, router)
        context = NodeContext(
            node_id=node_id,
            address=settings.advertise,
            zone=settings.zone,
            incarnation=secrets.token_hex(8),
            network=network,
            router=router,
            metadata=metadata,
            fork_parser=fork_server.fork_parser,
            scheme="https" if tls else "http",
            import_directory=settings.import_directory,
            memory_byte_count=_get_memory_byte_count(settings),
            thread_count=settings.thread_count,
            get_runnable_time=read_runnable_time,
        )
        node, application = _create_node(settings, context)
        get_reserved_bytes = node.get_reserved_bytes if isinstance(node, Worker) else lambda: 0
        stack.enter_context(run_heap_monitor(get_memory_limit(settings), get_reserved_bytes))
        if isinstance(node, Coordinator):
            stack.enter_context(
                run_renewal_thread(node.get_lease(), open_store, read_runnable_time)
            )
        check = (CheckReadiness.__name__, msgspec.msgpack.encode(CheckReadiness()), Access.READER)
        add_ready_route(application, lambda: router.dispatch_request(*check))
        create_http_protocol = await stack.enter_async_context(run_application(application))
        async with open_listener(
            listening_socket, network, router, create_http_protocol, settings.is_owner_only
        ):
            report_ready()
            with TaskSet() as tasks:
                if tls:
                    tasks.start_background_task(connect_to_peers(network, node))
                if isinstance(node, Coordinator):
                    # Rare large steps fragment its heap, and no round depends on reusing pages.
                    tasks.start_background_task(run_rare_collections(trim_heap))
                run_task = tasks.start_task(node.run())
                try:
                    await asyncio.shield(run_task)
                except asyncio.CancelledError:
                    if isinstance(node, Worker):
                        await node.hand_over_blocks()
                    raise
                finally:
                    run_task.cancel()
                    await asyncio.wait([run_task])


def _get_memory_byte_count(settings: NodeSettings) -> int:
    """Return the memory for the node's data."""
    byte_count = get_memory_limit(settings)
    return byte_count - min(PROCESS_BYTES, byte_count // 2) * (settings.role != "coordinator")


def _create_node(
    settings: NodeSettings, context: NodeContext
) -> tuple[Coordinator | Server | Worker, web.Application]:
    directory = settings.data_directory
    application = create_application(context.address)
    if settings.role == "worker":
        return Worker(context, CacheDisk(directory / "cache"), settings.caches_blocks), application
    if settings.role == "server":
        server = Server(context, ReservingDisk(directory / "blobs"), FileDisk(directory / "marks"))
        add_cluster_check(application, server.binding.admit_caller)
        server_http.add_routes(application, server)
        return server, application
    coordinator = Coordinator(context, FileDisk(directory / "witnesses"))
    add_cluster_check(application, coordinator.binding.admit_caller)
    coordinator_http.add_routes(application, coordinator)
    return coordinator, application
