"""Injects a scenario's faults. Each method applies one fault, waits, and then removes it."""

import asyncio
import contextlib
import dataclasses
import logging
from collections import Counter

from dualgap.consensus.root_record import RootRecord
from dualgap.consensus.stored_record import ROOT_KEY
from dualgap.errors import DualgapError
from dualgap.protocol.api import DeclareServerLost, DrainNode
from dualgap.runtime.concurrency import gather_results
from dualgap.solver.exchange.set_cache import FeatureSetCache
from dualgap.storage.records import decode_record
from tests.simulation import identity_faults
from tests.simulation.client import CLIENT_ADDRESS
from tests.simulation.cluster import Machine
from tests.simulation.disk import DEFAULT_FREE_BYTE_COUNT
from tests.simulation.loop import ProcessHalted, resolve_future
from tests.simulation.metadata import METADATA_ADDRESS
from tests.simulation.network import LOST
from tests.simulation.scenario import REPLICATED_FAULT_KINDS
from tests.simulation.violations import require_property

logger = logging.getLogger("dualgap.simulation")
# A fault whose trigger does not occur within this time starts anyway.
TRIGGER_TIMEOUT = 1.0
OPERATOR_SECONDS = 5.0
# A copy of a cluster elects its leader after this time.
LEASE_SECONDS = 2.0


