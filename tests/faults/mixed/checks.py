"""Checks the history of a mixed load, in addition to the checks that all fault tests share."""

import itertools
import json
from collections import Counter, defaultdict
from typing import Any

from tests.faults.checker import EXPECTED_STATUSES
from tests.faults.checks.gaps import RELATIVE_TOLERANCE
from tests.faults.checks.imports import check_imports
from tests.faults.checks.jobs import check_jobs
from tests.faults.checks.observations import (
    Record,
    get_job_options,
    list_committed_versions,
    list_job_observations,
    list_version_observations,
)
from tests.faults.checks.reads import check_immutability, check_reads
from tests.faults.checks.reassignments import check_reassignments
from tests.faults.checks.report import Report
from tests.faults.history import Event, History
from tests.faults.mixed.objectives import describe_problems

STATUSES = EXPECTED_STATUSES | {"train": (0, 4), "replace": (0, 4), "poll": (200, 503)}


def check_mixed_history(history: History, files: Record, optima: dict[str, float]) -> Report:
    report = Report()
    for event in history.select_events(*STATUSES, "client_error"):
        if event.kind == "audit" and event.status == 2 and "retained" in event.response:
            report.counts["audits_of_collected_versions"] += 1
        elif event.status not in (None, *STATUSES.get(event.kind, ())):
            report.add_violation(f"unexpected_{event.kind}_status", f"{event}: {event.response}")
    report.counts["audits"] = len(history.select_successes("audit"))
    for check in check_reads, check_jobs, check_imports, check_reassignments, check_replacements:
        check(history, report)
    observations = list(list_version_observations(history))
    polled = [
        (event, version)
        for event in history.select_successes("poll", "job")
        for version in list_committed_versions(event.response)
    ]
    check_complete_commitment(observations, polled, report)
    check_weights(history, observations + polled, files, optima, report)
    check_priorities(history, report)
    measure_outages(history, report)
    for name in "audits", "recomputed_gaps", "held_models", "warm_starts", "suspensions":
        if not report.counts[name]:
            report.add_violation("incomplete_history", f"{name}=0, so nothing was checked")
    return report


def check_replacements(history: History, report: Report) -> None:
    """A dataset has exactly the files of its last acknowledged --replace."""
    expected = {}
    for event in history.select_successes("replace", "dataset"):
        name = event.request["dataset"]
        if event.kind == "replace":
            expected[name] = sorted(event.request["files"])
        elif name in expected:
            report.counts["checked_replacements"] += 1
            names = [item["name"].rpartition("/")[2] for item in event.response["partitions"]]
            if sorted(names) != expected[name]:
                report.add_violation("replacement_lost", f"{event}: {names} != {expected[name]}")


def check_complete_commitment(
    observations: list[tuple[Event, Record]], polled: list[tuple[Event, Record]], report: Report
) -> None:
    """Every version that any client saw is a round of its job, however long that job ran."""
    manifests = {version["manifest"] for _, version in polled}
    by_version = defaultdict(list)
    for event, version in observations + polled:
        by_version[version["model"], version["version"]].append((event, version))
        if version["manifest"] not in manifests:
            report.add_violation("uncommitted_read", f"{event} returned {version}")
    for items in by_version.values():
        check_immutability(items, report)
    for model, count in Counter(model for model, _ in by_version).items():
        if model != "release" and (model, count) != max(k for k in by_version if k[0] == model):
            report.add_violation("version_skipped", f"{model} has only {count} versions")


