"""Faults leave no state behind that multiplies the rounds of a well-conditioned job."""

from tests.faults.checks.observations import Record, list_job_observations
from tests.faults.checks.report import Report
from tests.faults.history import History

MIN_PENALTY, MIN_GAP = 10.0, 1e-4


def is_well_conditioned(options: Record) -> bool:
    penalty = str(options.get("l2"))
    return (
        options.get("loss", "logistic") == "logistic"
        and options.get("method", "anchored") == "anchored"
        and not options.get("l1")
        and penalty.endswith("/n")
        and float(penalty.removesuffix("/n")) >= MIN_PENALTY
        and (options.get("gap") or MIN_GAP) >= MIN_GAP
    )


def check_round_counts(history: History, max_rounds: float, report: Report) -> None:
    """max_rounds depends on the rows and on the number of workers."""
    round_counts: dict[str, int] = {}
    for _, job in list_job_observations(history):
        if is_well_conditioned(job["options"]):
            round_counts[job["id"]] = max(job["rounds"], round_counts.get(job["id"], 0))
    for job_id, count in round_counts.items():
        if count > max_rounds:
            message = f"job {job_id} has rounds={count}, above max_rounds={max_rounds}"
            report.add_violation("too_many_rounds", message)
    report.counts["max_well_conditioned_rounds"] = max(round_counts.values(), default=0)