class FaultInjector:
    """The method for a fault of kind K is _inject_K. fault_counts counts the faults by kind."""

    def __init__(self, cluster, history, client):
        self.fault_counts = Counter()
        self._cluster = cluster
        self._history = history
        self._client = client
        self._bus = cluster.bus
        self._scheduler = cluster.scheduler
        self._random = cluster.random
        self._addresses = [*cluster.machines, METADATA_ADDRESS, CLIENT_ADDRESS]
        self._damaged_server = None
        self._replacement_ids = {}
        self._first_snapshots = {}

    async def inject_faults(self):
        await gather_results(map(self._run_sequence, self._cluster.scenario.fault_sequences))

    async def _run_sequence(self, faults):
        for fault in faults:
            machine = self._select_machine(fault.target, await self._wait_for_trigger(fault))
            logger.info("fault_started fault=%s machine=%s", fault, machine.address)
            self.fault_counts[fault.kind] += 1
            await getattr(self, f"_inject_{fault.kind}")(fault, machine)
            logger.info("fault_ended kind=%s", fault.kind)

    async def _wait_for_trigger(self, fault):
        """Return the addresses of the triggering message, which is still in flight."""
        loop, remaining_count = self._scheduler.control_loop, fault.trigger_count
        trigger = loop.create_future()

        def count_message(source, target, name):
            nonlocal remaining_count
            if name == fault.trigger and (remaining_count := remaining_count - 1) == 0:
                addresses = {"sender": source, "receiver": target}
                self._scheduler.schedule_event(loop, 0.0, resolve_future, trigger, addresses)

        loop.call_later(TRIGGER_TIMEOUT, resolve_future, trigger, {})
        with append_temporarily(self._bus.send_observers, count_message):
            return await trigger

    def _select_machine(self, target, addresses):
        cluster = self._cluster
        if addresses.get(target) in cluster.machines:
            return cluster.machines[addresses[target]]
        machines = cluster.list_leaders() if target == "leader" else cluster.list_machines(target)
        return self._random.choice(machines or list(cluster.machines.values()))

    def _select_role(self, machine, role):
        machines = self._cluster.list_machines(role)
        return machine if machine in machines else self._random.choice(machines)

    def _select_damaged_server(self, machine):
        """Return a server that may lose data: the design tolerates one until repair completes.

        Repair does not reveal when a corrupt file or a lost witness record has stopped mattering,
        so a scenario with corruption, rollbacks or duplicates always damages the same server.
        """
        machine, scenario = self._select_role(machine, "server"), self._cluster.scenario
        state, replicas = self._history.states[-1], self._history.replicas
        if self._damaged_server is None or (
            not any(map(scenario.has_fault, ("corruption", "rollback", "duplicate_node")))
            and replicas.is_repair_complete(machine, state.references, state.root.gc_watermark)
        ):
            self._damaged_server = machine
        logger.info("server_damaged machine=%s", self._damaged_server.address)
        return self._damaged_server

    async def _apply_rule(self, rule, seconds):
        with append_temporarily(self._bus.rules, rule):
            await asyncio.sleep(seconds)

    async def _inject_loss(self, fault, machine):
        draw, probability = self._random.random, self._random.choice([0.02, 0.1, 0.3])
        await self._apply_rule(lambda *_: LOST if draw() < probability else 0.0, fault.seconds)

    async def _inject_delay(self, fault, machine):
        draw, exponent = self._random.random, self._random.choice([4, 30])
        await self._apply_rule(lambda *_: 3 * draw() ** exponent, fault.seconds)

    async def _inject_duplication(self, fault, machine):
        self._bus.duplicate_probability = self._random.choice([0.1, 0.5])
        await asyncio.sleep(fault.seconds)
        self._bus.duplicate_probability = 0.0

    async def _delay_messages(self, delayed_name, seconds, min_delay):
        """Delay the next one, few or all of the messages called delayed_name."""
        remaining_count = self._random.choice([1, 3, 1000])

        def delay_message(source, target, name):
            nonlocal remaining_count
            if name != delayed_name or (remaining_count := remaining_count - 1) < 0:
                return 0.0
            return min_delay + seconds * self._random.uniform(0.5, 1)

        await self._apply_rule(delay_message, min_delay + seconds)

    async def _inject_late_message(self, fault, machine):
        name = self._random.choice([fault.trigger, fault.trigger, "DeleteBlobs", "AddPartitions"])
        await self._delay_messages(name, fault.seconds, 0.1)

    async def _inject_late_swap(self, fault, machine):
        name = self._random.choice(["SwapRoot", "SwapRoot", "SwapRootReply"])
        await self._delay_messages(name, fault.seconds, 2.0)

    async def _block_links(self, sources, targets, seconds):
        """Blocked messages are lost, or as with TCP retransmission arrive after the fault."""
        is_one_way, is_lossy = self._random.random() < 0.5, self._random.random() < 0.5
        if self._random.random() < 0.5:
            sources, targets = targets, sources
        logger.info("links_blocked from=%s to=%s is_one_way=%s", sources, targets, is_one_way)
        end_time = self._scheduler.time + seconds

        def block_message(source, target, name):
            is_reverse = not is_one_way and source in targets and target in sources
            if is_reverse or (source in sources and target in targets):
                return LOST if is_lossy else max(0.0, end_time - self._scheduler.time)
            return 0.0

        await self._apply_rule(block_message, seconds)

    async def _inject_partition(self, fault, machine):
        side = [machine.address]
        side += self._random.sample(self._addresses, self._random.choice([0, 0, 1, 3]))
        others = [address for address in self._addresses if address not in side]
        await self._block_links(side, others, fault.seconds)

    async def _inject_link_failure(self, fault, machine):
        """Separate machine from one address, or from every node of one role."""
        prefix = self._random.choice([*self._addresses, *["coordinator", "server", "worker"] * 2])
        targets = [address for address in self._addresses if address.startswith(prefix)]
        await self._block_links([machine.address], targets, fault.seconds)

    async def _inject_pause(self, fault, machine):
        loop = machine.loop
        loop.pause_count += 1
        await asyncio.sleep(fault.seconds)
        loop.resume_process()

    async def _inject_slowdown(self, fault, machine):
        machine.loop.slowdown_factor = self._random.choice([5, 20, 100])
        await asyncio.sleep(fault.seconds)
        machine.loop.slowdown_factor = 1

    async def restart_machines(self, machines, seconds, loses_power=True, snapshots=None):
        for machine in machines:
            machine.begin_outage(loses_power)
            if snapshots is not None:
                for file in machine.disks[0].files.values():
                    self._history.replicas.record_damage(file)
                for disk, snapshot in zip(machine.disks, snapshots, strict=True):
                    disk.restore_snapshot(snapshot)
        self._history.check_durability()

        async def restart_machine(machine):
            await asyncio.sleep(seconds * self._random.uniform(0.5, 1))
            machine.end_outage()

        await gather_results(map(restart_machine, machines))

    async def _inject_kill(self, fault, machine):
        await self.restart_machines([machine], fault.seconds, loses_power=False)

    async def _inject_power_loss(self, fault, machine):
        await self.restart_machines([machine], fault.seconds)

    async def _inject_cluster_power_loss(self, fault, machine):
        await self.restart_machines(self._cluster.machines.values(), fault.seconds)

    async def _inject_torn_write(self, fault, machine):
        machine = self._select_role(machine, "server")
        disk = self._random.choice(machine.disks)
        await self._restart_before_sync(fault, machine, disk, TRIGGER_TIMEOUT)

    async def _restart_before_sync(self, fault, machine, disk, timeout):
        """Stop machine between a write to disk and its fsync, or after timeout."""
        loop = self._scheduler.control_loop
        halted = loop.create_future()

        def halt_process():
            self._scheduler.schedule_event(loop, 0.0, resolve_future, halted)
            raise ProcessHalted

        disk.before_sync = halt_process
        loop.call_later(timeout, resolve_future, halted)
        await halted
        disk.before_sync = None
        await self.restart_machines([machine], fault.seconds, self._random.random() < 0.7)

    async def _inject_empty_disk(self, fault, machine):
        machine = self._select_damaged_server(machine)
        await self.restart_machines([machine], fault.seconds, snapshots=[{}, {}])

    async def _inject_replacement(self, fault, machine):
        """Start an empty server with a new node id at the address of the old one."""
        machine = self._select_damaged_server(machine)
        machine.node_id = f"{machine.address}.{self.fault_counts[fault.kind]}"
        self._replacement_ids.setdefault(machine, []).append(machine.node_id)
        await self.restart_machines([machine], fault.seconds, snapshots=[{}, {}])

    async def _inject_server_loss(self, fault, machine):
        """Destroy one server permanently, if the others can hold all replicas."""
        scenario = self._cluster.scenario
        if scenario.server_count > scenario.replica_count and self.fault_counts[fault.kind] == 1:
            machine = self._select_damaged_server(machine)
            machine.begin_outage(loses_power=True)
            await self.restart_machines([machine], fault.seconds, snapshots=[{}, {}])
            self._scheduler.control_loop.create_task(
                self._declare_servers_lost(
                    lambda: [machine.address, *self._replacement_ids.get(machine, ())]
                )
            )

    async def _declare_servers_lost(self, list_lost_ids):
        """Act as the operator, whose decision each later restart of a witness needs again."""
        while True:
            await asyncio.sleep(OPERATOR_SECONDS)
            for node_id in list_lost_ids():
                address = self._random.choice(self._client.addresses)
                with contextlib.suppress(DualgapError):
                    request = DeclareServerLost(node_id)
                    await self._client.network.call(address, request, OPERATOR_SECONDS)

    async def _inject_old_disk(self, fault, machine):
        snapshots = {
            server: [disk.create_snapshot() for disk in server.disks]
            for server in self._cluster.list_machines("server")
        }
        await self._wait_for_trigger(fault)
        machine = self._select_damaged_server(machine)
        await self.restart_machines([machine], fault.seconds, snapshots=snapshots[machine])

    async def _inject_double_fault(self, fault, machine):
        """One server is down while another restarts with its own, an old or an empty disk."""
        choose = self._random.choice
        stop = choose([self._inject_pause, self._inject_kill, self._inject_power_loss])
        restart = choose([self._inject_kill, self._inject_old_disk, self._inject_empty_disk])
        first, second = self._random.sample(self._cluster.list_machines("server"), 2)
        longer = dataclasses.replace(fault, seconds=3 * fault.seconds)
        await gather_results([stop(longer, first), restart(fault, second)])

    async def _inject_corruption(self, fault, machine):
        disk = self._select_damaged_server(machine).disks[self._random.random() < 0.2]
        for name, offset in self._choose_file_offsets(disk):
            self._history.replicas.record_damage(disk.files[name])
            disk.corrupt_byte(name, offset)

    async def _inject_cache_damage(self, fault, machine):
        """Corrupt or erase a worker's cache, and restart the worker so that it reads the cache."""
        machine = self._select_role(machine, "worker")
        (disk,) = machine.disks
        if self._random.random() < 0.2:
            disk.restore_snapshot({})
        for name, offset in self._choose_file_offsets(disk):
            disk.corrupt_byte(name, offset)
        await self._inject_kill(fault, machine)

    async def _inject_set_eviction(self, fault, machine):
        machine = self._select_role(machine, "server")
        if machine.node is not None:
            machine.node.models.sets = FeatureSetCache(machine.node.models.sets.capacity)

    async def _inject_termination(self, fault, machine):
        """A worker hands over its blocks as after SIGTERM, and may return with an empty disk."""
        machine = self._select_role(machine, "worker")
        await machine.hand_over_blocks()
        if self._random.random() < 0.5:
            machine.disks[0].restore_snapshot({})
        await self._inject_kill(fault, machine)

    async def _inject_coordinator_disk(self, fault, machine):
        """Restart with an empty, old or corrupt known record, whose rewrite can fail or tear."""
        machine = self._select_role(machine, "coordinator")
        disk, damage = machine.known_record_disk, self._random.choice(["empty", "old", "corrupt"])
        old_snapshot = self._first_snapshots.setdefault(disk, disk.create_snapshot())
        machine.begin_outage(loses_power=True)
        if damage == "corrupt":
            for name, offset in self._choose_file_offsets(disk):
                disk.corrupt_byte(name, offset)
        else:
            disk.restore_snapshot(old_snapshot if damage == "old" else {})
        machine.end_outage()
        if self._random.random() < 0.5:
            await self._restart_before_sync(fault, machine, disk, 2 * LEASE_SECONDS)
        else:
            disk.rejects_writes = self._random.random() < 0.5
            await asyncio.sleep(LEASE_SECONDS + fault.seconds)
            disk.rejects_writes = False

    def _choose_file_offsets(self, disk):
        files = [(name, size) for name, size in disk.list_files().items() if size]
        chosen = self._random.choices(files, k=self._random.choice([1, 3, 10])) if files else []
        return [(name, self._random.randrange(size)) for name, size in chosen]

    async def _inject_full_disk(self, fault, machine):
        """Leave only the reserve or nothing, or fail writes although space was reported."""
        is_single = machine.disks and self._random.random() < 0.7
        machines = [machine] if is_single else self._cluster.list_machines("server")
        disks = [machine.disks[0] for machine in machines]
        condition = self._random.choice([(32 << 20, False), (0, True), (1 << 30, True)])
        for disk in disks:
            disk.free_byte_count, disk.rejects_writes = condition
        await asyncio.sleep(fault.seconds)
        for disk in disks:
            disk.free_byte_count, disk.rejects_writes = DEFAULT_FREE_BYTE_COUNT, False

    async def _inject_rollback(self, fault, machine):
        """Roll the metadata store back, at times together with the loss of one witness record."""
        self._cluster.metadata.discard_revisions(self._random.choice([1, 2, 4, 10, 1000]))
        if self._cluster.scenario.replica_count > 1 and self._random.random() < 0.3:
            await self._inject_empty_disk(fault, machine)

    async def _inject_read_only_disk(self, fault, machine):
        disks = self._select_role(machine, "server").disks
        for disk in disks:
            disk.rejects_writes = True
        await asyncio.sleep(fault.seconds)
        for disk in disks:
            disk.rejects_writes = False

    async def _inject_unmounted_disk(self, fault, machine):
        """Run a server with an empty directory for a while, which is lost afterwards.

        A drained server may do that. So may one that the store, after a rollback, does not know.
        """
        cluster, machine = self._cluster, self._select_role(machine, "server")
        if any(map(cluster.scenario.has_fault, ("drain", "rollback"))):
            return
        record = decode_record(cluster.metadata.read_value(ROOT_KEY), RootRecord)
        if record.revision < 2 or all(item.node_id != machine.node_id for item in record.members):
            return
        substitute = Machine(cluster, "server", 0, f"unmounted{self.fault_counts[fault.kind]}-")
        substitute.address, substitute.node_id = machine.address, machine.node_id
        substitute.may_be_refused = True
        machine.begin_outage(loses_power=False)
        await identity_faults.run_machines([substitute], fault.seconds)
        machine.end_outage()
        is_unused = not any(disk.list_files() for disk in substitute.disks)
        require_property(is_unused, "durability", f"{machine.node_id} has used an empty disk")

    async def _inject_drain(self, fault, machine):
        node_id = machine.node_id
        await self._client.send_change(DrainNode(node_id))
        await asyncio.sleep(fault.seconds)
        await self._client.send_change(DrainNode(node_id, is_draining=False))

    async def _inject_cluster_copy(self, fault, machine):
        prefix = f"copy{self.fault_counts[fault.kind]}-"
        stopped = [self._select_role(machine, "server")] * self._random.randint(0, 1)
        seconds = LEASE_SECONDS + fault.seconds
        await identity_faults.run_cluster_copy(self._cluster, prefix, stopped, seconds)

    async def _inject_foreign_store(self, fault, machine):
        """An empty server may join any cluster."""
        prefix = f"other{self.fault_counts[fault.kind]}-"
        if any(map(self._cluster.scenario.has_fault, set(REPLICATED_FAULT_KINDS) - {"corruption"})):
            return
        servers = [
            server
            for server in self._cluster.list_machines("server")
            if has_cluster_id(server) and self._random.random() < 0.7
        ]
        await identity_faults.use_foreign_store(self._cluster, prefix, servers, fault.seconds)

    async def _inject_duplicate_node(self, fault, machine):
        """A duplicate takes over if the original is silent, and its disk is lost afterwards.

        If the original is replaced too, no process has the node id again, as after a server_loss.
        """
        cluster, prefix = self._cluster, f"duplicate{self.fault_counts[fault.kind]}-"
        is_replicated_server = machine.role == "server" and cluster.scenario.replica_count > 1
        machine = self._select_damaged_server(machine) if is_replicated_server else machine
        duplicate = identity_faults.copy_machine(cluster, machine, prefix, cluster.metadata)
        machine.may_be_refused = True
        if is_replicated_server:
            self._history.replicas.lost_disks.append(duplicate.disks[0])
        await identity_faults.run_machines([duplicate], fault.seconds)
        if is_replicated_server:
            self._scheduler.control_loop.create_task(
                self._declare_servers_lost(lambda: {duplicate.node_id} - {machine.node_id})
            )


def has_cluster_id(server):
    binding = server.node and server.node.binding
    return binding and binding.cluster_id and not binding._is_save_pending


@contextlib.contextmanager
def append_temporarily(items, item):
    items.append(item)
    try:
        yield
    finally:
        items.remove(item)
