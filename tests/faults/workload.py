"""The write load for a run whose faults are injected from outside: imports, jobs and audits."""

import itertools
import secrets
import threading
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.faults.checks.observations import Record, list_committed_versions
from tests.faults.client import RecordedClient, require_success

JOB_OPTIONS = (
    {"l2": "10/n", "gap": 1e-5},
    {"l2": "100/n", "gap": 1e-6, "warm_start": True},
    {"l1": "4/n", "l2": "0.1/n", "gap": 1e-4},
    {"l2": "10/n", "method": "cocoa+", "max_rounds": 40},
)


def get_last_version(job: Record) -> int:
    """If all later models were not published, that is the first one, which may have no gap."""
    versions = list_committed_versions(job)
    evaluated_numbers = [version["version"] for version in versions if version["gap"] is not None]
    assert job["version"] == max(evaluated_numbers, default=None), job
    assert job["round_history"][-1]["version"]["gap"] is not None, job
    return versions[-1]["version"]


def run_jobs(client: RecordedClient, model: str, dataset: str, stop_event: threading.Event) -> None:
    """Train consecutive jobs, and audit each certified result while the next job runs."""
    prefix = f"{model}-{secrets.token_hex(3)}"
    with ThreadPoolExecutor(1) as executor:
        audit = None
        for index, options in enumerate(itertools.cycle(JOB_OPTIONS)):
            require_success(client.submit_job(f"{prefix}-{index}", model, dataset, **options))
            job = client.wait_for_job(f"{prefix}-{index}")
            assert job["state"] == "certified" or "max_rounds" in options, job["reason"]
            version = get_last_version(job)
            require_success(client.download_model(model, version))
            if audit is not None:
                audit.result()
            audit = executor.submit(client.audit_version, model, version)
            if job["state"] != "certified" or stop_event.is_set():
                audit.result()  # Retention removes an uncertified version during the next job.
            if stop_event.is_set():
                return


def run_imports(client: RecordedClient, paths: Sequence[Path], stop_event: threading.Event) -> None:
    """Import paths one by one into a new dataset, read it back, delete it, and repeat."""
    while not stop_event.is_set():
        dataset = f"imports-{secrets.token_hex(3)}"
        for path in paths:
            require_success(client.import_files(dataset, [path]))
            is_stopped = stop_event.wait(2.0)
            client.read_dataset(dataset)
            if is_stopped:
                return
        client.delete_dataset(dataset)
        client.read_dataset(dataset)


def run_workload(
    client: RecordedClient,
    model: str,
    dataset: str,
    paths: Sequence[Path],
    stop_event: threading.Event,
) -> None:
    """Import paths as dataset, then train and import until stop_event is set."""
    require_success(client.import_files(dataset, paths))
    with ThreadPoolExecutor(1) as executor:
        imports = executor.submit(run_imports, client, paths, stop_event)
        try:
            run_jobs(client, model, dataset, stop_event)
        finally:
            stop_event.set()
        imports.result()
    client.read_dataset(dataset)
