import asyncio
import contextlib
import sqlite3
from base64 import b64encode

import pytest

from dualgap.cli.main import main
from dualgap.consensus.etcd_gateway import EtcdGateway
from dualgap.consensus.metadata_factory import open_metadata_store
from dualgap.errors import InvalidInputError, UnavailableError
from tests.consensus.etcd_cluster import EtcdCluster, retry_operation


async def check_store_contract(store):
    steps = [
        (store.read_value, ("key",), None),
        (store.swap_value, ("key", b"", b"1"), None),
        (store.swap_value, ("key", None, b"1"), b"1"),
        (store.swap_value, ("key", None, b"2"), b"1"),
        (store.swap_value, ("key", b"1", b"\0\xff"), b"\0\xff"),
        (store.read_value, ("key",), b"\0\xff"),
        (store.read_recent_value, ("key",), b"\0\xff"),
        (store.read_recent_value, ("absent",), None),
        (store.put_value, ("nodes/é", b""), None),
        (store.put_value, ("nodes0", b"outside"), None),
        (store.swap_value, ("nodes/a", None, b"a"), b"a"),
        (store.delete_value, ("nodes/a",), None),
        (store.read_value, ("nodes/a",), None),
    ]
    for operation, arguments, expected in steps:
        assert await retry_operation(operation, *arguments) == expected
    async with asyncio.timeout(60):  # A listing may be stale.
        while await retry_operation(store.list_values, "nodes/") != {"nodes/é": b""}:
            await asyncio.sleep(0.1)


def test_sqlite_implements_the_contract(tmp_path):
    async def run_test():
        store = open_metadata_store([f"sqlite://{tmp_path}/new directory/metadata.db"], None)
        await check_store_contract(store)
        await store.close()

    asyncio.run(run_test())


def test_etcd_with_tls_implements_the_contract_and_rejoins(tmp_path, monkeypatch):
    monkeypatch.setenv("ETCD_NAME", "other")  # etcd exits if it inherits this variable.

    async def run_test():
        async with EtcdCluster(tmp_path, tmp_path / "tls") as cluster:
            await cluster.read_from_all_members("key")
            await check_store_contract(cluster.store)
            await cluster.kill_members(0)
            cluster.start_members(0)
            assert await cluster.read_from_member(0, "key") == b"\0\xff"

    assert main(["certs", "--directory", str(tmp_path / "tls")]) == 0
    asyncio.run(run_test())


def test_one_of_many_sqlite_connections_wins_each_swap(tmp_path):
    async def run_test():
        stores = [open_metadata_store([f"sqlite://{tmp_path}/db"], None) for _ in range(30)]
        expected = None
        for step in range(5):
            swaps = (
                retry_operation(store.swap_value, "key", expected, b"%d-%d" % (step, index))
                for index, store in enumerate(stores)
            )
            (expected,) = set(await asyncio.gather(*swaps))
            assert expected.startswith(b"%d-" % step)
        for store in stores:
            await store.close()

    asyncio.run(run_test())


def test_locked_sqlite_database_refuses_writes_and_serves_reads(tmp_path):
    async def run_test():
        store = open_metadata_store([f"sqlite://{tmp_path}/db"], None)
        await store.put_value("key", b"1")
        with contextlib.closing(sqlite3.connect(tmp_path / "db")) as connection:
            connection.execute("BEGIN IMMEDIATE")
            with pytest.raises(UnavailableError, match="locked"):
                await store.swap_value("key", b"1", b"2")
            assert await store.read_value("key") == b"1"
        await store.close()

    asyncio.run(run_test())


@pytest.mark.parametrize("endpoints", [[], ["sqlite://relative"], ["127.0.0.1:1"]])
def test_invalid_endpoints_are_refused(endpoints):
    with pytest.raises(InvalidInputError, match="--metadata-endpoints"):
        open_metadata_store(endpoints, None)


def test_member_of_another_etcd_cluster_is_ignored(monkeypatch):
    async def call_member(gateway, endpoint, method, body, timeout):
        is_foreign = endpoint == "http://foreign"
        items = [{"key": b64encode(b"dualgap/foreign" if is_foreign else b"dualgap/own")}]
        return {"header": {"cluster_id": "1" if is_foreign else "2"}, "kvs": items}

    async def run_test():
        store = open_metadata_store(["http://foreign", "http://first", "http://second"], None)
        assert int(await store.read_store_id(), 16) == 2
        assert await store.list_values("") == {"own": b""}

    monkeypatch.setattr(EtcdGateway, "call_member", call_member)
    asyncio.run(run_test())
