"""Condenses the workers' reports of one round."""

import statistics
from collections.abc import Mapping, Sequence

from dualgap.protocol.attempt import Attempt
from dualgap.protocol.messages import Ready
from dualgap.protocol.pacing import Pacing

SLOWEST_WORKER_COUNT = 3


def compute_median_phases(reports: Sequence[Ready]) -> dict[str, float]:
    return {
        name: statistics.median(ready.phase_seconds[name] for ready in reports)
        for name in reports[0].phase_seconds
    }


def sum_traffic(reports: Sequence[Ready]) -> dict[str, int]:
    return {name: sum(ready.traffic[name] for ready in reports) for name in reports[0].traffic}


def sum_worker_seconds(reports: Mapping[str, Ready]) -> dict[str, float]:
    return {worker: sum(ready.phase_seconds.values()) for worker, ready in reports.items()}


def find_slowest_workers(reports: Mapping[str, Ready]) -> tuple[tuple[str, float], ...]:
    seconds = sum_worker_seconds(reports)
    return tuple(sorted(seconds.items(), key=lambda item: -item[1])[:SLOWEST_WORKER_COUNT])


def update_pacing(pacing: Pacing, attempt: Attempt, is_sweep: bool) -> list[str]:
    """Record the pass times of a committed attempt. Returns the workers whose speed changed."""
    loads, pass_seconds = {}, {}
    for worker_id, ready in attempt.included.items():
        if ready.processed_nonzero_count and ready.report is not None:
            completed_fraction = ready.report.processed_row_count / ready.report.row_count
            if is_sweep and completed_fraction < 1:
                continue  # Its time is mostly independent of the number of selected rows.
            loads[worker_id] = round(ready.processed_nonzero_count / completed_fraction)
            pass_seconds[worker_id] = ready.phase_seconds["pass"] / completed_fraction
    load_seconds = (ready.phase_seconds["load"] for ready in attempt.included.values())
    pacing.rebuild_seconds = max(pacing.rebuild_seconds, statistics.median(load_seconds))
    if not is_sweep:
        pacing.record_passes(pass_seconds, attempt.compute_blocks_per_worker())
    elif pacing.sweep_seconds:
        return []  # A repeated sweep has too few complete passes to compare.
    elif pass_seconds:
        pacing.sweep_seconds = statistics.median(pass_seconds.values())
    return pacing.update_speeds(pass_seconds, loads, is_sweep)
