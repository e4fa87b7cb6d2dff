"""Operator errors that start processes with another cluster's store or with a copied directory.

Each function applies one fault, waits for seconds, and then removes it.
"""

import asyncio
import math

from dualgap.node.cluster_binding import CLUSTER_FILE, STORE_FILE_PREFIX
from dualgap.protocol.api import DrainNode
from dualgap.runtime.retries import retry_unavailable
from tests.simulation.cluster import Machine
from tests.simulation.metadata import MetadataServer
from tests.simulation.network import MemoryNetwork

# Enough for the other cluster's GC watermark to pass the write sequences of the first imports.
FOREIGN_COMMIT_COUNT = 6


def copy_machine(cluster, machine, prefix, metadata):
    """Return a stopped machine with the node id and the durable data of machine."""
    copy = Machine(cluster, machine.role, 0, prefix, metadata)
    copy.address, copy.node_id = prefix + machine.address, machine.node_id
    copy.may_be_refused = True
    for disk, source in zip(copy.disks, machine.disks, strict=True):
        disk.restore_snapshot(source.create_snapshot())
    if cluster.scenario.has_fault("coordinator_disk"):  # Otherwise the copy is from a backup.
        copy.known_record_disk.restore_snapshot(machine.known_record_disk.create_snapshot())
    return copy


async def run_machines(machines, seconds):
    for machine in machines:
        machine.end_outage()
    await asyncio.sleep(seconds)
    for machine in machines:
        machine.begin_outage(loses_power=False)


async def run_cluster_copy(cluster, prefix, stopped_servers, seconds):
    """Run a copy of the store, a coordinator and the servers, partly at the original addresses."""
    metadata = MetadataServer(prefix.rstrip("-"))
    metadata.revisions = cluster.metadata.revisions[-1:]
    copies = []
    for machine in cluster.list_machines("coordinator")[:1] + cluster.list_machines("server"):
        copies.append(copy_machine(cluster, machine, prefix, metadata))
        if machine.role == "server" and cluster.scenario.replica_count > 1:
            for name in CLUSTER_FILE, STORE_FILE_PREFIX + cluster.metadata.store_id:
                copies[-1].disks[1].delete_file(name)  # The server would refuse to start.
        if machine in stopped_servers:
            machine.begin_outage(loses_power=False)
            copies[-1].address = machine.address
    await run_machines(copies, seconds)
    for machine in stopped_servers:
        machine.end_outage()


async def use_foreign_store(cluster, prefix, servers, seconds):
    """Start a new cluster, and restart servers with its metadata store."""
    metadata = MetadataServer(prefix.rstrip("-"))
    roles = ["coordinator"] + ["server"] * cluster.scenario.replica_count
    others = [Machine(cluster, role, index, prefix, metadata) for index, role in enumerate(roles)]
    for machine in others:
        machine.end_outage()
    network = MemoryNetwork(cluster.bus, cluster.scheduler.control_loop, f"{prefix}client")
    change = DrainNode(others[0].node_id, is_draining=False)
    for _ in range(FOREIGN_COMMIT_COUNT):
        await retry_unavailable(lambda: network.call(others[0].address, change, 1.0), math.inf)
    for store, duration in (metadata, seconds), (cluster.metadata, 0.0):
        for machine in servers:
            machine.restart_with_store(store)
        await asyncio.sleep(duration)
    for machine in others:
        machine.begin_outage(loses_power=False)
