"""A SQLite store whose files cannot grow."""

import asyncio
import contextlib
import resource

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


def test_value_that_does_not_fit_blocks_no_later_write(tmp_path):
    path = tmp_path / "metadata.sqlite3"

    async def rewrite_value(store):
        """Write more than the file size limit to the log, which requires checkpoints."""
        for index in range(100):
            await store.put_value("rewritten", bytes([index]) * VALUE_SIZE)

    async def write_values():
        async with open_store(path) as store:
            await store.put_value("padding", bytes(6 << 20))  # Exceeds the log's 1,000 pages.
            await rewrite_value(store)
            limit = path.stat().st_size
            resource.prlimit(store._writer._process.pid, resource.RLIMIT_FSIZE, (limit, limit))
            with contextlib.suppress(UnavailableError):
                await store.put_value("added", bytes(5 * VALUE_SIZE))
            await rewrite_value(store)
        async with open_store(path) as store:
            assert await store.read_value("rewritten") == bytes([99]) * VALUE_SIZE
            assert await store.read_value("added") is None

    asyncio.run(write_values())
