"""Compare jobs on selections of one dataset with jobs on separately imported files.

    python -m benchmarks.selections DIRECTORY [--workers 3]

DIRECTORY has the Parquet files of `dualgap generate --schema logs`.
"""

import argparse
import contextlib
import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import psutil
import pyarrow.compute as pc
import pyarrow.parquet as pq

from dualgap import Client, LocalCluster, create_job_options
from dualgap.synthetic.log_schema import IMPORT_OPTIONS

SELECTIONS = (("click", "se"), ("conversion", "se"), ("click", "us"), ("conversion", ""))
# The nodes' counters of bytes and their cached blocks reach the leader with their heartbeats.
HEARTBEAT_WAIT_SECONDS = 2.0


def run_command(cluster: LocalCluster, *arguments: object) -> None:
    command = [sys.executable, "-m", "dualgap", *map(str, arguments), "--cluster", cluster.url]
    subprocess.run(command, check=True, capture_output=True)


@contextlib.contextmanager
def measure_step(client: Client, name: str) -> Iterator[dict[str, Any]]:
    def read_counters() -> tuple[float, int, int]:
        time.sleep(HEARTBEAT_WAIT_SECONDS)
        process = psutil.Process()
        times = [item.cpu_times() for item in (process, *process.children(recursive=True))]
        nodes = client.get_status().nodes
        received = [
            sum(node.received_byte_count for node in nodes if node.role == role)
            for role in ("worker", "server")
        ]
        return sum(sum(item[:4]) for item in times), received[0], received[1]

    before, start_time, fields = read_counters(), time.monotonic(), dict[str, Any]()
    yield fields
    seconds = time.monotonic() - start_time
    cpu, workers, servers = (new - old for new, old in zip(read_counters(), before, strict=True))
    totals = {"seconds": seconds, "core_seconds": cpu}
    totals |= {"to_workers_mb": workers / 1e6, "to_servers_mb": servers / 1e6}
    print(json.dumps({"step": name} | {key: round(totals[key], 2) for key in totals} | fields))


def train_model(client: Client, name: str, dataset: str, **options: Any) -> None:
    with measure_step(client, f"train {name}") as fields:
        start_time = time.monotonic()
        job = client.submit_job(create_job_options(name, dataset, l2="10/n", **options))
        fields["submit_seconds"] = round(time.monotonic() - start_time, 2)
        job = client.wait_for_job(job.options.job_id)
        assert job.state == "certified" and job.evaluated_version, job.reason
        fields |= {"rounds": job.round_count, "primal": round(job.evaluated_version.primal or 0, 5)}


def compare_selection(
    cluster: LocalCluster, client: Client, files: list[Path], label: str, market: str
) -> None:
    name, where = f"{label}-{market or 'all'}", [f"market={market}"] * bool(market)
    train_model(client, name, "logs", label_column=label, where=where)
    selection = "--label-column", label, *(f"--where={item}" for item in where)
    with measure_step(client, f"CLI train {name}"):
        run_command(cluster, "train", "--dataset=logs", "--model=cli", "--l2=10/n", *selection)
    client.delete_model("cli")
    with measure_step(client, f"evaluate {name}") as fields:
        fields["rows"] = client.evaluate_version(name, "logs", where=where)["row_count"]
    with tempfile.TemporaryDirectory() as directory:
        for index, path in enumerate(files):
            table = pq.read_table(path, filters=pc.field("market") == market if market else None)
            table = table.drop_columns({"click": "conversion", "conversion": "click"}[label])
            pq.write_table(table, f"{directory}/{index}.parquet")
        options = [item for item in IMPORT_OPTIONS if "label" not in item]
        with measure_step(client, f"import own-{name}"):
            run_command(cluster, "import", directory, "--dataset=own", *options, *selection[:2])
    train_model(client, f"own-{name}", "own")
    client.delete_model(f"own-{name}")
    client.delete_dataset("own")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--workers", type=int, default=3)
    arguments = parser.parse_args()
    *files, last_file = sorted(arguments.directory.rglob("*.parquet"))
    with (
        tempfile.TemporaryDirectory() as directory,  # Without one, workers have no disk cache.
        LocalCluster.start(Path(directory), arguments.workers) as cluster,
        Client(cluster.urls) as client,
    ):
        with measure_step(client, "import logs"):
            run_command(cluster, "import", *files, "--dataset=logs", *IMPORT_OPTIONS)
        train_model(client, "main", "logs")
        for label, market in SELECTIONS:
            compare_selection(cluster, client, files, label, market)
        for options in ((), ("--group-by=market",)):
            with measure_step(client, " ".join(["CLI evaluate main", *options])):
                run_command(cluster, "evaluate", "--dataset=logs", "--model=main", *options)
        run_command(cluster, "import", last_file, "--dataset=logs")
        train_model(client, "click-se", "logs", where="market=se", warm_start=True)


if __name__ == "__main__":
    main()
