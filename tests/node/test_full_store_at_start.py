"""A node that cannot open its SQLite store tells its callers the cause."""

import asyncio
import shutil
import sqlite3
from unittest import mock

import pytest

from dualgap.consensus.sqlite_store import SqliteStore
from dualgap.errors import ConflictError, UnavailableError
from dualgap.node.cluster_binding import ClusterBinding
from dualgap.protocol import api
from tests.consensus.cluster_operator import Operator
from tests.simulation.metadata import MetadataClient


@pytest.mark.parametrize("free_byte_count", [0, 1 << 30])
def test_error_names_a_full_disk(tmp_path, monkeypatch, free_byte_count):
    error = sqlite3.OperationalError("disk I/O error")
    error.sqlite_errorcode = sqlite3.SQLITE_IOERR_SHMSIZE
    monkeypatch.setattr(shutil, "disk_usage", lambda _: mock.Mock(free=free_byte_count))

    async def start_node():
        store = SqliteStore(tmp_path / "metadata.sqlite3")
        binding = ClusterBinding(mock.Mock(metadata=store), None, "key")
        with mock.patch("sqlite3.connect", side_effect=error), pytest.raises(UnavailableError):
            await binding.bind_store(None)
        with pytest.raises(UnavailableError, match="disk I/O error") as refusal:
            await binding.admit_caller("")
        assert ("disk is full" in str(refusal.value)) == (free_byte_count == 0)
        await binding.bind_store(None)
        await binding.admit_caller("")
        await store.close()

    asyncio.run(start_node())


@pytest.mark.parametrize("intact_byte_count", [0, 4096, 20000])
def test_corrupt_file_ends_a_starting_node_with_the_remedy(tmp_path, intact_byte_count):
    path = tmp_path / "metadata.sqlite3"

    async def start_node():
        store = SqliteStore(path)
        await store.put_value("key", bytes(50000))
        store_id = await store.read_store_id()
        await store.close()
        return store_id

    store_id, content = asyncio.run(start_node()), path.read_bytes()
    path.write_bytes(content[:intact_byte_count].ljust(len(content), b"x"))
    store = SqliteStore(path)
    with pytest.raises(ConflictError, match="stop all nodes and truncate it"):
        asyncio.run(store.read_store_id())
    asyncio.run(store.close())
    path.write_bytes(b"")
    assert asyncio.run(start_node()) == store_id  # Running clients refuse another store id.


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
def test_error_names_a_full_disk_if_the_store_opens_but_takes_no_write(monkeypatch):
    operator = Operator(1, 1)

    async def refuse_write(*_):
        raise UnavailableError("database or disk is full")

    async def start_with_full_store():
        await operator.start_machines(operator.machines)
        await operator.stop_machines(operator.machines)
        for name in "put_value", "swap_value":
            monkeypatch.setattr(MetadataClient, name, refuse_write)
        await operator.start_machines(operator.machines)
        with pytest.raises(UnavailableError, match="disk is full"):
            await operator.send_request(api.DrainNode("worker-0"), 10.0)

    operator.run_steps(start_with_full_store)
