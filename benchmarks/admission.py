"""Run jobs and operations on nodes that have the least memory that admission accepts.

A cgroup enforces the limits of the server and of the worker. It is created in --cgroup, as for
benchmarks.memory_limit. Each stage prints the peaks of their anonymous memory, which include child
processes. The exit status is 1 if a stage fails or a node is killed.

python -m benchmarks.admission DIR --cgroup GROUP [--rows 1000000] [--inputs binary logs]
"""

import argparse
import contextlib
import math
import shlex
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from urllib.request import urlopen

import numpy as np
import psutil

from benchmarks.measurements import print_result
from benchmarks.memory_limit import COMMAND, ROLES, create_cgroup, run_node
from dualgap import Client
from dualgap.cli.role import MIN_MEMORY_LIMIT
from dualgap.cluster.memory_limit import PROCESS_BYTES
from dualgap.ingest.parser_pool import BYTES_PER_THREAD, PARSER_BYTES
from dualgap.protocol.records import JobOptions
from dualgap.runtime.parallel import count_cores
from dualgap.training import memory
from dualgap.training.planning import create_plan

# The multiple of --rows, the entries per row, the features, and whether the entries have values.
MATRICES = {
    "binary": (1, 10, 20_000_000, False),
    "spread": (1, 10, 10**9, False),
    "valued": (0.5, 10, 10_000_000, True),
    "narrow": (30, 2, 2000, False),
}
OBJECTIVES: dict[str, dict[str, str]] = {
    "l2": {"l2": "10/n"},
    "lasso": {"loss": "squared", "l1": "0.1/n"},
    "elastic": {"l1": "0.1/n", "l2": "1/n"},
    "hinge": {"loss": "hinge", "l2": "1/n"},
}
PARTITION_COUNT, LIMITED_ROLES, SAMPLE_SECONDS = 8, ("server", "worker"), 0.01
UNCERTIFIED_STATUS, LIMIT_GRANULARITY, HEARTBEAT_WAIT_SECONDS = 3, 2**20, 2
MIN_IMPORTING_LIMIT = PROCESS_BYTES + PARSER_BYTES + BYTES_PER_THREAD


def write_files(directory: Path, name: str, row_count: int) -> list[str]:
    """Return the options of their import."""
    if name == "logs":
        options = "--schema=logs", f"--rows={4 * row_count}", "--hours=4", "--files-per-hour=1"
        output = subprocess.check_output([*COMMAND, "generate", directory, *options], text=True)
        return shlex.split(output)
    factor, length, feature_count, has_values = MATRICES[name]
    generator, count = np.random.default_rng(0), int(factor * row_count) // PARTITION_COUNT
    directory.mkdir()
    for index in range(PARTITION_COUNT):
        width = feature_count // length
        features = generator.integers(width, size=(count, length)) + width * np.arange(length)
        np.savez(
            directory / f"{index}.npz",
            data=generator.random(features.size, np.float32)
            if has_values
            else np.ones(features.size, bool),
            indices=features.ravel().astype(np.int32),
            indptr=length * np.arange(count + 1),
            shape=[count, feature_count],
            labels=generator.random(count) < 0.2 + 0.2 * (features[:, 0] % 2),
        )
    return []


def compute_limits(client: Client, objective: str) -> dict[str, int]:
    options = JobOptions("job", "model", ("rows",), **OBJECTIVES[objective])  # type: ignore[arg-type]
    problem = create_plan(options, {"rows": client.get_dataset("rows")}, 1, None).problem
    counts = memory.limit_feature_counts(problem, math.inf, problem.nonzero_count)
    feature_bytes = memory.estimate_feature_bytes(problem, counts, count_cores())
    sizes = {
        "server": problem.shard_count * memory.estimate_shard_bytes(problem),
        "worker": memory.estimate_dual_bytes(problem.row_count) + feature_bytes,
    }
    # The worker counts its features exactly, and admission from a sketch.
    return {
        role: max(MIN_MEMORY_LIMIT, PROCESS_BYTES + int(1.05 * size) + LIMIT_GRANULARITY)
        for role, size in sizes.items()
    }


def list_stages(objective: str, files: Path, import_options: list[str]) -> dict[str, list[str]]:
    """A stage has concurrent commands."""
    flags = shlex.join(f"--{key}={value}" for key, value in OBJECTIVES[objective].items())
    train = f"train --dataset rows --model {objective} {flags} --max-rounds 6 --timeout 300"
    evaluate = f"evaluate --dataset rows --model {objective} --version latest"
    audit = f"audit --on-workers --model {objective}"
    stages = {
        "cold": [train],
        "evaluate": [evaluate],
        "audit": [audit],
        "warm": [f"{train} --warm-start --gap 1e-5"],
        "together": [f"{train} --model other", evaluate, audit],
        "import": [
            f"import {files} --on-workers --dataset {objective} {shlex.join(import_options)}"
        ],
    }
    if import_options:
        stages["selection"] = [f"{train} --label-column conversion"]
        stages["groups"] = [f"{evaluate} --label-column conversion --group-by market"]
    return stages


