"""In-memory disks, network and metadata store with injectable faults, on a virtual clock."""

import asyncio
import copy
import errno
import functools
import random
import re
from collections import Counter, defaultdict

import msgspec

from dualgap.consensus.root_register import RootRegister
from dualgap.consensus.witness import WitnessService
from dualgap.errors import UnavailableError
from dualgap.runtime.tasks import TaskSet
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.blob_messages import ListBlobs
from dualgap.storage.blob_service import BlobService
from dualgap.storage.placement import ServerInfo, ServerSet
from dualgap.transport.calls import Access, Router, get_reply_decoder
from tests.simulation import disk as simulated_disk
from tests.simulation.loop import Scheduler


def use_virtual_time(test):
    @functools.wraps(test)
    def run_test(*arguments, **keywords):
        scheduler = Scheduler(random.Random(0), blocking_seconds=0.001)
        scheduler.run_coroutine(asyncio.wait_for(test(*arguments, **keywords), 3600))

    return run_test


async def measure_duration(awaitable):
    loop = asyncio.get_running_loop()
    start_time = loop.time()
    await awaitable
    return loop.time() - start_time


class MemoryDisk(simulated_disk.MemoryDisk):
    """Adds a capacity. A write that exceeds it stores the part that fits, and fails."""

    def __init__(self):
        super().__init__()
        self.capacity = simulated_disk.DEFAULT_FREE_BYTE_COUNT
        self.sync_count = 0

    def write_file(self, name, offset, parts):
        content = b"".join(parts)
        limit = max(0, self.list_files().get(name, 0) - offset) + max(0, self.get_free_byte_count())
        super().write_file(name, offset, [content[:limit]])
        if limit < len(content):
            raise OSError(errno.ENOSPC, "No space left on device")

    def sync_file(self, name):
        self.sync_count += 1
        super().sync_file(name)

    def get_used_byte_count(self):
        return sum(self.list_files().values())

    def get_free_byte_count(self):
        return self.capacity - self.get_used_byte_count()

    def copy_durable_state(self):
        disk = copy.copy(self)
        disk.restore_snapshot(self.create_snapshot())
        return disk

    def corrupt_bytes(self, pattern):
        assert any(pattern in file.content for file in self.files.values())
        for name, file in self.files.items():
            for match in re.finditer(re.escape(pattern), file.content):
                self.corrupt_byte(name, match.start())


class MemoryStore:
    """With holds_swaps, swaps time out and are appended to held_swaps for later delivery."""

    def __init__(self, replica_count):
        self.replica_count = replica_count
        self.values = {}
        self.is_available = True
        self.holds_swaps = False
        self.held_swaps = []
        self.latency = 0.001
        self.read_count = 0

    async def delay_message(self):
        await asyncio.sleep(self.latency if self.is_available else 2.0)
        if not self.is_available:
            raise UnavailableError("the store has no quorum")

    async def read_recent_value(self, key):
        return await self.read_value(key)

    async def read_value(self, key):
        await self.delay_message()
        self.read_count += 1
        value = self.values.get(key)
        await self.delay_message()
        return value

    async def swap_value(self, key, expected, value):
        if self.holds_swaps:
            self.held_swaps.append((key, expected, value))
            await asyncio.sleep(2.0)
            raise UnavailableError("the swap timed out")
        await self.delay_message()
        result = self.apply_swap(key, expected, value)
        await self.delay_message()
        return result

    async def put_value(self, key, value):
        await self.delay_message()
        self.values[key] = value

    def apply_swap(self, key, expected, value):
        if self.values.get(key) == expected:
            self.values[key] = value
        return self.values.get(key)


class MemoryCluster:
    """Servers whose addresses are s0, s1, ..., and the Network that connects them."""

    def __init__(self, server_count, replica_count=3, seed=0):
        self.metadata = MemoryStore(replica_count)
        self.random = random.Random(seed)
        self.latency = 0.001
        self.paused = set()
        self.poll_locks = defaultdict(asyncio.Lock)
        self.call_counts = Counter()
        self.reply_sizes = []
        self.servers, self.routers, self.disks, self.tasks = {}, {}, {}, {}
        self.clients = []
        self.deliveries, self.slow_byte_count = TaskSet(), 0
        for index in range(server_count):
            self.start_server(f"s{index}", MemoryDisk())

    def start_server(self, address, disk=None, node_id=None):
        """Start or restart a server, by default with its disk as after a power loss."""
        self.stop_server(address)
        node_id = node_id or (self.servers[address].node_id if address in self.servers else address)
        disk = self.disks[address] = disk or self.disks[address].copy_durable_state()
        router = self.routers[address] = Router()
        tasks = self.tasks[address] = TaskSet()
        witness = WitnessService(
            node_id,
            str(len(self.clients)),
            disk,
            router,
            self.metadata,
            blobs := self.create_client(),
        )
        tasks.start_task(
            BlobService(node_id, disk, router, blobs, lambda write_sequence: None).run()
        )
        tasks.start_task(witness.run())
        self.servers[address] = ServerInfo(node_id, address, "")
        self.update_server(address)

    def stop_server(self, address):
        if self.routers.pop(address, None):
            self.tasks[address].cancel_tasks()

    def update_server(self, address, **changes):
        self.servers[address] = msgspec.structs.replace(self.servers[address], **changes)
        for client in self.clients:
            client.server_set = self.get_server_set()

    def get_server_set(self):
        return ServerSet(tuple(self.servers.values()), self.metadata.replica_count)

    def create_client(self):
        client = BlobClient(self)
        client.server_set = self.get_server_set()
        self.clients.append(client)
        return client

    def create_register(self):
        return RootRegister(self.metadata, self.create_client(), f"cluster{len(self.clients)}")

    async def list_write_sequences(self, digest):
        """Return the write sequence of digest on each running server that has it."""
        await asyncio.sleep(0.05)  # The third replica is written in the background.
        return {
            address: write_sequence
            for address in sorted(self.routers.keys() - self.paused)
            for stored_digest, write_sequence, _ in await self.call(address, ListBlobs(), 1.0)
            if stored_digest == digest
        }

    async def call(self, address, request, timeout):
        self.call_counts[type(request).__name__] += 1
        delivery = self.deliveries.start_task(self.deliver_request(address, request))
        await asyncio.wait([delivery], timeout=timeout)
        if not delivery.done():
            raise UnavailableError(f"{address} timed out")
        return delivery.result()

    async def deliver_request(self, address, request):
        await asyncio.sleep(self.latency * self.random.uniform(0.5, 1.5))
        if address in self.paused:
            async with self.poll_locks[address]:  # Only the oldest delivery polls.
                while address in self.paused:
                    await asyncio.sleep(0.1)
        if (router := self.routers.get(address)) is None:
            raise UnavailableError(f"{address} refused the connection")
        body = msgspec.msgpack.encode(request)
        reply = await router.dispatch_request(type(request).__name__, body, Access.NODE)
        if self.routers.get(address) is not router:
            raise UnavailableError(f"{address} closed the connection")
        body = msgspec.msgpack.encode(reply)
        self.reply_sizes.append(len(body))
        await asyncio.sleep(self.latency * self.random.uniform(0.5, 1.5))
        return get_reply_decoder(type(request)).decode(body)
