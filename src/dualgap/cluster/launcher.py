"""The parent process of a local cluster's nodes: `python -m dualgap.cluster.launcher DIRECTORY`.

It imports and compiles once and then forks, so that nodes share its memory. It is a new process
because the caller may have threads, which make a fork unsafe.

Standard input and output are a socket, on which one line lists the ids of the nodes to start. The
launcher and each node close it when they are ready, and write a line to it if they fail. The
launcher then reaps the nodes and keeps their ports reserved, and exits after the last one.
"""

import asyncio
import contextlib
import faulthandler
import gc
import itertools
import math
import os
import sys
import threading
import traceback
from pathlib import Path
from typing import NoReturn

from dualgap.cluster.child_processes import close_inherited_descriptors
from dualgap.cluster.guarded_directory import delete_directory
from dualgap.cluster.layout import (
    LOG_DIRECTORY,
    Layout,
    NodeEntry,
    lock_layout,
    read_layout,
    write_layout,
)
from dualgap.cluster.logs import configure_logging
from dualgap.cluster.node_process import load_role, run_node
from dualgap.cluster.ports import PortReservations
from dualgap.cluster.process_setup import (
    discard_stream,
    exclude_unused_modules,
    raise_open_file_limit,
)
from dualgap.cluster.processes import (
    identify_process,
    is_process_running,
    kill_on_parent_exit,
    kill_process_groups,
)
from dualgap.cluster.settings import NodeSettings, format_sqlite_endpoint
from dualgap.consensus.lease import LEASE_KEY
from dualgap.consensus.metadata_factory import open_metadata_store
from dualgap.errors import ConflictError, DualgapError
from dualgap.node.leader_link import get_registration_key
from dualgap.runtime.parallel import count_cores

OWNER_POLL_SECONDS = 0.2


def _report_ready() -> None:
    discard_stream(sys.stdin)
    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())


def _exit_with_failure(name: str, error: BaseException) -> NoReturn:
    try:
        with contextlib.suppress(OSError):  # The disk of the log may be full.
            traceback.print_exc()
        cause = str(error) if isinstance(error, DualgapError) else repr(error)
        print(f"{name} failed: {cause}", flush=True)
    finally:
        os._exit(1)


def _assign_ports(
    layout: Layout, nodes: list[NodeEntry], reservations: PortReservations
) -> list[str]:
    """Return the metadata keys that may hold a port which another program has taken."""
    if layout.first_port is not None:
        assigned_ports = {port for node in layout.nodes for port in node.ports}
        ports = (port for port in itertools.count(layout.first_port) if port not in assigned_ports)
        for node in sorted(nodes, key=lambda node: node.role != "coordinator"):
            node.ports = node.ports or list(itertools.islice(ports, node.port_count))
    unassigned_nodes = [
        node
        for node in nodes
        if not (node.ports and all(map(reservations.reserve_previous_port, node.ports)))
    ]
    stale_keys = []
    for node in unassigned_nodes:
        if node.ports:
            # The other members have stored the ports of an etcd member.
            if node.role == "metadata" or layout.first_port is not None:
                raise ConflictError(f"{node.node_id} needs ports {node.ports}, and one is in use")
            stale_keys.append(get_registration_key(node.role, node.node_id))
            if node.role == "coordinator":
                stale_keys.append(LEASE_KEY)
        node.ports = []
    for node in nodes:
        while len(node.ports) < node.port_count:
            node.ports = [*node.ports, reservations.reserve_unused_port()]
    return stale_keys


async def _delete_sqlite_keys(directory: Path, keys: list[str]) -> None:
    metadata = open_metadata_store([format_sqlite_endpoint(directory)], None)
    try:
        for key in keys:
            await metadata.delete_value(key)
    finally:
        await metadata.close()


