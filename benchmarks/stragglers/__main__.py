"""Times a job with slow, lost and added nodes, relative to the undisturbed job.

    dualgap generate DATA --schema criteo --rows 16000000 --features 200000 --partitions 400
    python -m benchmarks.stragglers DATA --directory DIR [--product CHECKOUT/.venv]

The cluster has three metadata nodes, coordinators and servers, and workers with one thread. Its
data stays in DIR, so a later series with the same product needs no import. Before each run, the
coordinators and workers restart, and an untimed job loads the rows. A fraction of the workers is
at least one. "ideal" is the ratio if a fault cost only the capacity that it takes away.
"""

import argparse
import os
import signal
import statistics
import sys
import time
from dataclasses import dataclass
from pathlib import Path

from benchmarks.measurements import print_result
from benchmarks.stragglers.cluster import Cluster, Reply
from benchmarks.stragglers.injector import SCENARIOS, Injector

UNDISTURBED = "undisturbed"
JOBS = {
    "l2": {"l2": "10/n"},
    "l1": {"l1": "10/n"},
    "warm": {"l2": "10/n", "dataset": ["common", "new"], "warm_start": True},
}
# The warm job replaces this fraction of the files.
WINDOW_STEP = 0.05


@dataclass(frozen=True)
class Run:
    scenario: str
    job: Reply
    injector: Injector


def parse_cores(text: str) -> list[int]:
    first, _, last = text.partition("-")
    return list(range(int(first), int(last or first) + 1))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="\n".join(f"{name:12} {text}" for name, text in SCENARIOS.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add("data", type=Path, help="a directory of at least three partition files")
    add("--directory", type=Path, required=True, help="for the nodes' data and logs")
    add("--product", type=Path, default=sys.prefix, help="the measured virtual environment")
    add("--scenarios", nargs="*", choices=SCENARIOS, default=list(SCENARIOS), metavar="NAME")
    add("--job", choices=JOBS, default="l2")
    add("--penalty", help="the job's l1 or l2 (default: 10/n)")
    add("--workers", type=int, default=8, help="pinned, if each can have an available core")
    add("--other-cores", type=parse_cores, metavar="FIRST-LAST", help="for the other nodes")
    add("--repeats", type=int, default=3)
    add("--idle-seconds", type=float, default=0.0, help="before each job, to fetch spare copies")
    add("--seed", type=int, default=0, help="selects the affected nodes")
    add("--base-port", type=int, default=13000, help="the first of 16")
    add("--audit", action="store_true", help="audit each job's model")
    add("--verbose", action="store_true", help="print the phases of each round")
    return parser.parse_args()


def import_datasets(cluster: Cluster, data: Path) -> None:
    paths = sorted(data.iterdir())
    count = max(1, round(WINDOW_STEP * len(paths)))
    datasets = {"common": paths[count:-count], "old": paths[:count], "new": paths[-count:]}
    cluster.restart_nodes(cluster.workers)
    for name, files in datasets.items():
        cluster.run_command("import", *files, f"--dataset={name}")


def measure_run(
    cluster: Cluster, scenario: str, round_seconds: float, seed: int, arguments: argparse.Namespace
) -> Run:
    options = {"model": f"model-{time.time_ns()}", "dataset": ["old", "common", "new"]}
    options |= {"gap": 1e-4, "timeout": 300, **JOBS[arguments.job]}
    options |= {
        key: arguments.penalty for key in ("l1", "l2") & options.keys() if arguments.penalty
    }
    is_warm = arguments.job == "warm"
    injector = Injector(cluster, scenario, round_seconds, 1 if is_warm else 2, seed)
    cluster.restart_nodes(injector.list_initial_workers())
    changes = {"dataset": ["old", "common"], "warm_start": False} if is_warm else {"max_rounds": 1}
    with Injector(cluster, scenario if scenario == "known_slow" else UNDISTURBED, 0.0, 0, seed):
        cluster.run_job(options | changes)
    time.sleep(arguments.idle_seconds)
    with injector:
        job = cluster.run_job(options, injector.handle_poll)
    fields = {key: job[key] for key in ("state", "rounds", "train_seconds")}
    print_result(scenario, fields)
    for record in job["round_history"] if arguments.verbose else ():
        phases = (f"{name}={seconds:.2f}" for name, seconds in record["phase_seconds"].items())
        print(f"  {record['elapsed_seconds']:.2f} included={record['included_workers']}", *phases)
    if arguments.audit:
        cluster.restart_nodes(cluster.workers)
        cluster.run_command("audit", f"--model={options['model']}", "--on-workers")
    cluster.run_command("model", "delete", options["model"])
    return Run(scenario, job, injector)


def print_table(runs: list[Run]) -> None:
    median = statistics.median
    baseline = median(run.job["train_seconds"] for run in runs if run.scenario == UNDISTURBED)
    print(
        "| Scenario | Certified | Seconds | Ratio | Worst | Ideal | Rounds |\n" + "|---" * 7 + "|"
    )
    for scenario in dict.fromkeys(run.scenario for run in runs):
        group = [run for run in runs if run.scenario == scenario]
        seconds = [run.job["train_seconds"] for run in group]
        ideal = median(run.injector.compute_ideal_seconds(baseline) for run in group)
        cells = [
            f"{sum(run.job['state'] == 'certified' for run in group)}/{len(group)}",
            f"{median(seconds):.1f}",
            *(f"{value / baseline:.2f}" for value in (median(seconds), max(seconds), ideal)),
            ", ".join(str(run.job["rounds"]) for run in group),
        ]
        print("|", " | ".join([scenario, *cells]), "|")


def main() -> None:
    arguments, runs = parse_arguments(), list[Run]()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    cores, directory = sorted(os.sched_getaffinity(0)), arguments.directory.resolve()
    other_cores = arguments.other_cores or cores[arguments.workers :] or cores
    worker_cores = [core for core in cores if core not in other_cores] or cores
    os.sched_setaffinity(0, other_cores)
    with Cluster(
        directory,
        arguments.product,
        arguments.base_port,
        arguments.workers,
        worker_cores,
        other_cores,
    ) as cluster:
        if not (marker_path := directory / "imported").exists():
            import_datasets(cluster, arguments.data)
            marker_path.touch()
        round_seconds = 0.0
        for seed in range(arguments.seed, arguments.seed + arguments.repeats):
            for scenario in UNDISTURBED, *arguments.scenarios:
                runs.append(run := measure_run(cluster, scenario, round_seconds, seed, arguments))
                if scenario == UNDISTURBED:
                    round_seconds = run.job["train_seconds"] / run.job["rounds"]
    print_table(runs)


if __name__ == "__main__":
    main()