def check_weights(
    history: History,
    observations: list[tuple[Event, Record]],
    files: Record,
    optima: dict[str, float],
    report: Report,
) -> None:
    """P(w) <= primal, dual <= P* and primal - dual <= gap, for the weights that clients got."""
    problems, options = describe_problems(history), get_job_options(history)
    versions = {(v["model"], v["version"]): v for _, v in observations if v["gap"] is not None}
    downloads: dict[tuple[str, int], Record] = {}
    for event in history.select_successes("download"):
        key, file = (event.request["model"], event.request["version"]), files[event.response]
        metadata, version = file["metadata"], versions.get(key)
        if downloads.setdefault(key, file)["weights"] != file["weights"]:
            report.add_violation("weights_changed", str(event))
        certificate = metadata["certificate"] or {}
        if (metadata["model"], metadata["version"]) != key or (
            version and any(version[name] != value for name, value in certificate.items())
        ):
            report.add_violation("wrong_model_file", f"{event} returned {metadata} for {version}")
        if file["intercept"] and not json.loads(file["problem"]).get("fit_intercept", True):
            report.add_violation("unexpected_intercept", str(event))
    held_numbers: dict[str, int] = {}
    for event in history.select_events("held_model"):
        key = model, number = event.request["model"], event.request["version"]
        if number <= held_numbers.get(model, 0) or not versions[key]["certified"]:
            report.add_violation("wrong_held_version", str(event))
        held_numbers[model] = number
        if key in downloads:
            report.counts["held_models"] += 1
            if downloads[key]["weights"] != event.response:
                report.add_violation("wrong_held_weights", str(event))
    slacks, dual_distances = [0.0], defaultdict(list)
    for key, version in versions.items():
        report.counts["gaps"] += 1
        problem = problems[version["job"]]
        target_gap = options[version["job"]].get("gap") or min(1e-4, version["target_gap"])
        if version["certified"] != (version["gap"] <= target_gap):
            report.add_violation("false_certificate", str(version))
        if not version["gap"] >= max(0, version["primal"] - version["dual"]):
            report.add_violation("gap_below_bounds", str(version))
        dual_distances[problem].append(optima[problem] - version["dual"])
        if not version["dual"] <= optima[problem] * (1 + RELATIVE_TOLERANCE):
            report.add_violation("dual_above_optimum", f"P* <= {optima[problem]!r}: {version}")
        if key not in downloads:
            report.counts["gaps_without_download"] += 1
            continue
        report.counts["recomputed_gaps"] += 1
        value = downloads[key]["objective"]
        slacks.append(version["primal"] / value - 1)
        if not value * (1 - RELATIVE_TOLERANCE) <= version["primal"]:
            report.add_violation("primal_below_objective", f"P(w)={value!r}, but {version}")
    report.measurements["max_relative_primal_slack"] = max(slacks)
    distances = sorted(float(f"{min(values):.2g}") for values in dual_distances.values())
    report.measurements["optimum_minus_best_dual"] = distances


def check_priorities(history: History, report: Report) -> None:
    """A job commits at most once while a higher priority is active."""
    jobs = {event.response["id"]: event.response for event in history.select_successes("job")}
    first_seen: dict[str, float] = {}
    active_until: dict[str, float] = {}
    offset = history.select_events("clock")[0].request["unix_offset"]
    for event, job in list_job_observations(history):
        first_seen[job["id"]] = min(first_seen.get(job["id"], event.end), event.end)
    for job_id, job in jobs.items():
        times = [version["committed_at"] - offset for version in list_committed_versions(job)]
        active_until[job_id] = max(times, default=0)
        report.counts["warm_starts"] += job["warm_start_version"] is not None
        report.counts[f"jobs_{job['options']['model']}_{job['state']}"] += 1
        if job["state"] == "failed" and "max_rounds" not in job["reason"]:
            report.add_violation("job_failed", f"{job_id}: {job['reason']}")
    for high, low in itertools.permutations(jobs.values(), 2):
        if high["options"]["priority"] > low["options"]["priority"]:
            start, end = first_seen[high["id"]], active_until[high["id"]]
            times = [version["committed_at"] - offset for version in list_committed_versions(low)]
            report.counts["suspensions"] += bool(times) and times[0] < start < end < times[-1]
            if (count := sum(start < time < end for time in times)) > 1:
                report.add_violation("priority_ignored", f"{low['id']}: {count} in {high['id']}")


def measure_outages(history: History, report: Report) -> None:
    """List (start in Unix time, seconds) of the long intervals without a read or a new version."""
    offset = history.select_events("clock")[0].request["unix_offset"]
    reads = history.select_successes("read")
    commit_times = {event.response["committed_at"] for event in reads}
    series: dict[str, Any] = {
        "without_read": (sorted(event.end + offset for event in reads), 1),
        "without_version": (sorted(commit_times), 4),
    }
    for name, (times, min_seconds) in series.items():
        report.measurements[name] = [
            f"{start:.1f}+{end - start:.1f}"
            for start, end in itertools.pairwise(times)
            if end - start > min_seconds
        ]
