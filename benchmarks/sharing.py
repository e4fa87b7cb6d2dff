"""Measures how jobs delay each other, on any release from 0.3.0 on.

    python -m benchmarks.sharing --directory DIR [--product CHECKOUT/.venv]

The cluster is that of `benchmarks.stragglers`. Its data stays in DIR, so a later series with the
same product needs no import. Each row is the time of a job from its submission until the client
sees its end, and its ratio to the same job alone. Every job must be certified.
"""

import argparse
import os
import shutil
import signal
import statistics
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from benchmarks.stragglers.cluster import Cluster

SMALL_ROW_COUNT, SMALL_JOB_COUNT = 20_000, 5
MARKET_FRACTIONS = (0.4, 0.15, 0.1, 0.07, 0.06, 0.05, 0.04, 0.035, 0.03, 0.025, 0.02, 0.02)
# They stand for two labels, which release 0.3.0 cannot select.
MARKET_PENALTIES = "10/n", "20/n"
LARGE = {"model": "large", "dataset": "large", "l2": "1/n"}
WARM = LARGE | {"warm_start": True}
# The name of a row, its seconds, and those of the same job alone.
Row = tuple[str, float, float]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--directory", type=Path, required=True)
    add("--product", type=Path, default=Path(sys.prefix), help="the measured virtual environment")
    add("--rows", type=int, default=16_000_000, help="of the large job (default: %(default)s)")
    add("--market-rows", type=int, default=2_000_000, help="of all markets (default: %(default)s)")
    add("--workers", type=int, default=8, help="default: %(default)s")
    add("--repeats", type=int, default=3, help="default: %(default)s")
    add("--base-port", type=int, default=7500, help="16 ports from here (default: %(default)s)")
    return parser.parse_args()


def import_datasets(cluster: Cluster, arguments: argparse.Namespace) -> None:
    row_counts = {"large": arguments.rows, "small": SMALL_ROW_COUNT} | {
        f"market-{index}": round(fraction * arguments.market_rows)
        for index, fraction in enumerate(MARKET_FRACTIONS)
    }
    directory = arguments.directory / "generated"
    for seed, (name, row_count) in enumerate(row_counts.items()):
        options = "--schema=criteo", f"--rows={row_count}", "--features=200000", f"--seed={seed}"
        command = [Path(sys.prefix) / "bin/dualgap", "generate", directory, *options]
        command.append(f"--partitions={max(1, row_count // 40_000)}")
        subprocess.run(command, check=True, capture_output=True)
        cluster.run_command("import", directory, f"--dataset={name}")
        shutil.rmtree(directory)


def time_job(cluster: Cluster, options: dict[str, Any], delay: float = 0.0) -> float:
    time.sleep(delay)
    start_time = time.monotonic()
    job = cluster.run_job(options)
    if job["state"] != "certified":
        raise RuntimeError(f"job {job['id']} is {job['state']}: {job['reason']}")
    return time.monotonic() - start_time


def measure_rows(cluster: Cluster, executor: ThreadPoolExecutor) -> Iterator[Row]:
    def time_jobs(jobs: list[dict[str, Any]], delays: list[float]) -> list[float]:
        return list(executor.map(lambda *item: time_job(cluster, *item), jobs, delays))

    small = [{"model": f"small-{i}", "dataset": "small"} for i in range(SMALL_JOB_COUNT)]
    small_seconds = statistics.median(time_job(cluster, job) for job in small)
    time_job(cluster, LARGE)  # Loads the rows.
    large_seconds, warm_seconds = time_job(cluster, LARGE), time_job(cluster, WARM)
    time_job(cluster, LARGE)
    time_job(cluster, small[0])
    yield "A warm start after a small job", time_job(cluster, WARM), warm_seconds

    seconds = time_jobs([LARGE, *small], [0.0] + [large_seconds / 6] * SMALL_JOB_COUNT)
    yield "The slowest of five small jobs beside a large one", max(seconds[1:]), small_seconds
    yield "That large job", seconds[0], large_seconds

    urgent = [job | {"priority": 1} for job in small]
    delays = [large_seconds * (index + 1) / 6 for index in range(SMALL_JOB_COUNT)]
    seconds = time_jobs([LARGE, *urgent], [0.0, *delays])
    yield "The slowest of five with a higher priority", max(seconds[1:]), small_seconds
    yield "The large job, which each of them suspends", seconds[0], large_seconds

    markets = [
        {"model": f"market-{index}-{l2[:2]}", "dataset": f"market-{index}", "l2": l2}
        for l2 in MARKET_PENALTIES
        for index in range(len(MARKET_FRACTIONS))
    ]
    serial_seconds, start_time = sum(time_job(cluster, job) for job in markets), time.monotonic()
    # 24 clients that poll at once would occupy the leader.
    submit_job = partial(cluster.call_api, "/v1/jobs")
    jobs = [job | {"id": f"{job['model']}-{time.time_ns()}"} for job in markets]
    list(executor.map(submit_job, jobs))
    for job in jobs:
        time_job(cluster, job)  # Attaches to it.
    yield "24 models together, against one by one", time.monotonic() - start_time, serial_seconds


def main() -> None:
    arguments, results = parse_arguments(), defaultdict[str, list[tuple[float, float]]](list)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    cores, directory = sorted(os.sched_getaffinity(0)), arguments.directory.resolve()
    other_cores = cores[arguments.workers :] or cores
    nodes = arguments.base_port, arguments.workers, cores[: arguments.workers], other_cores
    with (
        Cluster(directory, arguments.product, *nodes) as cluster,
        ThreadPoolExecutor(len(MARKET_FRACTIONS) * len(MARKET_PENALTIES)) as executor,
    ):
        cluster.restart_nodes(cluster.workers)
        if not (marker_path := directory / "imported").exists():
            import_datasets(cluster, arguments)
            marker_path.touch()
        for _ in range(arguments.repeats):
            for name, seconds, alone_seconds in measure_rows(cluster, executor):
                print(f"{name}: {seconds:.2f} s, alone {alone_seconds:.2f} s", file=sys.stderr)
                results[name].append((seconds, alone_seconds))
    print("| | Seconds | Alone | Ratios |\n|---|---|---|---|")
    for name, pairs in results.items():
        columns = *zip(*pairs, strict=True), [seconds / alone for seconds, alone in pairs]
        cells = (", ".join(f"{value:.2f}" for value in column) for column in columns)
        print("|", " | ".join([name, *cells]), "|")


if __name__ == "__main__":
    main()