def read_anonymous_bytes(group: Path) -> int:
    fields = dict(map(str.split, (group / "memory.stat").read_text().splitlines()))
    return int(fields.get("anon") or fields["rss"])


def run_stage(
    url: str, commands: Sequence[str], groups: dict[str, Path], nodes: Sequence[psutil.Popen]
) -> tuple[bool, dict[str, int]]:
    """Return whether all commands have succeeded, and the peak of each node."""
    processes = [
        subprocess.Popen(
            [*COMMAND, *shlex.split(command), f"--cluster={url}"],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            text=True,
        )
        for command in commands
    ]
    peaks = dict.fromkeys(groups, 0)
    while any(process.poll() is None for process in processes):
        peaks = {role: max(peaks[role], read_anonymous_bytes(groups[role])) for role in groups}
        time.sleep(SAMPLE_SECONDS)
        if any(node.poll() is not None for node in nodes):
            for process in processes:
                process.kill()
    failures = [item for item in processes if item.returncode not in (0, UNCERTIFIED_STATUS)]
    for process in failures:
        print(process.communicate()[1][-500:], file=sys.stderr)
    return not failures, peaks


def wait_for_nodes(port: int) -> None:
    for role in LIMITED_ROLES:
        while True:
            with contextlib.suppress(OSError):
                urlopen(f"http://127.0.0.1:{port + ROLES.index(role)}/v1/ready").close()
                break
            time.sleep(0.2)
    time.sleep(HEARTBEAT_WAIT_SECONDS)


def check_input(arguments: argparse.Namespace, name: str) -> Iterator[bool]:
    """Yield for each stage whether it has succeeded."""
    url, files = f"http://127.0.0.1:{arguments.port}", arguments.directory / "files"
    (arguments.directory / "coordinator").mkdir(parents=True)
    import_options = write_files(files, name, arguments.rows)
    with run_node(arguments, "coordinator"), Client(url, retry_timeout=120) as client:
        with run_node(arguments, "server"):
            command = [*COMMAND, "import", files, "--dataset=rows", f"--cluster={url}"]
            subprocess.run([*command, *import_options], check=True, capture_output=True)
            all_limits = {key: compute_limits(client, key) for key in arguments.objectives}
        for objective, limits in all_limits.items():
            with contextlib.ExitStack() as stack:
                groups = {
                    role: stack.enter_context(create_cgroup(arguments.cgroup, limits[role], role))
                    for role in LIMITED_ROLES
                }
                nodes = [
                    stack.enter_context(run_node(arguments, "server", groups["server"])),
                    stack.enter_context(
                        run_node(
                            arguments, "worker", groups["worker"], [f"--import-directory={files}"]
                        )
                    ),
                ]
                wait_for_nodes(arguments.port)
                for stage, commands in list_stages(objective, files, import_options).items():
                    if stage == "import" and limits["worker"] < MIN_IMPORTING_LIMIT:
                        continue
                    start_time = time.monotonic()
                    has_succeeded, peaks = run_stage(url, commands, groups, nodes)
                    is_alive = all(node.poll() is None for node in nodes)
                    fields: dict[str, object] = {"seconds": time.monotonic() - start_time}
                    for role in LIMITED_ROLES:
                        fields[f"{role}_mb"] = f"{peaks[role] // 10**6}/{limits[role] // 10**6}"
                    fields["result"] = (
                        "killed" if not is_alive else "ok" if has_succeeded else "failed"
                    )
                    print_result(f"{name}-{objective}-{stage}", fields)
                    yield is_alive and has_succeeded
                    if not is_alive:
                        break


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directory", type=Path, help="is created, and deleted afterwards")
    parser.add_argument("--cgroup", type=Path, required=True)
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument(
        "--inputs", nargs="+", choices=[*MATRICES, "logs"], default=[*MATRICES, "logs"]
    )
    parser.add_argument("--objectives", nargs="+", choices=OBJECTIVES, default=[*OBJECTIVES])
    parser.add_argument("--port", type=int, default=7400, help="the first of three")
    arguments, results = parser.parse_args(), list[bool]()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    for name in arguments.inputs:
        arguments.directory.mkdir(parents=True)
        try:
            results += check_input(arguments, name)
        finally:
            shutil.rmtree(arguments.directory)
    sys.exit(not all(results))


if __name__ == "__main__":
    main()
