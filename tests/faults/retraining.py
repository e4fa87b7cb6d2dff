"""A write load whose rows and objective change between jobs, so that every cache can be stale."""

import itertools
import random
import secrets
import threading
import time
from collections import deque
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np

from tests.faults.client import ACTIVE_STATES, RecordedClient, require_success, wait_until
from tests.faults.history import Event, get_model_path

WINDOW_OFFSETS = (0, 1, 2, 3, 4, 3, 2, 1)
# A model retains 5 certified versions, so an audit must end before that many more jobs do.
MAX_PENDING_AUDITS = 3
SLIDE_PROBABILITY, OTHER_DATASET_PROBABILITY, CANCEL_PROBABILITY = 0.4, 0.2, 0.1
JOB_OPTIONS = (
    *[{"l2": "10/n"}] * 6,
    *[{"l2": "10/n", "warm_start": True}] * 3,
    {"l2": "10/n", "gap": 1e-6},
    {"l2": "10/n", "fit_intercept": False},
    {"l2": "100/n", "gap": 1e-6, "warm_start": True},
    {"l1": "4/n", "l2": "0.1/n"},
    {"l2": "10/n", "loss": "squared"},
    {"l1": "20/n", "loss": "squared", "warm_start": True},
    {"l2": "10/n", "loss": "hinge", "warm_start": True},
)


def replace_files(client: RecordedClient, dataset: str, paths: Sequence[Path]) -> None:
    arguments = ["import", *paths, "--dataset", dataset, "--replace"]
    require_success(client.run_command("replace", arguments, {"dataset": dataset}))


def wait_for_result(client: RecordedClient, job_id: str) -> dict[str, Any]:
    """Poll without the job list and the round history, which would dominate a long history."""

    def is_finished() -> bool:
        event = client.send_request("poll", "GET", f"/v1/jobs/{job_id}?after_round=1000000", {})
        return require_success(event)["state"] not in ACTIVE_STATES

    wait_until(is_finished, f"the end of job {job_id}")
    return require_success(client.read_job(job_id))


def run_retraining(
    client: RecordedClient,
    model: str,
    timeline: Sequence[Path],
    other_paths: Sequence[Path],
    stop_event: threading.Event,
) -> None:
    """Train on a window of timeline, which slides while jobs run, or on other_paths.

    A "job_files" event names the files that the dataset had at a job's submission.
    """
    seed = secrets.token_hex(3)
    generator, size = random.Random(seed), len(timeline) - max(WINDOW_OFFSETS)
    windows = itertools.cycle(timeline[offset : offset + size] for offset in WINDOW_OFFSETS)
    files = {"window": next(windows), "other": other_paths}
    for dataset, paths in files.items():
        replace_files(client, dataset, paths)
    audits, certified_loss, feature_count = deque(), None, 0
    with ThreadPoolExecutor(MAX_PENDING_AUDITS) as executor:
        for index in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count()):
            job_id, options = f"{model}-{seed}-{index}", dict(generator.choice(JOB_OPTIONS))
            dataset = "other" if generator.random() < OTHER_DATASET_PROBABILITY else "window"
            has_same_loss = certified_loss == options.get("loss", "logistic")
            if options.pop("warm_start", False) and has_same_loss:
                with np.load(files[dataset][-1]) as arrays:
                    width = max(feature_count, int(arrays["shape"][1]))
                options |= {"warm_start": True, "features": width}
            names = [f"{path.parent.name}/{path.name}" for path in files[dataset]]
            request, now = {"job_id": job_id, "files": names}, time.monotonic()
            client.writer.write_event(Event("job_files", "client", now, now, request))
            require_success(client.submit_job(job_id, model, dataset, **options))
            if is_cancelled := generator.random() < CANCEL_PROBABILITY:
                time.sleep(generator.random())
                require_success(client.cancel_job(job_id))
            elif generator.random() < SLIDE_PROBABILITY:
                files["window"] = next(windows)
                replace_files(client, "window", files["window"])
            job = wait_for_result(client, job_id)
            assert job["state"] in ("certified", is_cancelled and "cancelled"), job["reason"]
            if job["state"] == "certified":
                digest = require_success(client.download_model(model, job["version"]))
                with np.load(get_model_path(client.writer.directory, digest)) as arrays:
                    certified_loss, feature_count = str(arrays["loss"]), len(arrays["weights"])
                audits.append(executor.submit(client.audit_version, model, job["version"]))
            if len(audits) > MAX_PENDING_AUDITS:
                audits.popleft().result()
        for audit in audits:
            audit.result()
