"""Tells a repeated run of a script what its earlier attempts have done.

Usage: DUALGAP_CLUSTER=URL run_state.py QUERY ARGUMENT...

job-id RUN DATASET...       RUN, or RUN+2 and so on after changed rows, a failure or a loss
release JOB_ID MODEL        The readable version of MODEL that the job has trained, if any
later-job RUN MODEL LOG     A job of a later run that has been released as MODEL, if any
check-holdout PATH DATASET  Exits with 1 unless PATH has rows, and DATASET has none of its files
wait MODEL                  Waits for the job of MODEL that a killed run has left active, if any
features DATASET            The import options for the features that its rows have, one per line
lost-features OLD DATASET   The features of the dataset OLD, if any, that no row of DATASET has

Each attempt appends its RUN to the file LOG. A run is later if its first line is.
later-job records in LOG that RUN has no job yet. Without that record, RUN may be older than LOG,
so a run with a later job is later too.
"""

import itertools
import os
import re
import sys
from collections.abc import Callable
from pathlib import Path

from dualgap import Client
from dualgap.errors import DualgapError, LostRecordError
from dualgap.protocol.duplicates import remove_duplicates
from dualgap.protocol.records import Dataset, Job, Partition, Version


def choose_job_id(client: Client, run: str, *datasets: str) -> str:
    current = {name: client.get_dataset(name) for name in datasets}
    jobs = [job for job in client.list_jobs() if job.options.job_id.startswith(run)]
    certified = {(item.model, item.job): item for item in client.list_versions() if item.certified}
    releases = certified.keys() - {(job.options.model, job.options.job_id) for job in jobs}
    # The release of a later attempt has superseded the earlier ones, even if their rows return.
    matches = (re.fullmatch(rf"{re.escape(run)}\+(\d+)", job_id) for _, job_id in releases)
    first_attempt = max((int(match[1]) for match in matches if match), default=1)
    obsolete_ids = {
        job.options.job_id
        for job in jobs
        if not has_current_rows(client, job, current)
        or job.state in ("failed", "cancelled")
        or (job.state == "certified" and (job.options.model, job.options.job_id) not in certified)
    }
    job_ids = (
        f"{run}+{number}" if number > 1 else run for number in itertools.count(first_attempt)
    )
    results = {
        job.options.job_id: certified.get((job.options.model, job.options.job_id)) for job in jobs
    }
    return next(
        job_id
        for job_id in job_ids
        if job_id not in obsolete_ids
        if not (version := results.get(job_id)) or is_version_intact(client, version)
    )


def is_version_intact(client: Client, version: Version) -> bool:
    """A version that has lost only its duals is readable, but fails its audit."""
    if not has_weights(client, version.model, version.version):
        return False
    is_auditable = bool(version.manifest) and not version.is_weights_only
    if not is_auditable or client.get_status().missing_blob_count == 0:
        return True
    return client.audit_version(version.model, version.version).is_match


def has_weights(client: Client, model: str, version: int) -> bool:
    try:
        client.download_model(model, version)
    except LostRecordError:
        return False
    return True


def has_current_rows(client: Client, job: Job, datasets: dict[str, Dataset]) -> bool:
    if job.partition_digests:
        digests = {name: dataset.compute_partition_digest() for name, dataset in datasets.items()}
        return job.partition_digests == digests
    # Release 0.2.0 stored no digests. Its job cannot have a partition of a later release.
    partitions = [(name, part) for name, dataset in datasets.items() for part in dataset.partitions]
    distinct = remove_duplicates(part for name, part in partitions if name in job.options.datasets)
    return all(part.lacks_read_options() for _, part in partitions) and all(
        collect_identities(client.read_trained_partitions(item)) == collect_identities(distinct)
        for item in client.list_versions()
        if item.certified and (item.model, item.job) == (job.options.model, job.options.job_id)
        if item.manifest  # A loaded version has none.
    )


def collect_identities(partitions: tuple[Partition, ...]) -> set[str]:
    return {part.identity for part in partitions if part.summary.row_count}


