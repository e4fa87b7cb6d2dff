"""The operations of an hourly pipeline, and those that run beside it."""

import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

from benchmarks.refreshes import ROWS_PER_FEATURE
from dualgap import Client, ModelReader, ReadOptions, create_job_options
from dualgap.synthetic.log_schema import COUNTERS, CROSSES
from dualgap.synthetic.raw_logs import LogSettings, generate_log_tables, write_log_file

DATASET, HOLDOUT, MODEL, SERVED_MODEL = "logs", "holdout", "clicks", "served"
WINDOW_HOURS, RETAINED_VERSION_COUNT, RETAINED_BACKUP_COUNT = 48, 24, 2
JOB_OPTIONS: dict[str, Any] = {"gap": 1e-4, "half_life": "24h"}
HTTP_TIMEOUT_SECONDS, POLL_SECONDS = 60.0, 0.1
HTTP_PATHS = (
    "/metrics",
    "/v1/status",
    "/v1/jobs",
    f"/v1/models/{SERVED_MODEL}/versions/certified/weights?format=sparse",
    f"/v1/models/{SERVED_MODEL}/versions/certified/weights?format=npz",
)


class Workload:
    """Each operation takes the hour, and raises if it fails or its result is wrong."""

    def __init__(self, client: Client, urls: list[str], row_count: int, directory: Path) -> None:
        self._client, self._urls, self._directory = client, urls, directory
        self._settings = LogSettings(row_count, WINDOW_HOURS, files_per_hour=1)
        self._read_options = ReadOptions(
            feature_count=round(row_count / ROWS_PER_FEATURE),
            label_column="click",
            extra_label_columns=("conversion",),
            attribute_columns=("market",),
            ignore_columns=("event_time",),
            time_column="event_time",
            numeric_columns=tuple(name for name, *_ in COUNTERS),
            numeric_transform="log",
            crosses=CROSSES,
        )
        self._readers: list[ModelReader] = []

    def list_side_operations(self) -> list[tuple[Callable[[int], None], int]]:
        """Return each operation with its period in hours. Coprime periods vary the overlaps."""
        return [
            (self.check_readers, 2),
            (self.read_http_paths, 3),
            (self.train_selection, 5),
            (self.evaluate_holdout, 7),
            (self.audit_on_workers, 11),
            (self.create_backup, 13),
            (self.cancel_job, 17),
            (self.audit_in_client, 19),
            (self.import_holdout, 23),
            (self.train_experiment, 29),
            (self.select_penalty, 37),
        ]

    def prepare_cluster(self) -> None:
        self._import_hours(DATASET, range(WINDOW_HOURS), self._settings)
        self.import_holdout(WINDOW_HOURS - 1)
        self.train_main_model()
        for model in MODEL, SERVED_MODEL:
            self._client.retain_versions(model, RETAINED_VERSION_COUNT)
        self._readers = [
            ModelReader(self._urls, SERVED_MODEL, poll_seconds=POLL_SECONDS),
            ModelReader(self._urls, MODEL, follow="latest"),
        ]

    def close(self) -> None:
        for reader in self._readers:
            reader.close()

    def refresh_model(self, hour: int) -> None:
        self._import_hours(DATASET, range(hour, hour + 1), self._settings)
        self.train_main_model()

    def train_main_model(self) -> None:
        self._client.train_model(MODEL, DATASET, l2="10/n", warm_start=True, **JOB_OPTIONS)
        self._client.promote_version(SERVED_MODEL, MODEL)

    def import_holdout(self, hour: int) -> None:
        settings = LogSettings(self._settings.row_count, WINDOW_HOURS, files_per_hour=2)
        self._import_hours(HOLDOUT, range(hour + 1, hour + 2), settings)

    def train_selection(self, hour: int) -> None:
        selection: dict[str, Any] = {"where": {"market": ["de", "se"]}, "l2": "10/n"}
        self._client.train_model("europe", DATASET, warm_start=True, **selection, **JOB_OPTIONS)

    def train_experiment(self, hour: int) -> None:
        """A cold job with a low priority, under a name that is never used again."""
        name = f"experiment-{hour}"
        options: dict[str, Any] = {"l1": "1/n", "l2": "10/n", "gap": 1e-3, "priority": -1}
        self._client.train_model(name, DATASET, label_column="conversion", **options)
        self._client.delete_model(name)

    def select_penalty(self, hour: int) -> None:
        path: dict[str, Any] = {"l2_path": ("100/n", "30/n"), "validation_dataset": HOLDOUT}
        self._client.train_model("tuned", DATASET, where={"market": "us"}, gap=1e-3, **path)

    def cancel_job(self, hour: int) -> None:
        options = create_job_options("cancelled", DATASET, loss="hinge", l2="0.1/n", gap=1e-9)
        job_id = self._client.submit_job(options).options.job_id
        while (job := self._client.get_job(job_id).job).is_active and job.round_count < hour % 6:
            time.sleep(POLL_SECONDS)
        self._client.cancel_job(job_id)
        self._client.wait_for_job(job_id)

    def evaluate_holdout(self, hour: int) -> None:
        metrics = self._client.evaluate_version(SERVED_MODEL, HOLDOUT, group_by="market")
        assert metrics["row_count"] > 0, metrics

    def audit_on_workers(self, hour: int) -> None:
        report = self._client.audit_version(MODEL, "certified", on_workers=True)
        assert report.is_match, report.mismatches

    def audit_in_client(self, hour: int) -> None:
        report = self._client.audit_version("europe", "certified")
        assert report.is_match, report.mismatches

    def create_backup(self, hour: int) -> None:
        uri = self._directory / "backups"
        self._client.create_backup(uri)
        self._client.prune_backups(uri, RETAINED_BACKUP_COUNT)

    def check_readers(self, hour: int) -> None:
        version = self._client.get_version(SERVED_MODEL).version
        while self._readers[0].version < version:
            time.sleep(POLL_SECONDS)

    def read_http_paths(self, hour: int) -> None:
        for path in HTTP_PATHS:
            url = self._urls[hour % len(self._urls)] + path
            with urllib.request.urlopen(url, timeout=HTTP_TIMEOUT_SECONDS) as response:
                assert response.read(), url

    def _import_hours(self, dataset: str, hours: range, settings: LogSettings) -> None:
        paths = [self._directory / f"{dataset}-{hour:05d}.parquet" for hour in hours]
        for hour, path in zip(hours, paths, strict=True):
            write_log_file(path, generate_log_tables(settings, hour, 0), "parquet")
        self._client.import_files(dataset, paths, self._read_options, window=f"{WINDOW_HOURS}h")
        for path in paths:
            path.unlink()
