"""Trains on rows in memory, and leaves no dataset or model on the cluster."""

import secrets
from contextlib import ExitStack, suppress
from typing import Any

from dualgap.client.client import Client
from dualgap.client.jobs import create_job_options, get_certified_version
from dualgap.errors import NotFoundError
from dualgap.model.linear_model import Model
from dualgap.protocol.records import Job
from dualgap.rows.sparse_rows import Rows


def train_on_rows(
    client: Client, rows: Rows, feature_count: int, **options: Any
) -> tuple[Job, Model]:
    """Return the ended job and its last version, which may be uncertified."""
    name = f"fit-{secrets.token_hex(8)}"
    with ExitStack() as cleanup:
        client.import_rows(name, {"X": rows}, feature_count)
        try:
            cleanup.callback(_remove_model, client, name)
            client.submit_job(create_job_options(name, name, name, **options))
        finally:
            client.delete_dataset(name)  # A job fixes its rows at submission.
        job = client.wait_for_job(name)
        if job.state == "cancelled" or not _has_evaluated_model(client, job):
            get_certified_version(job)  # Raises the reason.
        return job, client.download_model(name, "latest")


def _has_evaluated_model(client: Client, job: Job) -> bool:
    """The first version can lack a gap, while all later models were evaluated and not published."""
    return job.evaluated_version is not None or any(
        record.version is not None and record.version.gap is not None
        for record in client.get_job(job.options.job_id).rounds
    )


def _remove_model(client: Client, name: str) -> None:
    with suppress(NotFoundError):
        client.cancel_job(name)
        client.delete_model(name, is_temporary=True)
