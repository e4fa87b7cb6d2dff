"""Condenses the workers' reports of one round."""

import statistics
from collections.abc import Mapping, Sequence

from dualgap.protocol.messages import Ready

SLOWEST_WORKER_COUNT = 3


def compute_median_phases(reports: Sequence[Ready]) -> dict[str, float]:
    return {
        name: statistics.median(ready.phase_seconds[name] for ready in reports)
        for first in reports[:1]
        for name in first.phase_seconds
    }


def sum_traffic(reports: Sequence[Ready]) -> dict[str, int]:
    return {
        name: sum(ready.traffic[name] for ready in reports)
        for first in reports[:1]
        for name in first.traffic
    }


def find_slowest_workers(reports: Mapping[str, Ready]) -> tuple[tuple[str, float], ...]:
    seconds = {worker: sum(ready.phase_seconds.values()) for worker, ready in reports.items()}
    return tuple(sorted(seconds.items(), key=lambda item: -item[1])[:SLOWEST_WORKER_COUNT])
