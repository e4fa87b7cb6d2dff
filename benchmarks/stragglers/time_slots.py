"""Gives each of many processes a fixed share of a core, as if it had a slower machine of its own.

The kernel's scheduler would give a straggler the time of the workers that have finished. Here the
processes of a core run in turn, and a slot that its process does not use stays idle.
"""

import contextlib
import itertools
import math
import multiprocessing
import os
import signal
import time
from collections.abc import Iterator, MutableSequence, Sequence

import psutil

# A straggler waits five cycles for each reply, which must be short compared with a pass.
CYCLE_SECONDS = 0.01


def set_affinity(pid: int, cores: Sequence[int]) -> None:
    for thread in psutil.Process(pid).threads():
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(thread.id, cores)


def prioritize_main_thread(pid: int) -> None:
    """The main thread receives SIGSTOP, and the others continue until it has run.

    A real-time priority, which needs CAP_SYS_NICE, is the only one that always preempts them.
    """
    os.sched_setscheduler(pid, os.SCHED_FIFO | os.SCHED_RESET_ON_FORK, os.sched_param(1))


def rotate_slots(pids: Sequence[int], core_count: int, periods: Sequence[int]) -> None:
    slot_count, end_time = math.ceil(len(pids) / core_count), time.monotonic()
    slot_seconds = CYCLE_SECONDS / slot_count
    for cycle in itertools.count():
        for slot in range(slot_count):
            ranks = range(len(pids))[slot * core_count :][:core_count]
            running = [
                pids[rank] for rank in ranks if (period := periods[rank]) and cycle % period == 0
            ]
            for pid in running:
                os.kill(pid, signal.SIGCONT)
            end_time = max(end_time, time.monotonic() - slot_seconds / 2) + slot_seconds
            time.sleep(max(0.0, end_time - time.monotonic()))
            for pid in running:
                os.kill(pid, signal.SIGSTOP)


@contextlib.contextmanager
def share_cores(pids: Sequence[int], cores: Sequence[int]) -> Iterator[MutableSequence[int]]:
    """Yield each process's period: it runs in one of that many of its slots, or with 0 in none."""
    periods = multiprocessing.RawArray("i", [1] * len(pids))
    for pid, core in zip(pids, itertools.cycle(cores)):
        set_affinity(pid, [core])
        prioritize_main_thread(pid)
    process = multiprocessing.Process(target=rotate_slots, args=(pids, len(cores), periods))
    process.start()
    try:
        yield periods
    finally:
        process.kill()
        process.join()
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
