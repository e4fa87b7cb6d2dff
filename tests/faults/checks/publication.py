"""A committed model is published exactly if it was evaluated completely and has not diverged.

If the duals of its pass certify it, the round of that pass publishes it.
"""

import bisect
import math
from collections.abc import Mapping
from pathlib import Path

from tests.faults import reference
from tests.faults.checks.gaps import find_job_datasets, read_model
from tests.faults.checks.observations import (
    Record,
    Rounds,
    get_job_options,
    is_model_unpublished,
    list_job_observations,
    merge_rounds,
)
from tests.faults.checks.report import Report
from tests.faults.client import ACTIVE_STATES
from tests.faults.history import Event, History, get_model_path

MAX_OBJECTIVE_RATIO = 2
MAX_UNEVALUATED_MODEL_COUNT = 4
# Covers the error of the numerical minimization that yields the constant model's objective.
RELATIVE_TOLERANCE = 1e-8


def check_unpublished_models(
    history: History, datasets: Mapping[str, Path], report: Report
) -> None:
    options, job_datasets = get_job_options(history), find_job_datasets(history, datasets)
    recorded_rounds, statuses = merge_rounds(history), history.select_events("status")
    paths = {
        (event.request["model"], event.request["version"]): get_model_path(
            history.directory, event.response
        )
        for event in history.select_successes("download")
    }
    jobs = [event.response for event in history.select_successes("job")]
    jobs.sort(key=lambda job: (job["rounds"], job["state"] not in ACTIVE_STATES))
    for job_id, job in {job["id"]: job for job in jobs}.items():
        rounds = {record["round"]: record for record in job["round_history"]}
        rounds, limit = rounds | recorded_rounds[job_id], None
        if dataset := job_datasets.get(job_id):
            objective = reference.resolve_objective(options[job_id], dataset.weight_sum)
            limit = MAX_OBJECTIVE_RATIO * reference.compute_constant_objective(dataset, objective)
        models = [record["version"] for record in rounds.values() if record["version"]]
        for model in models:
            if not model["version"]:
                report.counts["unpublished_models"] += 1
                if not is_nonpublication_justified(job, rounds, model, limit):
                    report.add_violation("version_unpublished", str(model))
                continue
            primal, path = model["primal"], paths.get((model["model"], model["version"]))
            if primal is None and not may_lack_bounds(job, rounds, model["round"]):
                report.add_violation("unevaluated_version", str(model))
            if primal is None and dataset and path:
                (primal,) = reference.compute_objectives(dataset, objective, [read_model(path)[:2]])
            if primal is not None and limit is not None:
                report.counts["versions_compared_with_limit"] += 1
                if not primal <= limit * (1 + RELATIVE_TOLERANCE) + model["target_gap"]:
                    report.add_violation("diverged_version", f"{primal=}, {limit=}: {model}")
        check_unrecorded_rounds(job, rounds, models, report)
        check_unevaluated_runs(history, statuses, job_id, rounds, report)


def is_nonpublication_justified(
    job: Record, rounds: Rounds, model: Record, limit: float | None
) -> bool:
    """Without the job's files limit is None, and the dual bounds the constant model's objective."""
    next_record = rounds.get(model["round"] + 1)  # That round evaluates the model.
    successor = next_record and next_record["version"]
    if successor and successor.get("next_manifest"):
        # That version has the model's weights, apart from a calibration.
        return bool(successor["version"] and successor["certified"] and not model["certified"])
    if model["primal"] is not None:
        limit = MAX_OBJECTIVE_RATIO * model["dual"] if limit is None else limit
        min_primal = limit * (1 - RELATIVE_TOLERANCE) + model["target_gap"]
        return model["primal"] > min_primal and not model["certified"]
    if model["round"] == max(rounds):
        return job["state"] != "certified" and "max_rounds" not in (job["reason"] or "")
    return next_record is not None and next_record["unevaluated_block_count"] > 0


def may_lack_bounds(job: Record, rounds: Rounds, number: int) -> bool:
    """Only a cold job's first model, and an evaluated one that needs calibration, have no gap."""
    previous_record, next_record = rounds.get(number - 1), rounds.get(number + 1)
    is_first_model = number == 1 or (previous_record and not previous_record["version"])
    if is_first_model and job["warm_start_version"] is None:
        return True
    if next_record is None:
        return not rounds[number]["included_workers"] and "max_rounds" in (job["reason"] or "")
    return not (next_record["included_workers"] or next_record["unevaluated_block_count"])


def check_unrecorded_rounds(
    job: Record, rounds: Rounds, models: list[Record], report: Report
) -> None:
    """Only between two versions do the numbers prove that an unrecorded round has published one."""
    published_rounds = [model["round"] for model in models if model["version"]]
    proven_rounds = range(min(published_rounds, default=0), max(published_rounds, default=0))
    if missing_rounds := set(range(1, job["rounds"] + 1)).difference(rounds, proven_rounds):
        message = f"no response lists round {min(missing_rounds)} of job {job['id']}"
        report.add_violation("incomplete_history", message)


def check_unevaluated_runs(
    history: History, statuses: list[Event], job_id: str, rounds: Rounds, report: Report
) -> None:
    """More than MAX_UNEVALUATED_MODEL_COUNT in a row require an absent worker or a new leader."""
    run_length = 0
    for number, record in sorted(rounds.items()):
        is_unevaluated = is_model_unpublished(record) and record["version"]["primal"] is None
        run_length = run_length + 1 if is_unevaluated and number + 1 in rounds else 0
        if run_length <= MAX_UNEVALUATED_MODEL_COUNT:
            continue
        report.counts["models_beyond_unevaluated_limit"] += 1
        # A worker that fails during the evaluation in round number + 1 misses the next pass.
        later_records = [rounds[key] for key in (number + 1, number + 2) if key in rounds]
        submission_time = estimate_submission_time(history, job_id)
        window = select_covering_events(
            statuses,
            submission_time + rounds[number - MAX_UNEVALUATED_MODEL_COUNT]["elapsed_seconds"],
            submission_time + later_records[-1]["elapsed_seconds"],
        )
        if min(item["included_workers"] for item in later_records) >= count_stable_owners(window):
            message = f"round {number} of job {job_id} ends {run_length} unevaluated models"
            report.add_violation("too_many_unevaluated_models", message)


def estimate_submission_time(history: History, job_id: str) -> float:
    """Return an upper bound on the history's clock. Its error is the age of the freshest read."""
    return min(
        event.end - job["train_seconds"]
        for event, job in list_job_observations(history)
        if job["id"] == job_id
    )


def select_covering_events(events: list[Event], start_time: float, end_time: float) -> list[Event]:
    """Return the events of the interval and one on each side, or none if a side has no event."""
    first_index, last_index = (
        bisect.bisect(events, time, key=lambda event: event.start)
        for time in (start_time, end_time)
    )
    has_both_sides = first_index > 0 and last_index < len(events)
    return events[first_index - 1 : last_index + 1] if has_both_sides else []


def count_stable_owners(statuses: list[Event]) -> float:
    """Return infinity unless all statuses have the same leader, owners and total of blocks."""
    summaries = set()
    for event in statuses:
        if not event.is_success:
            return math.inf
        counts = {node["node_id"]: node["block_count"] for node in event.response["nodes"]}
        owners = frozenset(filter(counts.get, counts))
        summaries.add((owners, event.response["leader"], sum(counts.values())))
    return len(owners) if len(summaries) == 1 and owners else math.inf
