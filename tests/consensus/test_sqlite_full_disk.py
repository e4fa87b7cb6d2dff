"""A SQLite store whose files cannot grow."""

import asyncio
import contextlib
import errno
import resource
from unittest import mock

import pytest

from dualgap.consensus.sqlite_database import MAX_SMALL_VALUE_SIZE, SqliteDatabase
from dualgap.consensus.sqlite_store import SqliteStore
from dualgap.errors import UnavailableError

VALUE_SIZE = 100_000


@contextlib.asynccontextmanager
async def open_store(path):
    store = SqliteStore(path)
    try:
        yield store
    finally:
        await store.close()


async def rewrite_value(store):
    """Write more than the file size limit to the log, which requires checkpoints."""
    for index in range(100):
        await store.put_value("rewritten", bytes([index]) * VALUE_SIZE)


async def fill_disk(store, path):
    await store.put_value("padding", bytes(6 << 20))  # Exceeds the log's 1,000 pages.
    await rewrite_value(store)
    limit = path.stat().st_size
    resource.prlimit(store._writer._process.pid, resource.RLIMIT_FSIZE, (limit, limit))


def test_value_that_does_not_fit_blocks_no_later_write(tmp_path):
    path = tmp_path / "metadata.sqlite3"

    async def write_values():
        async with open_store(path) as store:
            await fill_disk(store, path)
            with contextlib.suppress(UnavailableError):
                await store.put_value("added", bytes(5 * VALUE_SIZE))
            await rewrite_value(store)
        async with open_store(path) as store:
            assert await store.read_value("rewritten") == bytes([99]) * VALUE_SIZE
            assert await store.read_value("added") is None

    asyncio.run(write_values())


@pytest.mark.parametrize("operation", ["put", "swap"])
def test_small_values_fit_without_growth(tmp_path, operation):
    """A drain, an undrain and declare-lost each add a small value, which can split a page."""
    path = tmp_path / "metadata.sqlite3"
    values = {f"small/{index}": bytes(100) for index in range(50)}

    async def write_values():
        async with open_store(path) as store:
            await fill_disk(store, path)
            for size in range(4096, 5 * VALUE_SIZE, 4096):  # Large values take all they may.
                with contextlib.suppress(UnavailableError):
                    await store.put_value("added", bytes(size))
            for key, value in values.items():
                if operation == "put":
                    await store.put_value(key, value)
                else:
                    await store.swap_value(key, None, value)
            await rewrite_value(store)
            assert await store.list_values("small/") == values

    asyncio.run(write_values())


def test_value_grows_within_its_page_without_free_pages(tmp_path):
    value = bytes(MAX_SMALL_VALUE_SIZE + 100)
    with contextlib.closing(SqliteDatabase(str(tmp_path / "metadata.sqlite3"))) as database:
        database.put_value("copy", b"small")
        previous_size = database._read_database_size()
        with mock.patch("os.posix_fallocate", side_effect=OSError(errno.ENOSPC, "No space")):
            database.put_value("copy", value)
            with pytest.raises(OSError, match="No space"):
                database.put_value("copy", bytes(VALUE_SIZE))
        assert database.list_values("") == {"copy": value}
        assert database._read_database_size() == previous_size


def test_store_of_small_values_reserves_pages_for_a_large_one(tmp_path):
    with contextlib.closing(SqliteDatabase(str(tmp_path / "metadata.sqlite3"))) as database:
        database.put_value("copy", b"small")
        with mock.patch("os.posix_fallocate", side_effect=OSError(errno.ENOSPC, "No space")):
            database.put_value("copy", bytes(50_000))
        assert database.list_values("") == {"copy": bytes(50_000)}


def test_refused_page_reserve_adds_nothing_to_the_log(tmp_path):
    log_path = tmp_path / "metadata.sqlite3-wal"
    with contextlib.closing(SqliteDatabase(str(tmp_path / "metadata.sqlite3"))) as database:
        database.put_value("copy", b"small")
        previous_size = log_path.stat().st_size
        with mock.patch("os.posix_fallocate", side_effect=OSError(errno.ENOSPC, "No space")):
            database.put_value("copy", bytes(12_000))
        assert log_path.stat().st_size - previous_size < 10 * 4096


def test_value_is_rewritten_at_the_end_of_a_log_that_cannot_grow(tmp_path):
    async def write_values():
        async with open_store(tmp_path / "metadata.sqlite3") as store:
            for index in range(10):
                await store.put_value("rewritten", bytes([index]) * VALUE_SIZE)
            limit = (tmp_path / "metadata.sqlite3-wal").stat().st_size
            resource.prlimit(store._writer._process.pid, resource.RLIMIT_FSIZE, (limit, limit))
            await rewrite_value(store)
            assert await store.read_value("rewritten") == bytes([99]) * VALUE_SIZE

    asyncio.run(write_values())


@pytest.mark.parametrize("operation", ["swap", "delete"])
def test_every_write_reuses_a_log_that_cannot_grow(tmp_path, operation):
    """An idle cluster only swaps its lease."""
    keys = [f"key/{index}" for index in range(20)]

    async def write_values():
        async with open_store(tmp_path / "metadata.sqlite3") as store:
            for key in keys * 5:
                await store.put_value(key, b"old")
            await store.put_value("padding", bytes(VALUE_SIZE))
            limit = (tmp_path / "metadata.sqlite3-wal").stat().st_size
            resource.prlimit(store._writer._process.pid, resource.RLIMIT_FSIZE, (limit, limit))
            for key in keys:
                if operation == "swap":
                    assert await store.swap_value(key, b"old", b"new") == b"new"
                else:
                    await store.delete_value(key)
            expected = dict.fromkeys(keys, b"new") if operation == "swap" else {}
            assert await store.list_values("key/") == expected

    asyncio.run(write_values())
