"""Runs the production Coordinator, Server and Worker classes on simulated machines."""

import asyncio
import random

from dualgap.coordinator.node import Coordinator
from dualgap.errors import ConflictError
from dualgap.node.context import NodeContext
from dualgap.server.node import Server
from dualgap.transport.calls import Request, Router
from dualgap.worker.node import Worker
from tests.simulation.disk import MemoryDisk
from tests.simulation.loop import Scheduler
from tests.simulation.metadata import MetadataClient, MetadataServer
from tests.simulation.network import MemoryNetwork, MessageBus
from tests.simulation.violations import Violation

NODE_CLASSES = {"coordinator": Coordinator, "server": Server, "worker": Worker}
DISK_COUNTS = {"coordinator": 0, "server": 2, "worker": 1}
# After this time the kernel has stored what a killed process wrote without fsync.
WRITEBACK_SECONDS = 30.0
RESTART_SECONDS = 1.0


class DownloadModel(Request[bytes], frozen=True):
    """Replaces a server's HTTP route for model files."""

    model: str
    selector: str


class Machine:
    """A replacement gets a new node_id. disks[0] holds a server's blobs or a worker's cache.

    prefix distinguishes the machines of a fault from the cluster's own. A process may exit with a
    refusal, and is then restarted, only if may_be_refused or if metadata is another cluster's.
    """

    def __init__(self, cluster, role, index, prefix="", metadata=None):
        self.role = role
        self.address = self.node_id = f"{prefix}{role}-{index}"
        self.metadata = metadata or cluster.metadata
        self.may_be_refused = False
        self.disks = [MemoryDisk() for _ in range(DISK_COUNTS[role])]
        self.known_record_disk = MemoryDisk()  # Of a coordinator. Backups omit it.
        self.loop = None
        self.node = None
        self._cluster = cluster
        self._prefix = prefix
        self._zone = f"zone-{index % cluster.scenario.zone_count}"
        self._start_count = 0
        self._outage_count = 1

    def begin_outage(self, loses_power):
        """Kill the process. After a power loss, peers get no answer until the restart."""
        self._outage_count += 1
        self.loop.is_stopped, self.node = True, None
        disks = *self.disks, self.known_record_disk
        if loses_power:
            for disk in disks:
                disk.lose_power(self._cluster.random)
        else:
            self._cluster.bus.close_endpoint(self.address)
            for disk in disks:
                self._cluster.scheduler.control_loop.call_later(
                    WRITEBACK_SECONDS, disk.flush_page_cache
                )

    def end_outage(self):
        """Start a new process, unless an overlapping outage continues."""
        self._outage_count -= 1
        if self._outage_count:
            return
        cluster = self._cluster
        cluster.bus.close_endpoint(self.address)
        self._start_count += 1
        clock_rate = cluster.scenario.max_clock_rate ** cluster.random.uniform(-1, 1)
        clock_offset = cluster.random.uniform(0, 1000)
        self.loop = cluster.scheduler.create_loop(self.node_id, clock_offset, clock_rate)
        self.loop.start_task(self._run_node(self.loop)).add_done_callback(self._report_exit)

    async def hand_over_blocks(self):
        """Return when a worker would exit after SIGTERM."""
        if self.node is not None:
            loop, task = self.loop, self.loop.start_task(self.node.hand_over_blocks())
            while not (task.done() or loop.is_stopped):
                await asyncio.sleep(0.01)

    def restart_with_store(self, metadata):
        self.begin_outage(loses_power=False)
        self.metadata = metadata
        self.end_outage()

    async def _run_node(self, loop):
        cluster, router = self._cluster, Router()
        network = MemoryNetwork(cluster.bus, loop, self.address, router)
        replica_count = cluster.scenario.replica_count
        context = NodeContext(
            node_id=self.node_id,
            address=self.address,
            zone=self._zone,
            incarnation=f"{self._prefix}{self._start_count}",
            network=network,
            router=router,
            metadata=MetadataClient(self.metadata, cluster.bus, network, replica_count),
            get_wall_time=loop.time,
            get_monotonic_time=loop.get_monotonic_time,
        )
        disks = [self.known_record_disk] if self.role == "coordinator" else self.disks
        self.node = node = NODE_CLASSES[self.role](context, *disks)

        async def download_model(request):
            async with node.model_files.open_file(request.model, request.selector, "npz") as file:
                return b"".join(file.chunks)

        if self.role == "server":
            router.add_handler(DownloadModel, download_model)
        await node.run()

    def _report_exit(self, task):
        error = None if task.cancelled() else task.exception()
        is_misconfigured = self.may_be_refused or self.metadata is not self._cluster.metadata
        if not (is_misconfigured and isinstance(error, ConflictError)):
            raise Violation("exception", f"{self.node_id} exited with {error!r}") from error
        self.begin_outage(loses_power=False)
        self._cluster.scheduler.control_loop.call_later(RESTART_SECONDS, self.end_outage)


class Cluster:
    def __init__(self, scenario):
        self.scenario = scenario
        self.random = random.Random(f"events/{scenario.seed}")
        self.scheduler = Scheduler(self.random, scenario.blocking_seconds)
        self.bus = MessageBus(self.scheduler, scenario.latency_seconds)
        self.metadata = MetadataServer()
        counts = scenario.coordinator_count, scenario.server_count, scenario.worker_count
        machines = [
            Machine(self, role, index)
            for role, count in zip(NODE_CLASSES, counts, strict=True)
            for index in range(count)
        ]
        self.machines = {machine.address: machine for machine in machines}

    def list_machines(self, role):
        return [machine for machine in self.machines.values() if machine.role == role]

    def list_leaders(self):
        """Return the coordinators that act as the leader, deposed ones included."""
        coordinators = self.list_machines("coordinator")
        return [machine for machine in coordinators if machine.node and machine.node.is_leader]
