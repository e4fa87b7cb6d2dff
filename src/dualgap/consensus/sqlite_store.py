"""A MetadataStore in one SQLite file that all processes of a machine share."""

import asyncio
import contextlib
import pickle
import shutil
import sqlite3
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from xxhash import xxh3_64_hexdigest

from dualgap.consensus import sqlite_database
from dualgap.consensus.metadata import OPERATION_TIMEOUT
from dualgap.errors import ConflictError, UnavailableError
from dualgap.runtime.concurrency import run_blocking
from dualgap.runtime.retries import create_interval_policy, retry_operation

Result = TypeVar("Result")

RETRY_INTERVAL = 0.005
RETRYABLE_CODES = (sqlite3.SQLITE_BUSY, sqlite3.SQLITE_PROTOCOL)
CORRUPTION_CODES = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB)
MIN_FREE_BYTE_COUNT = 64 << 10  # Opening a closed database creates its -shm and -wal files.


def _is_corruption(error: Exception) -> bool:
    return getattr(error, "sqlite_errorcode", 0) & 0xFF in CORRUPTION_CODES


def _is_retryable(error: Exception) -> bool:
    if isinstance(error, sqlite3.DatabaseError):
        return error.sqlite_errorcode & 0xFF in RETRYABLE_CODES
    return isinstance(error, BlockingIOError)


class _WriterProcess:
    """A SqliteDatabase in a child process that starts on demand. Methods block."""

    def __init__(self, path: Path) -> None:
        self._command = [sys.executable, "-I", "-S", sqlite_database.__file__, str(path)]
        self._process: subprocess.Popen[bytes] | None = None

    def call_method(self, name: str, *arguments: object) -> bytes | None:
        process = self._process = self._process or subprocess.Popen(
            self._command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True
        )
        assert process.stdin and process.stdout
        try:
            pickle.dump((name, arguments), process.stdin)
            process.stdin.flush()
            result: bytes | Exception | None = pickle.load(process.stdout)
        except (EOFError, pickle.UnpicklingError, BrokenPipeError) as error:
            self._end_process()
            raise OSError(f"the writer process exited with status {process.returncode}") from error
        if isinstance(result, Exception):
            raise result
        return result

    def close(self) -> None:
        if self._process is not None:
            with contextlib.suppress(OSError):
                self.call_method("close")
        self._end_process()

    def _end_process(self) -> None:
        if self._process is not None:
            process, self._process = self._process, None
            process.kill()
            process.communicate()


class SqliteStore:
    """Reads have their own connection, so that they never wait for a write or its checkpoint."""

    def __init__(self, path: Path) -> None:
        self.replica_count = 1
        self._reader = sqlite_database.SqliteDatabase(str(path))
        self._writer = _WriterProcess(path)
        self._read_lock, self._write_lock = asyncio.Lock(), asyncio.Lock()
        self._path = path
        self._has_directory = False

    async def read_store_id(self) -> str:
        """A node calls this when it starts. Raises ConflictError, which ends it, if the file is
        corrupt."""

        def hash_location() -> str:
            try:
                self._reader.list_values("")  # This creates the file, and reads all used pages.
            except sqlite3.DatabaseError as error:
                if _is_corruption(error):
                    raise ConflictError(self._describe_error(error)) from error
                raise
            location = b"%d %s" % (self._path.stat().st_ino, bytes(self._path.resolve()))
            return xxh3_64_hexdigest(location)

        return await self._run_operation(self._read_lock, hash_location)

    async def read_value(self, key: str) -> bytes | None:
        return await self._run_operation(self._read_lock, lambda: self._reader.read_value(key))

    async def read_recent_value(self, key: str) -> bytes | None:
        return await self.read_value(key)

    async def swap_value(self, key: str, expected: bytes | None, value: bytes) -> bytes | None:
        return await self._run_write("swap_value", key, expected, value)

    async def put_value(self, key: str, value: bytes) -> None:
        await self._run_write("put_value", key, value)

    async def list_values(self, prefix: str) -> dict[str, bytes]:
        return await self._run_operation(self._read_lock, lambda: self._reader.list_values(prefix))

    async def delete_value(self, key: str) -> None:
        await self._run_write("delete_value", key)

    async def probe_members(self) -> dict[str, bool]:
        return {}

    async def close(self) -> None:
        async with self._read_lock, self._write_lock:
            await run_blocking(self._writer.close)
            await run_blocking(self._reader.close)

    def _describe_error(self, error: Exception) -> str:
        """SQLite reports a -shm file that does not fit as a generic I/O error."""
        message = f"SQLite database {self._path}: {error}"
        if _is_corruption(error):
            message += "; stop all nodes and truncate it to 0 bytes, and the servers restore it"
        with contextlib.suppress(OSError):
            if shutil.disk_usage(self._path.resolve().parent).free < MIN_FREE_BYTE_COUNT:
                message += "; its disk is full, so free some space"
        return message

    async def _run_write(self, name: str, *arguments: object) -> bytes | None:
        return await self._run_operation(
            self._write_lock, lambda: self._writer.call_method(name, *arguments)
        )

    async def _run_operation(self, lock: asyncio.Lock, operation: Callable[[], Result]) -> Result:
        async def run_attempt() -> Result:
            if not self._has_directory:
                self._path.parent.mkdir(parents=True, exist_ok=True)
                self._has_directory = True
            async with lock:
                return await run_blocking(operation)

        # SQLite bypasses its busy handler where waiting could deadlock, as when two processes
        # enable WAL mode at once, so the retries are here.
        policy = create_interval_policy(RETRY_INTERVAL, OPERATION_TIMEOUT, _is_retryable)
        try:
            return await retry_operation(run_attempt, (sqlite3.DatabaseError, OSError), policy)
        except (sqlite3.DatabaseError, OSError) as error:
            raise UnavailableError(self._describe_error(error)) from error
