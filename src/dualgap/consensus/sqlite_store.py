"""A MetadataStore in one SQLite file that all processes of a machine share."""

import asyncio
import contextlib
import fcntl
import sqlite3
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TypeVar

from xxhash import xxh3_64_hexdigest

from dualgap.concurrency import get_loop_time, run_blocking
from dualgap.consensus.metadata import OPERATION_TIMEOUT
from dualgap.errors import UnavailableError

Result = TypeVar("Result")

BUSY_TIMEOUT = 0.1
RETRY_INTERVAL = 0.005
RETRYABLE_CODES = (sqlite3.SQLITE_BUSY, sqlite3.SQLITE_PROTOCOL)
# In WAL mode readers do not block the writer, and synchronous=FULL syncs the log at each commit.
SETUP_SCRIPT = """
    PRAGMA synchronous = FULL;
    PRAGMA journal_mode = WAL;
    CREATE TABLE IF NOT EXISTS entries (key TEXT PRIMARY KEY, value BLOB NOT NULL) WITHOUT ROWID;
"""


def _select_value(connection: sqlite3.Connection, key: str) -> bytes | None:
    rows = connection.execute("SELECT value FROM entries WHERE key = ?", (key,)).fetchall()
    return rows[0][0] if rows else None


def _replace_value(connection: sqlite3.Connection, key: str, value: bytes) -> None:
    connection.execute("INSERT OR REPLACE INTO entries VALUES (?, ?)", (key, value))


def _is_retryable(error: sqlite3.DatabaseError | OSError) -> bool:
    if isinstance(error, OSError):
        return isinstance(error, BlockingIOError)
    return error.sqlite_errorcode & 0xFF in RETRYABLE_CODES


class _Session:
    """A connection that opens on first use and runs one operation at a time in a thread."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._connection: sqlite3.Connection | None = None
        self._lock = asyncio.Lock()

    async def run_operation(self, operation: Callable[[sqlite3.Connection], Result]) -> Result:
        deadline = get_loop_time() + OPERATION_TIMEOUT
        while True:
            try:
                async with self._lock:
                    return await run_blocking(lambda: operation(self._open_connection()))
            except (sqlite3.DatabaseError, OSError) as error:
                # SQLite bypasses its busy handler where waiting could deadlock, as when two
                # processes enable WAL mode at once, so the retry loop is here.
                if not _is_retryable(error) or get_loop_time() >= deadline:
                    raise UnavailableError(f"SQLite database {self._path}: {error}") from error
            await asyncio.sleep(RETRY_INTERVAL)

    async def close(self) -> None:
        async with self._lock:
            if self._connection is not None:
                connection, self._connection = self._connection, None
                await run_blocking(connection.close)

    def _open_connection(self) -> sqlite3.Connection:
        if self._connection is None:
            self._path.parent.mkdir(parents=True, exist_ok=True)
            connection = sqlite3.connect(
                self._path, timeout=BUSY_TIMEOUT, isolation_level=None, check_same_thread=False
            )
            try:
                connection.executescript(SETUP_SCRIPT)
            except sqlite3.DatabaseError:
                connection.close()
                raise
            self._connection = connection
        return self._connection


class SqliteStore:
    """Reads have their own connection, so that they never wait for the fsync of a write."""

    def __init__(self, path: Path) -> None:
        self.replica_count = 1
        self._reader = _Session(path)
        self._writer = _Session(path)
        self._lock_path = Path(f"{path}-lock")
        self._path = path

    async def read_store_id(self) -> str:
        def hash_location(connection: sqlite3.Connection) -> str:
            location = b"%d %s" % (self._path.stat().st_ino, bytes(self._path.resolve()))
            return xxh3_64_hexdigest(location)

        return await self._reader.run_operation(hash_location)  # The session creates the file.

    async def read_value(self, key: str) -> bytes | None:
        return await self._reader.run_operation(lambda connection: _select_value(connection, key))

    async def swap_value(self, key: str, expected: bytes | None, value: bytes) -> bytes | None:
        def swap_row(connection: sqlite3.Connection) -> bytes | None:
            with self._exclude_writers(), connection:
                connection.execute("BEGIN IMMEDIATE")
                if (current := _select_value(connection, key)) != expected:
                    return current
                _replace_value(connection, key, value)
                return value

        return await self._writer.run_operation(swap_row)

    async def put_value(self, key: str, value: bytes) -> None:
        def put_row(connection: sqlite3.Connection) -> None:
            # A repeated registration takes no write lock, which a paused process would retain.
            if _select_value(connection, key) != value:
                with self._exclude_writers():
                    _replace_value(connection, key, value)

        await self._writer.run_operation(put_row)

    async def list_values(self, prefix: str) -> dict[str, bytes]:
        query = "SELECT key, value FROM entries WHERE key >= ? AND key < ? ORDER BY key"
        bounds = prefix, prefix + "\U0010ffff"
        return await self._reader.run_operation(
            lambda connection: dict(connection.execute(query, bounds))
        )

    async def delete_value(self, key: str) -> None:
        def delete_row(connection: sqlite3.Connection) -> None:
            with self._exclude_writers():
                connection.execute("DELETE FROM entries WHERE key = ?", (key,))

        await self._writer.run_operation(delete_row)

    async def close(self) -> None:
        await self._reader.close()
        await self._writer.close()

    @contextlib.contextmanager
    def _exclude_writers(self) -> Iterator[None]:
        """Unlike SQLite's write lock, this one also covers the checkpoint that follows a commit.

        Up to SQLite 3.51.2, a commit during another connection's checkpoint can be lost (the
        "WAL-reset bug").
        """
        with self._lock_path.open("ab") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            yield
