"""References to processes that stay valid when a process id is reused."""

import contextlib
import ctypes
import functools
import os
import signal
import sys
import time
from collections.abc import Iterable
from pathlib import Path

import msgspec
import psutil

from dualgap.errors import UnavailableError

EXIT_TIMEOUT_SECONDS = 60.0
EXIT_POLL_SECONDS = 0.002
_LIBC = ctypes.CDLL(None)
_PR_SET_PDEATHSIG = 1


class ProcessIdentity(msgspec.Struct, frozen=True):
    """start_ticks counts hundredths of a second from boot, so setting the clock leaves it valid.

    boot_id is None in the layouts of releases before 0.3.0.
    """

    pid: int
    start_ticks: int
    boot_id: str | None = None


@functools.cache
def _read_boot_id() -> str:
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()


def read_runnable_time() -> float:
    """Return this process's CPU time, plus the seconds that its main thread waited for a core."""
    try:
        wait_nanoseconds = int(Path("/proc/self/schedstat").read_text().split()[1])
    except OSError:  # Without scheduler statistics, a starved process resembles a paused one.
        return time.monotonic()
    return time.process_time() + wait_nanoseconds / 1e9


def identify_process(pid: int) -> ProcessIdentity | None:
    """Return None if the process has exited and has released its sockets and locks."""
    try:
        boot_time, process = psutil.boot_time(), psutil.Process(pid)
        # The main thread becomes a zombie while other threads may still hold the descriptors.
        if process.status() == psutil.STATUS_ZOMBIE and process.num_threads() <= 1:
            return None
        return ProcessIdentity(
            pid, round(100 * (process.create_time() - boot_time)), _read_boot_id()
        )
    except psutil.NoSuchProcess:
        return None


def is_process_running(process: ProcessIdentity | None) -> bool:
    """A paused process counts as running."""
    if process is None or (current := identify_process(process.pid)) is None:
        return False
    return current.start_ticks == process.start_ticks and process.boot_id in (None, current.boot_id)


def kill_process_groups(leaders: Iterable[ProcessIdentity | None]) -> None:
    """Send SIGKILL to the group of each running leader, and wait until the leaders have exited."""
    killed_leaders = []
    for leader in leaders:
        if leader is not None and is_process_running(leader):
            with contextlib.suppress(ProcessLookupError):
                os.killpg(leader.pid, signal.SIGKILL)
            killed_leaders.append(leader)
    deadline = time.monotonic() + EXIT_TIMEOUT_SECONDS
    for leader in killed_leaders:
        while is_process_running(leader):
            if time.monotonic() > deadline:
                raise UnavailableError(
                    f"process {leader.pid} still runs {EXIT_TIMEOUT_SECONDS:.0f} s after SIGKILL"
                )
            time.sleep(EXIT_POLL_SECONDS)


def kill_on_parent_exit(parent_pid: int) -> None:
    """Have Linux send SIGKILL to this process when the thread that forked it exits."""
    if sys.platform == "linux":
        _LIBC.prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
    if os.getppid() != parent_pid:
        signal.raise_signal(signal.SIGKILL)
