"""Condenses the workers' reports of one round."""

import statistics
from collections.abc import Mapping, Sequence

from dualgap.training.messages import WorkerResult

SLOWEST_WORKER_COUNT = 3


def compute_median_phases(reports: Sequence[WorkerResult]) -> dict[str, float]:
    """An owner that was interrupted in a scan lacks the last phases."""
    phases = [report.phase_seconds for report in reports]
    names = max(phases, key=len, default={})
    return {key: statistics.median(item.get(key, 0.0) for item in phases) for key in names}


def sum_traffic(reports: Sequence[WorkerResult]) -> dict[str, int]:
    names = reports[0].traffic if reports else {}
    return {name: sum(result.traffic[name] for result in reports) for name in names}


def find_slowest_workers(reports: Mapping[str, WorkerResult]) -> tuple[tuple[str, float], ...]:
    seconds = {worker: sum(result.phase_seconds.values()) for worker, result in reports.items()}
    return tuple(sorted(seconds.items(), key=lambda item: -item[1])[:SLOWEST_WORKER_COUNT])
