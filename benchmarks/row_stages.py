"""Times each stage of one worker's rows, for any release, through its commands.

    python -m benchmarks.row_stages --directory DIR [--product VENV] [-- FILES IMPORT_OPTIONS]

The first run imports the files into a cluster in DIR. Each run starts that cluster, so the worker
has the rows only on its disk. Times are nanoseconds per row, multiplied by the number of threads.
"""

import argparse
import json
import re
import statistics
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

import psutil

from benchmarks.measurements import print_result

NAME = "rows"
# These follow the worker's scan in a round.
LATER_PHASES = "encode", "push", "sum", "step", "fsync"
Reply = dict[str, Any]


def run_command(product: Path, *arguments: object) -> Reply:
    """A job that reaches its limit of rounds has the status 3, and still prints its result."""
    command = [product / "bin/dualgap", *map(str, arguments), "--json"]
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode not in (0, 3):
        raise RuntimeError(f"{arguments[0]}: status {result.returncode} {result.stderr}")
    return json.loads(result.stdout)


def compute_job_seconds(job: Reply) -> dict[str, float]:
    """The first round has the statistics, and the evaluation follows the last one."""
    rounds = job["round_history"]
    first, *passes = (item["phase_seconds"] for item in rounds)
    scan_seconds = first["pass"] + sum(first[name] for name in LATER_PHASES)
    return {
        "load": rounds[0]["elapsed_seconds"] - scan_seconds,
        "statistics": first["pass"],
        "pass": statistics.median(item["pass"] for item in passes),
        "round": statistics.median(item["workers"] for item in passes),
        "evaluation": job["train_seconds"] - rounds[-1]["elapsed_seconds"],
        "job": job["train_seconds"],
    }


def read_memory_bytes(process: psutil.Process, prefix: str) -> dict[str, int]:
    """Mapped blocks count as file pages."""
    status = Path(f"/proc/{process.pid}/status").read_text()
    sizes = {name: 1024 * int(size) for name, size in re.findall(r"(\w+):\s+(\d+) kB", status)}
    fields = {"heap": "RssAnon", "file": "RssFile", "peak": "VmHWM"}
    return {f"{prefix}_{name}": sizes[field] for name, field in fields.items()}


def measure_stages(arguments: argparse.Namespace, cluster: Reply) -> None:
    def run_client(*words: object) -> Reply:
        return run_command(arguments.product, *words, f"--cluster={cluster['url']}")

    def time_command(name: str, *words: object) -> Reply:
        start_time, cpu_seconds = time.perf_counter(), sum(worker.cpu_times()[:2])
        reply = run_client(*words)
        seconds[name] = time.perf_counter() - start_time
        worker_seconds[name] = sum(worker.cpu_times()[:2]) - cpu_seconds
        return reply

    (worker,) = (
        psutil.Process(node["pid"]) for node in cluster["nodes"] if node["role"] == "worker"
    )
    seconds, worker_seconds = dict[str, float](), dict[str, float]()
    model, dataset = f"--model={NAME}", f"--dataset={NAME}"
    row_count = run_client("dataset", "show", NAME)["row_count"]
    memory = read_memory_bytes(worker, "idle")
    options = "--l2=40/n", "--gap=1e-9", f"--max-rounds={arguments.rounds}"
    job = run_client("job", "show", time_command("job", "train", model, dataset, *options)["job"])
    memory |= read_memory_bytes(worker, "job")
    metrics = time_command("evaluate", "evaluate", model, "--version=latest", dataset)
    report = time_command("audit", "audit", model, "--version=latest", "--on-workers")
    if report["mismatches"] or abs(metrics["objective"] - job["primal"]) > 1e-6:
        raise RuntimeError(f"the job has primal={job['primal']}, but {metrics=} and {report=}")
    seconds |= compute_job_seconds(job)
    feature_count = job["round_history"][-1]["traffic"]["touched_features"]
    print_result("size", {"rows": row_count, "features": feature_count, "gap": f"{job['gap']:.2e}"})
    for name, values, factor in (
        ("elapsed_core_ns_per_row", seconds, 1e9 * arguments.threads),
        ("worker_cpu_ns_per_row", worker_seconds, 1e9),
        ("worker_bytes_per_row", memory, 1),
    ):
        print_result(
            name, {key: round(factor * value / row_count) for key, value in values.items()}
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--product", type=Path, default=sys.prefix, help="a virtual environment")
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--rounds", type=int, default=4)
    parser.add_argument("import_arguments", nargs="*")
    arguments = parser.parse_args()
    product, directory = arguments.product, f"--directory={arguments.directory}"
    start = "cluster", "start", directory, "--workers=1", f"--threads={arguments.threads}"
    try:
        cluster = run_command(product, *start)
        if arguments.import_arguments:
            options = f"--dataset={NAME}", f"--cluster={cluster['url']}"
            run_command(product, "import", *arguments.import_arguments, *options)
            run_command(product, "train", f"--model={NAME}", "--max-rounds=1", *options)
            run_command(product, "cluster", "stop", directory)
            cluster = run_command(product, *start)
        measure_stages(arguments, cluster)
    finally:
        run_command(product, "cluster", "stop", directory)


if __name__ == "__main__":
    main()
