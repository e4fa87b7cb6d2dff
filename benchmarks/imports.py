"""Measure the CPU time per row of a whole `dualgap import`, alternating between installations.

    python -m benchmarks.imports logs --directory DIR [--product CHECKOUT/.venv ...]

The time is that of the client, its parsers, the coordinator and two servers, with one replica. The
worker's preloading of rows is reported apart.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq

from benchmarks.measurements import print_result
from dualgap.synthetic.log_schema import IMPORT_OPTIONS

FILE_COUNT = 8
SAMPLE_SECONDS = 0.05
# The numbers of distinct values in the columns of Criteo's Kaggle sample.
CARDINALITIES = (
    *(1460, 583, 10131227, 2202608, 305, 24, 12517, 633, 3, 93145, 5683, 8351593, 3194),
    *(27, 14992, 5461306, 10, 5652, 2173, 4, 7046547, 18, 15, 286181, 105, 142572),
)
TABLE_OPTIONS = ("--numeric-columns=i1-i13", "--numeric-transform=log", "--features=50000000")
LOG_OPTIONS = (*IMPORT_OPTIONS, "--features=67108864")
LOG_SCHEMA = ("--schema=logs", "--hours=1", f"--files-per-hour={FILE_COUNT}")
INDEX_SCHEMA = ("--schema=criteo", "--features=50000000", "--size-ratio=1", "--format=parquet")
# The options of `generate`, or None for Criteo-like tables, and those of `import`.
INPUTS = {
    "parquet": (None, TABLE_OPTIONS),
    "tsv": (None, TABLE_OPTIONS),
    "indices": ((*INDEX_SCHEMA, f"--partitions={FILE_COUNT}"), ()),
    "logs": (LOG_SCHEMA, LOG_OPTIONS),
    "logs-tsv": ((*LOG_SCHEMA, "--format=tsv"), LOG_OPTIONS),
    "logs-with-lists": ((*LOG_SCHEMA, "--list-columns"), LOG_OPTIONS),
}


def write_table(directory: Path, suffix: str, row_count: int, index: int) -> None:
    """Write 13 counters and 26 columns of 8 hexadecimal digits, with missing cells."""
    random = np.random.default_rng(index)
    columns = {"label": (random.random(row_count) < 0.03).astype(np.int32)}
    for position in range(13):
        counts = np.exp(random.normal(position / 3, 1.5, row_count)).astype(np.int32)
        columns[f"i{position + 1}"] = pa.array(counts, mask=random.random(row_count) < 0.2)
    for position, cardinality in enumerate(CARDINALITIES):
        ids = ((cardinality + 1.0) ** random.random(row_count)).astype(np.uint32) * 2654435761
        texts = np.frombuffer(ids.tobytes().hex().encode(), "S8")
        is_missing = random.random(row_count) < 0.1 * (position % 3 == 0)
        columns[f"c{position + 1}"] = pa.array(texts, mask=is_missing).cast(pa.string())
    with (directory / f"part-{index}.{suffix}").open("wb") as stream:
        if suffix == "parquet":
            pq.write_table(pa.table(columns), stream)
        else:
            stream.write("\t".join(columns).encode() + b"\n")
            options = pyarrow.csv.WriteOptions(
                include_header=False, delimiter="\t", quoting_style="none"
            )
            pyarrow.csv.write_csv(pa.table(columns), stream, options)


def generate_files(name: str, row_count: int, directory: Path) -> Path:
    """Complete files of an earlier run are reused."""
    path, options = directory / f"{name}-{row_count}", INPUTS[name][0]
    if not path.exists():
        (partial_path := path.with_suffix(".partial")).mkdir(parents=True, exist_ok=True)
        if options:
            command = [sys.executable, "-m", "dualgap", "generate", partial_path, *options]
            subprocess.run([*command, f"--rows={row_count}"], check=True, stdout=subprocess.DEVNULL)
        else:
            with ThreadPoolExecutor(3) as executor:
                write_file = partial(write_table, partial_path, name, row_count // FILE_COUNT)
                list(executor.map(write_file, range(FILE_COUNT)))
        partial_path.rename(path)
    return path


def measure_command(command: list[object]) -> float:
    """Return the CPU seconds of a command's processes. No parent accounts for those of parsers."""
    seconds = {}
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        parent = psutil.Process(process.pid)
        while process.poll() is None:
            with suppress(psutil.Error):  # A process has exited during the sample.
                for member in [parent, *parent.children(recursive=True)]:
                    seconds[member.pid] = sum(member.cpu_times()[:2])
            time.sleep(SAMPLE_SECONDS)
    if process.returncode:
        raise subprocess.CalledProcessError(process.returncode, command)
    return sum(seconds.values())


def measure_import(product: Path, name: str, small: Path, large: Path) -> dict[str, object]:
    """The import of the small files compiles the kernels."""

    def run_command(*arguments: object) -> dict:
        command = [product / "bin/dualgap", *map(str, arguments), "--json"]
        return json.loads(subprocess.check_output(command))

    with tempfile.TemporaryDirectory(dir=large.parent) as directory, ExitStack() as stack:
        location = f"--directory={directory}"
        cluster = run_command("cluster", "start", location, "--workers=1", "--servers=2")
        stack.callback(run_command, "cluster", "stop", location)
        url = f"--cluster={cluster['urls'][0]}"
        run_command("import", small, "--dataset=small", url, *INPUTS[name][1])

        def read_clocks() -> np.ndarray:
            seconds = [0.0, 0.0]
            for node in cluster["nodes"]:
                times = psutil.Process(node["pid"]).cpu_times()
                seconds[node["role"] == "worker"] += times.user + times.system
            return np.array([time.perf_counter(), *seconds])

        start = read_clocks()
        command = [product / "bin/dualgap", "import", large, "--dataset=large", url]
        client_seconds = measure_command([*command, *INPUTS[name][1]])
        seconds, node_seconds, worker_seconds = read_clocks() - start
        row_count = run_command("dataset", "show", "large", url)["row_count"]
    return {
        "product": product,
        "rows": row_count,
        "seconds": seconds,
        "core_ns_per_row": round((client_seconds + node_seconds) * 1e9 / row_count),
        "worker_ns_per_row": round(worker_seconds * 1e9 / row_count),
    }


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("inputs", nargs="+", choices=INPUTS)
    parser.add_argument("--directory", type=Path, required=True, help="keeps the generated files")
    parser.add_argument("--rows", type=int, default=20_000_000)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--product", type=Path, nargs="+", default=[Path(sys.prefix)])
    arguments = parser.parse_args()
    for name in arguments.inputs:
        paths = [generate_files(name, n, arguments.directory) for n in (80_000, arguments.rows)]
        for product in arguments.product * arguments.repeats:
            print_result(name, measure_import(product, name, *paths))


if __name__ == "__main__":
    run_benchmark()
