"""Compare dualgap with the fastest peer on real datasets, on the cores of this process.

python -m benchmarks.peers.real DIRECTORY [--datasets NAME ...] [--problems NAME ...]

DIRECTORY has one subdirectory of .npz partitions per dataset, with labels 0 and 1. Every solver
starts from zero with its rows in memory. dualgap's time ends at a certified gap of 1e-4. A peer's
is that of the least effort that comes within 1e-4 of dualgap's objective value at a gap of 1e-5.
"""

import argparse
import json
import math
import multiprocessing
import statistics
import time
import warnings
from multiprocessing.connection import Connection
from pathlib import Path

import numpy as np
from scipy import sparse

from benchmarks.peers.real_solvers import PROBLEMS
from benchmarks.peers.task import TARGET_ERROR, Part
from dualgap import Client, LocalCluster
from dualgap.client.jobs import create_job_options

REFERENCE_GAP = 1e-5
EFFORT_GROWTH = 1.25
MAX_EFFORT = 10**6


def load_rows(directory: Path) -> Part:
    files = list(map(np.load, sorted(directory.glob("*.npz"))))
    parts = [
        sparse.csr_matrix((file["data"], file["indices"], file["indptr"]), tuple(file["shape"]))
        for file in files
    ]
    labels = np.concatenate([file["labels"] for file in files])
    return sparse.vstack(parts, "csr", np.float64), 2.0 * labels - 1


def measure_dualgap(directory: Path, arguments: argparse.Namespace) -> dict[str, dict]:
    results = {}
    with LocalCluster.start(None, arguments.workers) as cluster, Client(cluster.urls) as client:
        client.import_files("rows", directory)
        for name in arguments.problems:
            problem = PROBLEMS[name][0]
            jobs = []
            for gap in [REFERENCE_GAP, *[TARGET_ERROR] * arguments.repeats]:
                options = create_job_options(
                    name,
                    "rows",
                    loss=problem.loss,
                    l1=f"{problem.l1_sum}/n",
                    l2=f"{problem.l2_sum}/n",
                    gap=gap,
                    timeout=arguments.timeout,
                )
                jobs.append(client.wait_for_job(client.submit_job(options).options.job_id))
            reference, *timed = jobs
            results[name] = {
                "optimum": min(job.evaluated_version.primal for job in jobs),
                "reference_gap": reference.evaluated_version.gap,
                "certified": all(job.state == "certified" for job in timed),
                "rounds": statistics.median(job.round_count for job in timed),
                "seconds": statistics.median(job.elapsed_seconds for job in timed),
            }
    return results


def serve_peer(connection: Connection, directory: Path, problem_name: str, peer: str) -> None:
    """Answer each effort with the seconds that it took, and then with the objective value."""
    warnings.simplefilter("ignore")  # An iteration limit causes a ConvergenceWarning.
    problem, peers = PROBLEMS[problem_name]
    rows = load_rows(directory)
    train_model = peers[peer](problem, rows)
    connection.send(None)
    while True:
        effort = connection.recv()
        start_time = time.perf_counter()
        weights = train_model(effort)
        connection.send(time.perf_counter() - start_time)
        connection.send(problem.compute_value(rows, weights))


def measure_peer(
    directory: Path, problem_name: str, peer: str, optimum: float, repeats: int, timeout: float
) -> dict:
    """seconds is None if no run of at most timeout seconds comes within TARGET_ERROR."""
    context = multiprocessing.get_context("spawn")
    connection, peer_connection = context.Pipe()
    process = context.Process(
        target=serve_peer, args=(peer_connection, directory, problem_name, peer)
    )
    process.start()
    peer_connection.close()
    effort, error, samples = 1, None, []
    try:
        connection.recv()
        while len(samples) < repeats and effort < MAX_EFFORT:
            connection.send(effort)
            if not connection.poll(timeout):
                break
            seconds, error = connection.recv(), connection.recv() - optimum
            if error <= TARGET_ERROR or samples:
                samples.append(seconds)
            else:
                effort = math.ceil(effort * EFFORT_GROWTH)
    finally:
        process.kill()
        process.join()
    seconds = statistics.median(samples) if samples else None
    return {"seconds": seconds, "effort": effort, "error": error}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--datasets", nargs="+", help="default: all subdirectories")
    parser.add_argument("--problems", nargs="+", choices=PROBLEMS, default=list(PROBLEMS))
    parser.add_argument("--peers", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--workers", type=int, default=1, help="they share the cores")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--timeout", type=float, default=20, help="seconds per training run")
    arguments = parser.parse_args()
    for dataset in arguments.datasets or sorted(
        path.name for path in arguments.directory.iterdir()
    ):
        directory = arguments.directory / dataset
        for name, result in measure_dualgap(directory, arguments).items():
            record = {"dataset": dataset, "problem": name, "dualgap": result}
            timeout = arguments.timeout
            for peer in PROBLEMS[name][1] if arguments.peers else ():
                record[peer] = measure_peer(
                    directory, name, peer, result["optimum"], arguments.repeats, timeout
                )
                timeout = record[peer]["seconds"] or timeout  # Only the fastest peer counts.
            print(json.dumps(record), flush=True)


if __name__ == "__main__":
    main()