def _create_settings(directory: Path, layout: Layout, nodes: list[NodeEntry]) -> list[NodeSettings]:
    members = layout.list_nodes("metadata")
    endpoints = tuple(map(layout.format_url, members)) or (format_sqlite_endpoint(directory),)
    core_counts = {
        role: math.ceil(count_cores() / len(layout.list_nodes(role)))
        for role in {node.role for node in nodes}
    }
    thread_counts = {role: layout.get_thread_count(role) for role in core_counts}
    return [
        NodeSettings(
            role=node.role,
            data_directory=directory / node.node_id,
            listen=node.address,
            advertise=node.address,
            metadata_endpoints=endpoints,
            core_count=core_counts[node.role],
            node_id=node.node_id,
            tls_directory=layout.get_tls_directory(node.role),
            has_plaintext_metadata=layout.has_plaintext_metadata,
            import_directory=layout.import_directory,
            peer_ports=tuple(member.ports[1] for member in members),
            ready_port=node.ports[-1],
            caches_blocks=not layout.is_temporary,
            thread_count=thread_counts[node.role],
        )
        for node in nodes
    ]


def _fork_node(settings: NodeSettings, directory: Path, is_detached: bool) -> int:
    """Start a node in its own process group, which an etcd child shares, and return its pid."""
    launcher_pid = os.getpid()
    if pid := os.fork():
        os.setpgid(pid, pid)  # Both processes set the group, because either may run first.
        return pid
    try:
        os.setpgid(0, 0)
        if not is_detached:
            kill_on_parent_exit(launcher_pid)
        close_inherited_descriptors()
        run_node(settings, directory / LOG_DIRECTORY / f"{settings.node_id}.log", _report_ready)
    except BaseException as error:
        _exit_with_failure(f"node {settings.node_id}", error)
    os._exit(0)


def _reap_nodes() -> None:
    with contextlib.suppress(ChildProcessError):
        while True:
            os.wait()


def run_launcher(directory: Path, node_ids: set[str]) -> None:
    """Start those of node_ids that are not running, and return when they have exited."""
    faulthandler.enable()
    configure_logging("launcher")
    exclude_unused_modules()
    raise_open_file_limit()
    for node in read_layout(directory).nodes:
        if node.node_id in node_ids:
            load_role(node.role == "metadata")
    reservations = PortReservations()
    with lock_layout(directory):
        layout = read_layout(directory)
        nodes = [
            node
            for node in layout.nodes
            if node.node_id in node_ids and not is_process_running(node.process)
        ]
        stale_keys = _assign_ports(layout, nodes, reservations)
        if stale_keys and layout.metadata == "sqlite":
            # A node would otherwise wait for the program at its old port to answer, or time out.
            asyncio.run(_delete_sqlite_keys(directory, stale_keys))
        all_settings = _create_settings(directory, layout, nodes)
        gc.freeze()
        pids = []
        try:
            # Every page that this loop writes is copied again after each fork, so it does no more.
            for settings in all_settings:
                pids.append(_fork_node(settings, directory, is_detached=layout.owner is None))
        finally:
            for node, pid in zip(nodes, pids, strict=False):
                node.process = identify_process(pid)
            try:
                write_layout(directory, layout)
            except BaseException:  # No command could stop a node that the layout does not list.
                kill_process_groups(node.process for node in nodes)
                raise
    _report_ready()
    _supervise_nodes(directory, layout, nodes)


def _supervise_nodes(directory: Path, layout: Layout, nodes: list[NodeEntry]) -> None:
    reaper = threading.Thread(target=_reap_nodes)
    reaper.start()
    while reaper.is_alive():
        reaper.join(OWNER_POLL_SECONDS if layout.owner else None)
        if layout.owner and not is_process_running(layout.owner):
            kill_process_groups(node.process for node in nodes)
            if layout.is_temporary:
                delete_directory(directory)


if __name__ == "__main__":
    try:
        run_launcher(Path(sys.argv[1]), set(sys.stdin.readline().split()))
    except Exception as launch_error:
        _exit_with_failure("the launcher", launch_error)
    os._exit(0)  # Finalizing the interpreter would only keep the ports reserved for longer.
