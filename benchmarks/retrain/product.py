"""The documented commands and HTTP requests with which the benchmark drives any release."""

import json
import subprocess
import urllib.request
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from benchmarks.retrain.presets import HALF_LIFE_HOURS, WINDOW_HOURS, Preset
from benchmarks.retrain.readers import MODEL
from dualgap.synthetic.log_schema import IMPORT_OPTIONS

DATASET = "retrain"
LABEL_COLUMNS = "click", "conversion"
# It has 5.9% of the rows, so that the models of all markets and labels have 1e9 of 8.4e9.
SMALL_MODEL_SLOT = "slot-19392a9ece239de7"
Reply = dict[str, Any]


class BenchmarkError(Exception):
    """A command has failed or timed out, or its result is wrong."""


def format_hours(hours: range) -> list[str]:
    return [f"hour-{hour:05d}" for hour in hours]


def has_time_column_option(bin_directory: Path) -> bool:
    return b"--time-column" in subprocess.check_output([bin_directory / "dualgap", "import", "-h"])


def list_import_options(has_event_time: bool) -> list[str]:
    """A release without --time-column also lacks extra labels and attributes."""
    if has_event_time:
        return list(IMPORT_OPTIONS)
    replaced = "--extra-label-columns", "--attribute-columns", "--ignore-columns"
    options = [option for option in IMPORT_OPTIONS if not option.startswith(replaced)]
    return [*options, "--ignore-columns=conversion,event_time"]


@dataclass(frozen=True)
class Product:
    """Only import_hours, expire_hours and train_model know how the window moves and decays.

    A release without --time-column counts partitions instead of hours.
    """

    bin_directory: Path
    urls: list[str]
    preset: Preset
    train_options: list[str]
    timeout: float
    has_event_time: bool

    def import_hours(self, hours: range) -> Reply:
        options = list_import_options(self.has_event_time)
        options += f"--features={self.preset.features}", "--on-workers"
        if "sharing" in self.preset.stages:
            options[options.index("--attribute-columns=market")] += ",slot"
        if self.has_event_time:
            options += "--time-column=event_time", f"--window={WINDOW_HOURS}h"
        return self._run_command("import", *format_hours(hours), f"--dataset={DATASET}", *options)

    def expire_hours(self) -> None:
        partition_count = self._count_partitions(WINDOW_HOURS)
        self._run_command("dataset", "delete", DATASET, f"--keep-last={partition_count}")

    def train_model(self, is_warm: bool) -> Reply:
        options = [f"--model={MODEL}", f"--dataset={DATASET}", "--gap=1e-4", *self.train_options]
        half_life = (
            f"{HALF_LIFE_HOURS}h"
            if self.has_event_time
            else self._count_partitions(HALF_LIFE_HOURS)
        )
        options.append(f"--half-life={half_life}")
        return self._run_command("train", *options, *(["--warm-start"] if is_warm else []))

    def train_small_model(self, market: str, label_column: str) -> Reply:
        options = [f"--model={label_column}-{market}", f"--dataset={DATASET}", "--warm-start"]
        options += f"--where=market={market}", f"--where=slot={SMALL_MODEL_SLOT}"
        options += f"--label-column={label_column}", f"--half-life={HALF_LIFE_HOURS}h"
        options.append(f"--priority={self.preset.small_model_priority}")
        return self._run_command("train", *options, *self.train_options)

    def count_active_jobs(self) -> int:
        return len(self._get_resource("status")["active_jobs"])

    def audit_version(self) -> Reply:
        return self._run_command("audit", f"--model={MODEL}", "--version=certified", "--on-workers")

    def verify_window(self, hours: range) -> None:
        dataset = self._run_command("dataset", "show", DATASET)
        names = sorted({Path(part["name"]).parent.name for part in dataset["partitions"]})
        expected_count = sum(self.preset.list_file_rows(hours))
        if (names, dataset["row_count"]) != (format_hours(hours), expected_count):
            raise BenchmarkError(
                f"the dataset has {dataset['row_count']} rows from {names[0]} to {names[-1]}, "
                f"expected {expected_count} in the hours {hours}"
            )

    def get_job(self, job_id: str) -> Reply:
        return self._get_resource(f"jobs/{job_id}")

    def _get_resource(self, path: str) -> Reply:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"{self.urls[0]}/v1/{path}", timeout=self.timeout) as response:
            return json.load(response)

    def _count_partitions(self, hour_count: int) -> int:
        return len(self.preset.list_file_rows(range(hour_count)))

    def _run_command(self, *arguments: str) -> Reply:
        """Progress and errors go to this process's standard error."""
        cluster = ",".join(self.urls)
        command = [self.bin_directory / "dualgap", *arguments, "--json", f"--cluster={cluster}"]
        try:
            result = subprocess.run(command, stdout=subprocess.PIPE, timeout=self.timeout)
        except subprocess.TimeoutExpired:
            raise BenchmarkError(f"{arguments[0]}: timeout={self.timeout:g} s") from None
        if result.returncode:
            raise BenchmarkError(f"{arguments[0]}: status {result.returncode} {result.stdout!r}")
        return json.loads(result.stdout)
