"""A committed model stays without a version number only if it is unevaluated or has diverged."""

from collections.abc import Mapping
from pathlib import Path

from tests.faults import reference
from tests.faults.checks.observations import Record, get_job_options
from tests.faults.checks.report import Report
from tests.faults.history import History

MAX_OBJECTIVE_RATIO = 2


def check_withheld_models(history: History, datasets: Mapping[str, Path], report: Report) -> None:
    """Without a job's files, the model's dual bound replaces the constant model's objective."""
    options = get_job_options(history)
    partial_job_ids = {event.request["job_id"] for event in history.select_events("job_files")}
    for event in history.select_successes("job"):
        job = event.response
        records = {record["round"]: record for record in job["round_history"]}
        for number, record in records.items():
            model, names = record["version"], options[job["id"]]["datasets"]
            if not model or model["version"]:
                continue
            if model["primal"] is None:
                is_justified = is_evaluation_incomplete(job, number, records.get(number + 1))
            else:
                objective = model["dual"]
                if job["id"] not in partial_job_ids and datasets.keys() >= set(names):
                    files = sum((reference.list_partitions(datasets[name]) for name in names), ())
                    dataset = reference.Dataset(files)
                    objective = reference.compute_constant_objective(
                        dataset, reference.resolve_objective(options[job["id"]], dataset.weight_sum)
                    )
                has_diverged = model["primal"] > MAX_OBJECTIVE_RATIO * objective
                is_justified = has_diverged and not model["certified"]
            if not is_justified:
                report.add_violation("version_withheld", f"{event} lists {model}")


def is_evaluation_incomplete(job: Record, round_number: int, next_record: Record | None) -> bool:
    """The next round evaluates a model. next_record is None if the history omits that round."""
    if round_number == job["rounds"]:
        return job["state"] != "certified" and "max_rounds" not in (job["reason"] or "")
    return next_record is None or next_record["unevaluated_block_count"] > 0
