"""Starts, stops and damages the machines of an idle cluster in the simulator."""

import asyncio
import contextlib
import errno
import itertools
import math
from unittest import mock

from dualgap.consensus.root_record import RootRecord
from dualgap.consensus.stored_record import ROOT_KEY
from dualgap.errors import ConflictError
from dualgap.protocol import api
from dualgap.runtime.retries import retry_unavailable
from dualgap.storage.blob_messages import FindBlobs
from dualgap.storage.records import decode_record
from tests.simulation.cluster import Cluster, Machine
from tests.simulation.network import MemoryNetwork
from tests.simulation.scenario import Scenario


class Operator:
    """Starts and stops the machines of an idle cluster. A commit drains or undrains its worker."""

    def __init__(self, replica_count, server_count):
        counts = {"server_count": server_count, "coordinator_count": 1, "worker_count": 1}
        self.cluster = cluster = Cluster(Scenario(0, replica_count, **counts))
        self.machines = list(cluster.machines.values())
        self.servers = cluster.list_machines("server")
        self.refusals = {}
        self._network = MemoryNetwork(cluster.bus, cluster.scheduler.control_loop, "client")

    def run_steps(self, steps):
        self.cluster.scheduler.run_coroutine(asyncio.wait_for(steps(), 600))

    async def start_machines(self, machines):
        for machine in machines:

            def record_refusal(task, machine=machine):
                if task.cancelled():  # The simulation has ended.
                    return
                assert isinstance(task.exception(), ConflictError)
                self.refusals[machine.node_id] = str(task.exception())
                machine.begin_outage(loses_power=False)

            machine._report_exit = record_refusal
            self.refusals.pop(machine.node_id, None)
            machine.end_outage()
        await asyncio.sleep(15.0)

    async def stop_machines(self, machines):
        for machine in machines:
            if machine.node:
                machine.begin_outage(loses_power=False)
        await asyncio.sleep(1.0)

    async def send_request(self, request, timeout=math.inf):
        return await retry_unavailable(
            lambda: self._network.call("coordinator-0", request, 5.0), timeout
        )

    async def commit_drains(self, *states):
        for is_draining in states:
            await self.send_request(api.DrainNode("worker-0", is_draining))

    def read_record(self):
        return decode_record(self.cluster.metadata.read_value(ROOT_KEY), RootRecord)

    def list_witness_ids(self):
        return sorted(witness.node_id for witness in self.read_record().witnesses)

    def list_other_machines(self, *excluded):
        return [machine for machine in self.machines if machine not in excluded]

    async def is_worker_drained(self):
        status = await self.send_request(api.GetStatus(), 20.0)
        return next(node.is_draining for node in status.nodes if node.node_id == "worker-0")


def copy_disks(machines):
    return {disk: disk.create_snapshot() for machine in machines for disk in machine.disks}


def restore_disks(snapshots):
    for disk, snapshot in snapshots.items():
        disk.restore_snapshot(snapshot)


def erase_disks(machine):
    restore_disks({disk: {} for disk in machine.disks})


@contextlib.contextmanager
def make_disks_read_only(machine):
    error = OSError(errno.EROFS, "Read-only file system")
    with contextlib.ExitStack() as stack:
        for disk, name in itertools.product(machine.disks, ["write_file", "delete_file"]):
            stack.enter_context(mock.patch.object(disk, name, side_effect=error))
        yield


class BranchOperator(Operator):
    """In each test, only the current history ends with a drained worker."""

    def __init__(self, server_count=3):
        super().__init__(3, server_count)
        self.other_machines = [item for item in self.machines if item.role != "server"]

    def create_servers(self, indexes):
        return [Machine(self.cluster, "server", index) for index in indexes]

    async def drain_servers(self, servers):
        for server in servers:
            await self.send_request(api.DrainNode(server.node_id))
            await asyncio.sleep(3.0)
        while (await self.send_request(api.GetStatus())).under_replicated_blob_count != 0:
            await asyncio.sleep(0.5)

    async def discard_history(self, added, drained):
        """Back up, replace the drained servers by the added ones, stop all nodes, and restore."""
        await self.start_machines(self.machines)
        await self.stop_machines(self.machines)
        backup, store_backup = copy_disks(self.machines), self.cluster.metadata.revisions[-1:]
        await self.start_machines(self.machines + added)
        await self.drain_servers(drained)
        await self.commit_drains(*[True, False] * 10)
        await self.stop_machines(self.machines + added)
        restore_disks(backup)
        self.cluster.metadata.revisions = store_backup

    async def restore_all_but_one(self, commit_count, has_root):
        """Like restore_servers. Return the omitted server, which has or lacks the newest root."""
        backups = await self._commit_after_backup(self.servers, commit_count)
        request = FindBlobs([self.read_record().pointer.digest], includes_recoverable=False)
        replies = [await self._network.call(item.node_id, request, 5.0) for item in self.servers]
        omitted = self.servers[[bool(reply) for reply in replies].index(has_root)]
        await self.replace_store(backups[1], self.servers)
        restore_disks({key: item for key, item in backups[0].items() if key not in omitted.disks})
        return omitted

    async def restore_servers(self, restored, commit_count, paused=()):
        """Back up, commit, and restore etcd and only some servers."""
        backup, revisions = await self._commit_after_backup(restored, commit_count)
        for server in paused:
            server.loop.pause_count += 1
        await self.replace_store(revisions, [item for item in self.servers if item not in paused])
        restore_disks(backup)

    async def _commit_after_backup(self, restored, commit_count):
        await self.start_machines(self.machines)
        await self.commit_drains(True)
        await self.stop_machines(self.machines)
        backup, revisions = copy_disks(restored), self.cluster.metadata.revisions[-1:]
        await self.start_machines(self.machines)
        await self.commit_drains(*[False] * commit_count)
        return backup, revisions

    async def replace_store(self, revisions, running_servers):
        await self.stop_machines(self.other_machines + running_servers)
        self.cluster.metadata.revisions = revisions
