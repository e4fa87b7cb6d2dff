"""Acknowledged jobs and their rounds persist, and a model has one job and one version counter."""

import bisect
import itertools
from collections import Counter, defaultdict

from tests.faults.checks.observations import (
    HighWaterMark,
    Record,
    Rounds,
    is_model_unpublished,
    is_round_omitted,
    list_committed_versions,
    list_final_rounds,
    list_job_observations,
    merge_rounds,
)
from tests.faults.checks.report import Report
from tests.faults.client import ACTIVE_STATES
from tests.faults.history import Event, History

RESULT_FIELDS = ("state", "rounds", "version", "gap")


def check_jobs(history: History, report: Report) -> None:
    by_job: dict[str, list[tuple[Event, Record]]] = defaultdict(list)
    rounds = merge_rounds(history)
    for event, job in list_job_observations(history):
        by_job[job["id"]].append((event, job))
        if "round_history" in job:
            check_round_history(event, job, rounds[job["id"]], report)
    for observations in by_job.values():
        check_job_progress(observations, report)
    for event in history.select_events("job", "cancel"):
        observations = by_job.get(event.request["job_id"], ())
        if event.status == 404 and any(other.end < event.start for other, _ in observations):
            report.add_violation("job_lost", str(event))
    for event in history.select_successes("submit"):
        options = event.response["options"]
        if any(options[name] != value for name, value in event.request.items()):
            report.add_violation("job_changed", f"{event} was attached to options={options}")
    for event in history.select_successes("jobs"):
        jobs = event.response["jobs"]
        counts = Counter(job["model"] for job in jobs if job["state"] in ACTIVE_STATES)
        if max(counts.values(), default=0) > 1:
            report.add_violation("concurrent_jobs", f"{event} lists active jobs {dict(counts)}")
        if len({job["id"] for job in jobs}) < len(jobs):
            report.add_violation("job_duplicated", str(event))
    report.counts["jobs"] = len(by_job)


def check_job_progress(observations: list[tuple[Event, Record]], report: Report) -> None:
    """The round count never decreases, and a finished job keeps its result."""
    round_counts = HighWaterMark((event, job["rounds"]) for event, job in observations)
    finished = [item for item in observations if item[1]["state"] not in ACTIVE_STATES]
    end_event, result = min(finished, key=lambda item: item[0].end, default=(None, None))
    for event, job in observations:
        earlier, round_count = round_counts.get_high_water_mark(event.start)
        if job["rounds"] < round_count:
            report.add_violation(
                "round_lost",
                f"{job['id']} has {job['rounds']} rounds in {event}, {round_count} in {earlier}",
            )
        if job["options"] != observations[0][1]["options"]:
            report.add_violation("job_changed", f"{event} returned options={job['options']}")
        if end_event and (job["state"] not in ACTIVE_STATES or event.start > end_event.end):
            actual, expected = ([item[name] for name in RESULT_FIELDS] for item in (job, result))
            if actual != expected:
                report.add_violation(
                    "result_changed",
                    f"job {job['id']} is {actual} in {event}, and {expected} in {end_event}",
                )


def check_round_history(event: Event, job: Record, recorded_rounds: Rounds, report: Report) -> None:
    """Each round and version number occurs once, and a certified job ends at its certificate."""
    rounds = [record["round"] for record in job["round_history"]]
    versions = list_committed_versions(job)
    numbers = [version["version"] for version in versions]
    expected_rounds = [
        number for number in range(1, job["rounds"] + 1) if not is_round_omitted(job, number)
    ]
    if rounds != expected_rounds or not has_consecutive_versions(job, recorded_rounds):
        report.add_violation("round_sequence", f"{event} lists rounds={rounds} versions={numbers}")
    if job["state"] == "certified" and not (
        versions and versions[-1]["certified"] and numbers[-1] == job["version"]
    ):
        report.add_violation("head_not_certified", f"{event} ends with {versions[-1:]}")


def has_consecutive_versions(job: Record, recorded_rounds: Rounds) -> bool:
    """From the first model on, each round takes the next number or is recorded as unpublished."""
    records = job["round_history"]
    for record in itertools.dropwhile(lambda record: not record["version"], records):
        if not record["version"] or record["version"]["round"] != record["round"]:
            return False
    rounds = recorded_rounds | {record["round"]: record for record in list_final_rounds(job)}
    unpublished_rounds = sorted(number for number in rounds if is_model_unpublished(rounds[number]))
    versions = list_committed_versions({"round_history": [*rounds.values(), *records[-1:]]})
    offsets = {
        version["version"] - version["round"] + bisect.bisect(unpublished_rounds, version["round"])
        for version in versions
    }
    return len(offsets) <= 1