def find_release(client: Client, job_id: str, model: str) -> str:
    """The latest version counts too if an earlier attempt has trained it on the same rows."""
    versions = (item for item in client.list_versions() if item.model == model)
    # A loaded version has no manifest, and may have the job id of another cluster.
    releases = {item.job: item.version for item in versions if item.manifest}
    digests = {job.options.job_id: job.partition_digests for job in client.list_jobs()}
    latest_id = max(releases, key=releases.__getitem__, default="")
    has_same_rows = digests.get(job_id) and digests[job_id] == digests.get(latest_id)
    if has_same_rows and is_job_of(latest_id, {remove_attempt(job_id)}):
        job_id = latest_id
    release = releases.get(job_id)
    return str(release) if release and has_weights(client, model, release) else ""


def wait_for_model(client: Client, model: str) -> str:
    jobs = [job for job in client.list_jobs() if job.is_active and job.options.model == model]
    return " ".join(client.wait_for_job(job.options.job_id).state for job in jobs)


def check_holdout(client: Client, path: str, dataset: str) -> str:
    result = client.import_files(dataset, path, dry_run=True)
    if result.skipped or result.deleted or result.expired_file_count or not result.added:
        sys.exit(f"validation failed: {path} is empty, or not newer than dataset {dataset}")
    return ""


def find_later_job(client: Client, run: str, model: str, log_path: str) -> str:
    runs = Path(log_path).read_text().splitlines()
    job_ids = [job.options.job_id for job in client.list_jobs()]
    releases = list_releases(client, model)
    # A released job that is no longer listed is older than all listed ones.
    job_ids = [job_id for job_id in releases if job_id not in job_ids] + job_ids
    later_ids = job_ids[job_ids.index(run) + 1 :] if run in job_ids else []
    earlier_runs = set(runs[: runs.index(run) + 1])
    if (record := f"{run} has no job") in runs:
        later_ids = [key for key in later_ids if not is_job_of(key, earlier_runs)]
    elif not any(is_job_of(key, {run}) for key in job_ids):
        with Path(log_path).open("a") as log:
            log.write(f"{record}\n")
    later_ids += [key for key in releases if is_job_of(key, set(runs) - earlier_runs)]
    released_ids = (job_id for job_id in later_ids if job_id in releases)
    return next((job_id for job_id in released_ids if not job_id.startswith(f"{run}+")), "")


def is_job_of(job_id: str, runs: set[str]) -> bool:
    return job_id in runs or remove_attempt(job_id) in runs


def remove_attempt(job_id: str) -> str:
    return re.sub(r"\+\d+$", "", job_id)


def list_releases(client: Client, model: str) -> dict[str, int]:
    return {item.job: item.version for item in client.list_versions() if item.model == model}


def format_feature_options(client: Client, dataset: str) -> str:
    record = client.get_dataset(dataset)
    specification, features = record.specification, sorted(record.list_present_features())
    assert specification.hashing
    columns = [names[0] for names in features if len(names) == 1]
    numeric = [name for name in columns if name in specification.hashing.numeric_columns]
    options = [("feature-columns", columns), ("numeric-columns", numeric)]
    options += [("cross", list(names)) for names in features if len(names) > 1]
    return "\n".join(f"--{option}={','.join(names)}" for option, names in options if names)


def list_lost_features(client: Client, old_dataset: str, dataset: str) -> str:
    old = client.list_datasets().get(old_dataset)
    features = hashing.list_features() if old and (hashing := old.specification.hashing) else set()
    lost = features - client.get_dataset(dataset).list_present_features()
    return " ".join(sorted(map(",".join, lost)))


QUERIES: dict[str, Callable[..., str]] = {
    "job-id": choose_job_id,
    "release": find_release,
    "later-job": find_later_job,
    "check-holdout": check_holdout,
    "wait": wait_for_model,
    "features": format_feature_options,
    "lost-features": list_lost_features,
}
tls_directory = os.environ.get("DUALGAP_TLS_DIRECTORY") or None
try:
    with Client(os.environ["DUALGAP_CLUSTER"], tls_directory=tls_directory) as cluster_client:
        if answer := QUERIES[sys.argv[1]](cluster_client, *sys.argv[2:]):
            print(answer)
except DualgapError as error:
    print(f"run_state.py: {error}", file=sys.stderr)
    sys.exit(error.exit_status)
