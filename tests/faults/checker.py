"""Checks a history against every promise."""

import math
from collections.abc import Mapping
from pathlib import Path

from tests.faults.checks.datasets import check_datasets
from tests.faults.checks.gaps import check_gaps
from tests.faults.checks.imports import check_imports
from tests.faults.checks.jobs import check_jobs
from tests.faults.checks.publication import check_unpublished_models
from tests.faults.checks.reads import check_reads
from tests.faults.checks.reassignments import check_reassignments
from tests.faults.checks.report import Report
from tests.faults.checks.rounds import check_round_counts
from tests.faults.history import History

# The documented outcomes of a valid request. Any request can also get no response.
EXPECTED_STATUSES = {
    "read": (200, 404, 410, 503),
    "download": (200, 404, 410, 503),
    "status": (200, 503),
    "jobs": (200, 503),
    "job": (200, 404, 503),
    "submit": (200, 409, 503),
    "cancel": (200, 404, 503),
    "promote": (0, 4),
    "import": (0, 4),
    "dataset": (0, 2, 4),
    "delete": (0, 2, 4),
    "audit": (0, 4),
    "dataset_call": (0, 2, 4),
}


def check_history(
    history: History,
    datasets: Mapping[str, Path],
    use_optimum: bool = True,
    max_rounds: float = math.inf,
) -> Report:
    report = Report()
    for event in history.select_events(*EXPECTED_STATUSES):
        if event.status not in (None, *EXPECTED_STATUSES[event.kind]):
            rule = "audit_failed" if event.kind == "audit" else "unexpected_status"
            report.add_violation(rule, f"{event}: {event.response}")
    report.counts["audits"] = len(history.select_successes("audit"))
    check_reads(history, report)
    check_jobs(history, report)
    check_round_counts(history, max_rounds, report)
    check_unpublished_models(history, datasets, report)
    check_imports(history, report)
    check_datasets(history, report)
    check_gaps(history, datasets, use_optimum, report)
    check_reassignments(history, report)
    required_counts = ["reads_compared_with_commits", "gaps"]
    for name in required_counts + (["recomputed_objectives"] if datasets else []):
        if not report.counts[name]:
            report.add_violation("incomplete_history", f"{name}=0, so nothing was checked")
    return report
