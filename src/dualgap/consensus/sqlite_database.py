"""Blocking operations on a SQLite store, and the program that runs them for another process.

Only the holder of SQLite's write lock can release it. So a node has a child process perform its
writes, which completes each one even if the node is paused meanwhile. This file runs as that
child's script, without site packages, and so imports only the standard library.
"""

import contextlib
import fcntl
import os
import pickle
import sqlite3
import sys
from collections.abc import Callable, Iterator
from typing import TypeVar

Result = TypeVar("Result")

BUSY_TIMEOUT = 0.1
# A larger value that takes a page leaves MIN_FREE_PAGE_COUNT pages for small ones on a full disk.
MAX_SMALL_VALUE_SIZE = 512
MIN_FREE_PAGE_COUNT = 16
RESERVED_PAGE_COUNT = 32  # Free pages that the file keeps while its disk has space.
MAX_SPLIT_PAGE_COUNT = 8  # Further pages that adding the reserve may take, as for B-tree splits.
# In WAL mode readers do not block the writer. With synchronous=NORMAL, a power loss can discard the
# last transactions, but corrupts nothing. The witnesses then restore the root pointer.
SETUP_SCRIPT = """
    PRAGMA synchronous = NORMAL;
    PRAGMA journal_mode = WAL;
    CREATE TABLE IF NOT EXISTS entries (key TEXT PRIMARY KEY, value BLOB NOT NULL) WITHOUT ROWID;
"""


class SqliteDatabase:
    """A connection that opens on first use, for one operation at a time."""

    def __init__(self, path: str) -> None:
        self._path = path
        self._connection: sqlite3.Connection | None = None
        # Closed only after the connection, because that releases this process's locks on the file.
        self._descriptor: int | None = None

    def read_value(self, key: str) -> bytes | None:
        query = "SELECT value FROM entries WHERE key = ?"
        rows = self.open_connection().execute(query, (key,)).fetchall()
        return rows[0][0] if rows else None

    def list_values(self, prefix: str) -> dict[str, bytes]:
        query = "SELECT key, value FROM entries WHERE key >= ? AND key < ? ORDER BY key"
        return dict(self.open_connection().execute(query, (prefix, prefix + "\U0010ffff")))

    def swap_value(self, key: str, expected: bytes | None, value: bytes) -> bytes | None:
        def write_value(_: sqlite3.Connection) -> bytes | None:
            if (current := self.read_value(key)) != expected:
                return current
            self._write_value(key, value)
            return value

        return self._run_transaction(write_value)

    def put_value(self, key: str, value: bytes) -> None:
        self._run_transaction(lambda _: self._write_value(key, value))

    def delete_value(self, key: str) -> None:
        query = "DELETE FROM entries WHERE key = ?"
        self._run_transaction(lambda connection: connection.execute(query, (key,)))

    def close(self) -> None:
        if self._connection is not None:
            connection, self._connection = self._connection, None
            connection.close()
        if self._descriptor is not None:
            descriptor, self._descriptor = self._descriptor, None
            os.close(descriptor)

    def open_connection(self) -> sqlite3.Connection:
        if self._connection is None:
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

    def _write_value(self, key: str, value: bytes) -> None:
        """Raises OSError, which rolls back, if the database file cannot grow to hold value."""
        connection = self.open_connection()
        previous_size, previous_value = self._read_database_size(), self.read_value(key)
        used_page_count = self._count_used_pages()
        connection.execute("DELETE FROM entries WHERE key = ?", (key,))  # This frees its pages.
        connection.execute("INSERT INTO entries VALUES (?, ?)", (key, value))
        if len(value) > max(MAX_SMALL_VALUE_SIZE, len(previous_value or b"")):
            self._add_free_pages(is_required=self._count_used_pages() > used_page_count)
        elif connection.execute("PRAGMA page_count").fetchall()[0][0] < RESERVED_PAGE_COUNT:
            self._add_free_pages(is_required=False)
        if (size := self._read_database_size()) > previous_size:
            self._reserve_space(size)

    def _read_database_size(self) -> int:
        query = "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size"
        return int(self.open_connection().execute(query).fetchall()[0][0])

    def _count_used_pages(self) -> int:
        query = "SELECT page_count - freelist_count FROM pragma_page_count, pragma_freelist_count"
        return int(self.open_connection().execute(query).fetchall()[0][0])

    def _add_free_pages(self, is_required: bool) -> None:
        """SQLite keeps the pages of a deleted value in the file, and reuses them."""
        connection = self.open_connection()
        free_page_count = connection.execute("PRAGMA freelist_count").fetchall()[0][0]
        if free_page_count < RESERVED_PAGE_COUNT:
            # The space is reserved first, because rolled back pages would still fill the log.
            page_size = connection.execute("PRAGMA page_size").fetchall()[0][0]
            added_size = (RESERVED_PAGE_COUNT + MAX_SPLIT_PAGE_COUNT - free_page_count) * page_size
            try:
                self._reserve_space(self._read_database_size() + added_size)
            except OSError:
                if is_required and free_page_count < MIN_FREE_PAGE_COUNT:
                    raise
                return
            query = "INSERT INTO entries SELECT '', zeroblob(?)"
            connection.execute(query, ((RESERVED_PAGE_COUNT + 1) * page_size,))
            connection.execute("DELETE FROM entries WHERE key = ''")

    def _reserve_space(self, size: int) -> None:
        """A committed page that does not fit fails every checkpoint, so the log is never reused."""
        if self._descriptor is None:
            self._descriptor = os.open(self._path, os.O_RDWR)
        os.posix_fallocate(self._descriptor, 0, size)

    @contextlib.contextmanager
    def _hold_lock_file(self) -> Iterator[None]:
        """Unlike SQLite's write lock, the lock file also covers the checkpoint after a commit.

        Up to SQLite 3.51.2, a commit during another connection's checkpoint can be lost (the
        "WAL-reset bug").
        """
        with open(f"{self._path}-lock", "ab") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            yield

    def _run_transaction(self, write: Callable[[sqlite3.Connection], Result]) -> Result:
        connection = self.open_connection()

        def attempt_transaction() -> Result:
            with connection:
                connection.execute("BEGIN IMMEDIATE")
                return write(connection)

        with self._hold_lock_file():
            try:
                return attempt_transaction()
            except sqlite3.OperationalError as error:
                if error.sqlite_errorcode not in (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR_WRITE):
                    raise
            # The log cannot grow, but the first write after a checkpoint reuses it.
            connection.execute("PRAGMA wal_checkpoint(RESTART)").fetchall()
            return attempt_transaction()


def _serve_parent(database: SqliteDatabase) -> None:
    """Answer each pickled method name and arguments with the result or the exception."""
    with contextlib.suppress(EOFError, pickle.UnpicklingError, BrokenPipeError):
        while True:
            name, arguments = pickle.load(sys.stdin.buffer)
            try:
                result = getattr(database, name)(*arguments)
            except (sqlite3.DatabaseError, OSError) as error:
                result = error
            pickle.dump(result, sys.stdout.buffer)
            sys.stdout.buffer.flush()
    os._exit(0)  # A checkpoint at exit could change the files during a backup.


if __name__ == "__main__":
    _serve_parent(SqliteDatabase(sys.argv[1]))
