"""An in-memory MetadataStore behind the message bus, so that its swaps can land after a timeout."""

from dualgap.consensus.metadata import OPERATION_TIMEOUT
from dualgap.consensus.stored_record import ROOT_KEY
from tests.simulation.network import LOST

METADATA_ADDRESS = "metadata"


class MetadataServer:
    """revisions holds every state since the oldest one that a rollback can restore."""

    def __init__(self, store_id="store"):
        self.store_id = store_id
        self.revisions = [{}]
        self.root_observers = []

    def read_value(self, key):
        return self.revisions[-1].get(key)

    def swap_value(self, key, expected, value):
        if self.read_value(key) == expected:
            self.put_value(key, value)
        return self.read_value(key)

    def put_value(self, key, value):
        self.revisions.append({**self.revisions[-1], key: value})
        if key == ROOT_KEY:
            for observer in self.root_observers:
                observer(value)

    def list_values(self, prefix):
        items = self.revisions[-1].items()
        return {key: value for key, value in items if key.startswith(prefix) and value is not None}

    def compact_revisions(self):
        del self.revisions[:-1]

    def discard_revisions(self, count):
        del self.revisions[max(1, len(self.revisions) - count) :]


class MetadataClient:
    def __init__(self, server, bus, network, replica_count):
        self.replica_count = replica_count
        self._server = server
        self._bus = bus
        self._network = network

    async def read_store_id(self):
        return await self._call_server("ReadStoreId", lambda: self._server.store_id)

    async def read_value(self, key):
        name = "ReadRoot" if key == ROOT_KEY else "ReadValue"
        return await self._call_server(name, self._server.read_value, key)

    async def read_recent_value(self, key):
        return await self.read_value(key)

    async def swap_value(self, key, expected, value):
        name = "SwapRoot" if key == ROOT_KEY else "SwapValue"
        return await self._call_server(name, self._server.swap_value, key, expected, value)

    async def put_value(self, key, value):
        await self._call_server("PutValue", self._server.put_value, key, value)

    async def list_values(self, prefix):
        return await self._call_server("ListValues", self._server.list_values, prefix)

    async def delete_value(self, key):
        await self.put_value(key, None)

    async def probe_members(self):
        return {}

    async def close(self):
        pass

    async def _call_server(self, name, operation, *arguments):
        bus, network = self._bus, self._network
        response = network.loop.create_future()

        def apply_operation():
            bus.send_response(METADATA_ADDRESS, network, name, response, (operation(*arguments),))

        delay = bus.draw_delay(network.address, METADATA_ADDRESS, name)
        if delay != LOST:
            bus.scheduler.schedule_event(bus.scheduler.control_loop, delay, apply_operation)
        (result,) = await network.wait_for_response(response, METADATA_ADDRESS, OPERATION_TIMEOUT)
        return result
