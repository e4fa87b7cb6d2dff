"""Runs two weeks of hourly refreshes on a local cluster, and counts their rounds by their start.

    python -m benchmarks.refresh_series DIRECTORY --feature-bits 16 --hours 336

The raw logs have the target's rows per feature, penalty, window and half-life. Every day's last
version is audited. refreshes.py counts only passes, but has many workers and slow ones.
"""

import argparse
import collections
import time
from pathlib import Path

from benchmarks.refreshes import ROWS_PER_FEATURE, TARGET_GAP
from benchmarks.retrain.presets import HALF_LIFE_HOURS, WINDOW_HOURS
from dualgap import Client, LocalCluster
from dualgap.checkpoints.committed_state import read_manifest
from dualgap.cli.main import main as run_command
from dualgap.protocol.records import Version
from dualgap.synthetic.log_schema import IMPORT_OPTIONS
from dualgap.synthetic.raw_logs import LogSettings, generate_log_tables, write_log_file

NAME = "series"


def import_hours(url: str, settings: LogSettings, hours: range, directory: Path) -> None:
    paths = [directory / f"hour-{hour:05d}.parquet" for hour in hours]
    for hour, path in zip(hours, paths, strict=True):
        write_log_file(path, generate_log_tables(settings, hour, 0), "parquet")
    options = [*IMPORT_OPTIONS, f"--features={round(settings.row_count / ROWS_PER_FEATURE)}"]
    options += "--time-column=event_time", f"--window={WINDOW_HOURS}h", f"--cluster={url}"
    if status := run_command(["import", *map(str, paths), f"--dataset={NAME}", "--json", *options]):
        raise SystemExit(status)
    for path in paths:
        path.unlink()


def classify_start(client: Client, version: Version) -> str:
    manifest, plan = client._run_coroutine(
        read_manifest(client._connection.blobs, version.manifest)
    )
    if not plan.problem.is_warm or (manifest.step is not None and manifest.step.resets_weights):
        return "cold"
    return "incremental" if plan.problem.keeps_sums else "all statistics"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="for the cluster and the files")
    parser.add_argument("--feature-bits", type=int, default=16)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--hours", type=int, default=2 * WINDOW_HOURS)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--base-port", type=int, help="default: unused ports")
    arguments = parser.parse_args()
    row_count = int(ROWS_PER_FEATURE * 2**arguments.feature_bits)
    settings = LogSettings(row_count, WINDOW_HOURS, 1, seed=arguments.seed)
    options = {"l2": "10/n", "gap": TARGET_GAP, "half_life": f"{HALF_LIFE_HOURS}h"}
    counts = collections.Counter[tuple[str, int]]()
    cluster = LocalCluster.start(
        arguments.directory / "cluster", arguments.workers, first_port=arguments.base_port
    )
    try:
        with Client(cluster.urls) as client:
            for hour in range(arguments.hours + 1):
                hours = range((WINDOW_HOURS + hour - 1) * bool(hour), WINDOW_HOURS + hour)
                import_hours(cluster.urls[0], settings, hours, arguments.directory)
                start_time = time.monotonic()
                version = client.train_model(NAME, NAME, warm_start=True, **options)
                seconds, job = time.monotonic() - start_time, client.get_job(version.job).job
                start, megabytes = classify_start(client, version), job.sent_byte_count / 1e6
                counts[start, job.round_count] += hour > 0
                print(
                    f"{hour=} {start=} rounds={job.round_count} gap={version.gap:.2e}",
                    f"{seconds=:.2f} {megabytes=:.2f}",
                    flush=True,
                )
                if hour % 24 == 0 and (mismatches := client.audit_version(NAME).mismatches):
                    raise SystemExit(f"{hour=} {mismatches=}")
    finally:
        cluster.stop()
    print("refreshes by their start and their rounds:", dict(sorted((+counts).items())))


if __name__ == "__main__":
    main()
