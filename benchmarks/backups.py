"""Time a backup, an incremental backup and a restore, as commands, beside a copy of the files.

    python -m benchmarks.backups --directory DIR [--partitions 16] [--rows 1000000]

The incremental backup follows the import of one more partition, and a warm start.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import scipy.sparse

from benchmarks.measurements import print_result
from dualgap import Client, LocalCluster

FEATURE_COUNT, ROW_LENGTH = 2**20, 32
# A process inherits its parent's peak memory until exec, so the command's parent must be small.
MEMORY_SCRIPT = """
import resource, subprocess, sys
subprocess.check_call(sys.argv[1:])
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)
"""


def import_partition(client: Client, index: int, row_count: int) -> None:
    random = np.random.default_rng(index)
    width = FEATURE_COUNT // ROW_LENGTH
    indices = random.integers(width, size=(row_count, ROW_LENGTH)) + width * np.arange(ROW_LENGTH)
    parts = random.random(indices.size), indices.ravel(), ROW_LENGTH * np.arange(row_count + 1)
    matrix = scipy.sparse.csr_array(parts, (row_count, FEATURE_COUNT))
    client.import_matrix("rows", matrix, random.random(row_count) < 0.1, name=f"part-{index}")


def measure_command(label: str, name: str, uri: Path, cluster: LocalCluster) -> None:
    command = [sys.executable, "-m", "dualgap", name, uri, "--cluster", cluster.url, "--json"]
    start_time = time.monotonic()
    output = subprocess.check_output([sys.executable, "-c", MEMORY_SCRIPT, *map(str, command)])
    fields, peak_kibibytes = map(json.loads, output.splitlines())
    result = {
        "seconds": time.monotonic() - start_time,
        "peak_memory_bytes": 1024 * peak_kibibytes,
        "blob_count": fields["blob_count"],
        "bytes": fields.get("copied_bytes", fields["total_bytes"]),
    }
    print_result(label, result)


def measure_file_copy(source: Path) -> float:
    with tempfile.TemporaryDirectory(dir=source.parent) as target:
        start_time = time.monotonic()
        subprocess.check_call(["cp", "-r", "--reflink=never", source, target])
        subprocess.check_call(["sync", *Path(target).glob("*/blobs/*")])
        return time.monotonic() - start_time


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--partitions", type=int, default=16)
    parser.add_argument("--rows", type=int, default=1_000_000, help="per partition")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as name:
        uri, tempfile.tempdir = Path(name) / "backups", name
        with LocalCluster.start(None, 1) as cluster, Client(cluster.urls) as client:
            for index in range(arguments.partitions):
                import_partition(client, index, arguments.rows)
            client.train_model("model", "rows", l2="100/n", gap=1e-3)
            measure_command("backup", "backup", uri, cluster)
            import_partition(client, arguments.partitions, arguments.rows)
            client.train_model("model", "rows", l2="100/n", gap=1e-3, warm_start=True)
            measure_command("incremental_backup", "backup", uri, cluster)
        print_result("file_copy", {"seconds": measure_file_copy(uri)})
        with LocalCluster.start(None, 1) as cluster, Client(cluster.urls) as client:
            measure_command("restore", "restore", uri, cluster)
            print_result("audit", {"is_match": client.audit_version("model").is_match})


if __name__ == "__main__":
    main()
