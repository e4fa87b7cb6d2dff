"""The clients that write: a sliding window, a background job, and urgent jobs that suspend both."""

import itertools
import random
import threading
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np

from tests.faults.client import ACTIVE_STATES, RecordedClient, require_success, wait_until
from tests.faults.history import Event
from tests.faults.retraining import WINDOW_OFFSETS

MODELS = ("window", "background", "urgent", "release")
# The small penalty keeps the updates large, so that a lost or repeated one changes the audit.
BACKGROUND_OPTIONS = {"l2": "0.001/n", "gap": 1e-15, "priority": -1}
# Each sequence starts cold, and its other jobs are warm starts after a move of the window.
WINDOW_SEQUENCES = (
    [{"l2": "10/n"}] * 3 + [{"l2": "10/n", "gap": 1e-7}, {"l2": "100/n", "gap": 1e-7}],
    [{"l1": "4/n", "l2": "0.1/n"}] * 3,
    [{"l2": "10/n", "gap": 1e-6, "half_life": 8}] * 3,
    [{"l2": "100/n", "gap": 1e-6, "loss": "squared"}] * 3,
    [{"l2": "100/n", "gap": 1e-6, "fit_intercept": False}] * 2,
    [{"l2": "100/n", "loss": "hinge"}] * 2,
)
MAX_ROUNDS = 60
URGENT_PRIORITY = 5


class MixedLoad:
    """A "job_files" event names the files of a job's dataset, in the order of their import."""

    def __init__(
        self, client: RecordedClient, timeline: Sequence[Path], stop_event: threading.Event
    ) -> None:
        self._client, self._stop_event = client, stop_event
        size = len(timeline) - max(WINDOW_OFFSETS)
        self._windows = itertools.cycle(timeline[start : start + size] for start in WINDOW_OFFSETS)
        self._fixed_paths, self._urgent_paths = timeline[:size], timeline[: size // 4]
        self._job_counter = itertools.count()
        self._audits: list[threading.Thread] = []

    def import_datasets(self) -> None:
        self._replace_files("background", self._fixed_paths)
        self._replace_files("urgent", self._urgent_paths)

    def run_single_job(self, seconds: float) -> None:
        """Run one job without competition, as the check of promise 5 requires."""
        job_id = self._submit_job("background", **BACKGROUND_OPTIONS, max_rounds=1_000_000)
        end_time = time.monotonic() + seconds
        self._follow_job(job_id, end_time)
        require_success(self._client.cancel_job(job_id))
        self._follow_job(job_id)
        self._audit_version("background", "latest")

    def run_background_jobs(self) -> None:
        while not self._stop_event.is_set():
            job_id = self._submit_job("background", **BACKGROUND_OPTIONS, max_rounds=MAX_ROUNDS)
            self._audit_version("background", self._follow_job(job_id)["version"])

    def run_window_jobs(self) -> None:
        feature_count, paths = 0, next(self._windows)
        self._replace_files("window", paths)
        for sequence in itertools.cycle(WINDOW_SEQUENCES):
            is_warm = False
            for options in sequence:
                with np.load(paths[-1]) as arrays:
                    feature_count = max(feature_count, int(arrays["shape"][1]))
                job_id = self._submit_job(
                    "window",
                    **options,
                    warm_start=is_warm,
                    features=feature_count,
                    max_rounds=MAX_ROUNDS,
                )
                # The job must not be affected by this move, which overlaps it.
                self._replace_files("window", paths := next(self._windows))
                job = self._follow_job(job_id)
                if job["state"] == "certified":
                    is_warm = True
                    source = f"window:{job['version']}"
                    arguments = ["promote", "--model", "release", "--from", source]
                    self._start_thread(self._client.run_command, "promote", arguments, {})
                    self._start_thread(self._audit_version, "window", job["version"])
                elif job["version"]:
                    self._audit_version("window", job["version"])
                if self._stop_event.is_set():
                    return

    def run_urgent_jobs(self) -> None:
        generator = random.Random(0)
        while not self._stop_event.wait(generator.uniform(1, 10)):
            job_id = self._create_job_id("urgent")
            options = {"l2": "10/n", "gap": 1e-5, "priority": URGENT_PRIORITY}
            arguments = ["train", "--dataset=urgent", "--model=urgent", f"--job-id={job_id}"]
            arguments += [f"--{name}={value}" for name, value in options.items()]
            self._client.run_command("train", arguments, {"job_id": job_id, **options})
            self._audit_version("urgent", self._follow_job(job_id)["version"])

    def wait_for_audits(self) -> None:
        for thread in self._audits:
            thread.join()

    def _replace_files(self, dataset: str, paths: Sequence[Path]) -> None:
        arguments = ["import", *paths, "--dataset", dataset, "--replace"]
        request = {"dataset": dataset, "files": [path.name for path in paths]}
        require_success(self._client.run_command("replace", arguments, request))

    def _start_thread(self, function: Any, *arguments: object) -> None:
        self._audits.append(thread := threading.Thread(target=function, args=arguments))
        thread.start()

    def _audit_version(self, model: str, version: int | str) -> None:
        options = ["--on-workers"] * (len(self._audits) % 3 == 2)
        arguments = ["audit", "--model", model, "--version", version, *options]
        request = {"model": model, "version": version, "on_workers": bool(options)}
        self._client.run_command("audit", arguments, request)

    def _create_job_id(self, model: str) -> str:
        """Each model trains on the dataset of the same name, which only its own thread changes."""
        job_id = f"{model}-{next(self._job_counter)}"
        partitions = require_success(self._client.read_dataset(model))["partitions"]
        request = {"job_id": job_id, "files": [Path(item["name"]).name for item in partitions]}
        now = time.monotonic()
        self._client.writer.write_event(Event("job_files", "client", now, now, request))
        return job_id

    def _submit_job(self, model: str, **options: object) -> str:
        job_id = self._create_job_id(model)
        require_success(self._client.submit_job(job_id, model, model, **options))
        return job_id

    def _follow_job(self, job_id: str, end_time: float = float("inf")) -> dict[str, Any]:
        """Record every round with "poll" events, because a long job's history is only a sample."""
        round_count = 0

        def is_finished() -> bool:
            nonlocal round_count
            path = f"/v1/jobs/{job_id}?after_round={max(0, round_count - 1)}"
            job = require_success(self._client.send_request("poll", "GET", path, {}))
            round_count = job["rounds"]
            time.sleep(0.2)
            return job["state"] not in ACTIVE_STATES or time.monotonic() > end_time

        wait_until(is_finished, f"the end of job {job_id}", timeout=600)
        return require_success(self._client.read_job(job_id))
