"""Slows or pauses one local worker process, in the scenario that each job's model name selects.

Start one injector beside each worker, with ranks from 0 to the worker count minus 1.
"""

import argparse
import math
import os
import random
import signal
import threading
import time

from dualgap import Client
from dualgap.protocol.api import JobStatus
from dualgap.protocol.records import JobOptions

SLOWDOWN = 5
RUN_SECONDS = 0.004
LOSS_ROUND = 2


def select_state(options: JobOptions, round_count: int, rank: int, worker_count: int) -> str:
    """Return "running", "slow" or "paused". All injectors draw the same sample of ranks."""

    def is_sampled(fraction: float, seed: int) -> bool:
        count = math.ceil(fraction * worker_count)
        return rank in random.Random(f"{options.job_id}/{seed}").sample(range(worker_count), count)

    if options.model == "slow" and is_sampled(0.01, 0):
        return "slow"
    if options.model == "rotating" and is_sampled(0.05, round_count):
        return "slow"
    if options.model == "lost" and round_count >= LOSS_ROUND and is_sampled(0.3, 0):
        return "paused"
    return "running"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", required=True)
    for name in ("--pid", "--rank", "--workers"):
        parser.add_argument(name, type=int, required=True)
    arguments = parser.parse_args()
    state = "running"

    def update_state(status: JobStatus) -> None:
        nonlocal state
        job = status.job
        state = select_state(job.options, job.round_count, arguments.rank, arguments.workers)

    def throttle_worker() -> None:
        while True:
            if state != "running":
                os.kill(arguments.pid, signal.SIGSTOP)
                time.sleep((SLOWDOWN - 1) * RUN_SECONDS)
                while state == "paused":
                    time.sleep(RUN_SECONDS)
                os.kill(arguments.pid, signal.SIGCONT)
            time.sleep(RUN_SECONDS if state != "running" else SLOWDOWN * RUN_SECONDS)

    threading.Thread(target=throttle_worker, daemon=True).start()
    try:
        with Client(arguments.cluster, retry_timeout=600) as client:
            while True:
                for job in client.list_jobs():
                    if job.is_active:
                        update_state(JobStatus(job, ()))
                        client.wait_for_job(job.options.job_id, update_state)
                        state = "running"
                time.sleep(0.25)
    finally:
        os.kill(arguments.pid, signal.SIGCONT)


if __name__ == "__main__":
    main()
