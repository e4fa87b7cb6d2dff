"""A node that cannot open its SQLite store tells its callers the cause."""

import asyncio
import shutil
import sqlite3
from unittest import mock

import pytest

from dualgap.consensus.sqlite_store import SqliteStore
from dualgap.errors import UnavailableError
from dualgap.node.cluster_binding import ClusterBinding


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
