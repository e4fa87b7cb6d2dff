"""Runs the main job in each straggler scenario in turn, and prints the times.

none: no straggler. slow: 1% of the workers are 5x slower. rotating: another 5% are 5x slower in
each round. lost: 30% are paused from round 3 until the job ends.
"""

import argparse
import statistics
import time
from collections.abc import Callable

from msgspec.structs import replace

from dualgap import Client
from dualgap.client.jobs import create_job_options
from dualgap.protocol.api import JobStatus
from dualgap.protocol.records import JobOptions

SCENARIOS = ["none", "rotating", "slow", "lost"]
# Receives the job, whose model name is the scenario, and the number of committed rounds.
RoundCallback = Callable[[JobOptions, int], None]


def add_series_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=SCENARIOS)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument(
        "--no-preload", action="store_true", help="omit the untimed job that loads the rows"
    )
    parser.add_argument("--verbose", action="store_true", help="print the phases of each round")


def wait_for_readmission(client: Client) -> None:
    while any(not node.is_live or node.is_suspended for node in client.get_status().nodes):
        time.sleep(0.5)


def run_job(
    client: Client, dataset: str, scenario: str, max_rounds: int, on_round: RoundCallback
) -> JobStatus:
    wait_for_readmission(client)
    options = create_job_options(scenario, dataset, l2="10/n", timeout=300, max_rounds=max_rounds)
    on_round(options, 0)
    client.submit_job(options)
    client.wait_for_job(options.job_id, lambda status: on_round(options, status.job.round_count))
    on_round(replace(options, model="none"), 0)
    return client.get_job(options.job_id)


def print_rounds(status: JobStatus) -> None:
    for record in status.rounds:
        phases = " ".join(f"{name}={value:.2f}" for name, value in record.phase_seconds.items())
        print(
            f"  {record.elapsed_seconds:.2f} workers={record.included_workers} {phases}",
            *(f"{seconds:.2f}" for _, seconds in record.slowest_workers),
        )


def describe_disturbances(status: JobStatus) -> str:
    """Return the fewest workers of a pass, and the mean count of blocks in incomplete passes."""
    passes = [record for record in status.rounds if record.version][1:]
    worker_count = min(record.included_workers for record in passes)
    block_count = statistics.mean(record.unevaluated_block_count for record in passes)
    return f"workers={worker_count} incomplete_blocks={block_count:.0f}"


def run_series(
    client: Client, dataset: str, arguments: argparse.Namespace, on_round: RoundCallback
) -> None:
    seconds: dict[str, list[float]] = {scenario: [] for scenario in arguments.scenarios}
    for scenario in arguments.scenarios * arguments.repeats:
        if not arguments.no_preload:
            run_job(client, dataset, "none", 1, on_round)
        status = run_job(client, dataset, scenario, 200, on_round)
        job = status.job
        seconds[scenario].append(job.elapsed_seconds)
        if arguments.verbose:
            print_rounds(status)
        print(
            f"{scenario}: {job.state} rounds={job.round_count} seconds={job.elapsed_seconds:.2f}",
            describe_disturbances(status),
            flush=True,
        )
    for scenario, values in seconds.items():
        print(f"{scenario}: median_seconds={statistics.median(values):.2f}")
