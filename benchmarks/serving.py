"""Measures `dualgap serve`: rows per second of its CPU time, and the latency of one row.

Run `python -m benchmarks.serving`. One connection sends each request after the last response.
"""

import argparse
import contextlib
import http.client
import itertools
import json
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import psutil
import pyarrow.parquet as pq

from benchmarks.measurements import print_result
from dualgap import Client, LocalCluster
from dualgap.model.linear_model import Model
from dualgap.model.model_file import save_model
from dualgap.model.sparse_weights import convert_batches
from dualgap.synthetic.log_schema import IMPORT_OPTIONS

COMMAND = sys.executable, "-m", "dualgap"
NARROW_COLUMNS = "ad_id", "site", "slot", "market", "user_clicks"
NARROW_OPTIONS = (
    "--label-column=click",
    f"--feature-columns={','.join(NARROW_COLUMNS)}",
    "--numeric-columns=user_clicks",
)
BATCH_SIZE = 100


def run_command(*arguments: object) -> None:
    subprocess.run([*COMMAND, *map(str, arguments)], check=True, capture_output=True)


def fill_model(model: Model, stride: int) -> Model:
    """Give every stride-th feature a random weight, as a long training window would."""
    random = np.random.default_rng(0)
    features = np.arange(0, model.feature_count, stride)
    parts = np.array_split(features, 64)
    batches = ((part, random.integers(1, 512, len(part)) / 2**14) for part in parts)
    return Model(convert_batches(model.feature_count, batches), model.intercept, model.metadata)


def send_requests(address: str, bodies: list[bytes], seconds: float) -> tuple[list, list]:
    """Return each request's duration and version."""
    durations, versions, end_time = [], [], time.monotonic() + seconds
    with contextlib.closing(http.client.HTTPConnection(address)) as connection:
        for body in itertools.takewhile(
            lambda _: time.monotonic() < end_time, itertools.cycle(bodies)
        ):
            start_time = time.perf_counter()
            connection.request("POST", "/v1/predict", body, {"Content-Type": "application/json"})
            response = connection.getresponse().read()
            durations.append(time.perf_counter() - start_time)
            versions.append(json.loads(response)["version"])
    assert versions == sorted(versions)
    return durations, versions


@contextlib.contextmanager
def promote_versions(client: Client, name: str, sources: list[str]) -> Iterator[None]:
    """Publish the sources in turn, two per second, so that every poll finds a new version."""
    stop_event = threading.Event()

    def promote_sources() -> None:
        for source in itertools.cycle(sources):
            if stop_event.wait(0.5):
                return
            client.promote_version(name, source)

    (thread := threading.Thread(target=promote_sources)).start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


def measure_server(
    client: Client, url: str, name: str, rows: list[dict], arguments: argparse.Namespace
) -> None:
    model, sources = client.download_model(name), [f"{name}-0", f"{name}-1"]
    for index, source in enumerate(sources):
        with tempfile.NamedTemporaryFile(suffix=".sparse") as file:
            save_model(file.name, fill_model(model, arguments.stride + index))
            client.upload_model(source, file.name)
    client.promote_version(name, sources[1])
    batches, single_rows = (
        [json.dumps({"rows": rows[at : at + size]}).encode() for at in range(0, len(rows), size)]
        for size in (BATCH_SIZE, 1)
    )
    options = f"--cluster={url}", f"--model={name}", "--listen=127.0.0.1:0", "--json"
    with psutil.Popen([*COMMAND, "serve", *options], stdout=subprocess.PIPE) as server:
        try:
            address = json.loads(server.stdout.readline())["url"].removeprefix("http://")
            for _ in range(arguments.repeats):
                start_seconds = sum(server.cpu_times()[:2])
                durations, _ = send_requests(address, batches, arguments.seconds)
                cpu_seconds = sum(server.cpu_times()[:2]) - start_seconds
                fields = {"rows_per_cpu_second": round(BATCH_SIZE * len(durations) / cpu_seconds)}
                for phase in "steady", "changing":
                    is_steady = phase == "steady"
                    promotions = promote_versions(client, name, sources)
                    with contextlib.nullcontext() if is_steady else promotions:
                        durations, versions = send_requests(address, single_rows, arguments.seconds)
                    for percentile in 50, 99, 99.9, 100:
                        milliseconds = 1e3 * np.percentile(durations, percentile)
                        fields[f"{phase}_p{percentile}_ms"] = milliseconds
                print_result(name, {**fields, "version_changes": len(set(versions)) - 1})
                # The last download must not count toward the next repeat.
                version = client.get_version(name, "certified").version
                while send_requests(address, single_rows, 0.1)[1][-1] < version:
                    pass
        finally:
            server.terminate()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--features", type=int, default=2**24)
    parser.add_argument("--stride", type=int, default=2, help="features per nonzero weight")
    parser.add_argument("--seconds", type=float, default=5, help="duration of each measurement")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster.start(None, 1) as cluster,
        Client(cluster.urls) as client,
    ):
        run_command("generate", directory, "--schema=logs", "--rows=50000", "--hours=1")
        table = pq.read_table(sorted(Path(directory).rglob("*.parquet")), partitioning=None)
        for name, options, columns in (
            ("narrow", NARROW_OPTIONS, table.select(NARROW_COLUMNS)),
            ("logs", IMPORT_OPTIONS, table.drop_columns(["click", "conversion", "event_time"])),
        ):
            options += f"--dataset={name}", f"--features={arguments.features}"
            run_command("import", directory, f"--cluster={cluster.url}", *options)
            client.train_model(name, name, l2="100/n", gap=1e-2)
            measure_server(client, cluster.url, name, columns.to_pylist(), arguments)


if __name__ == "__main__":
    main()
