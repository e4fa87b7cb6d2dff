"""The time series of each node's CPU time, memory and sent bytes."""

from collections import defaultdict

import numpy as np
from scipy.ndimage import median_filter

Samples = list[tuple[float, float]]


class UsageLog:
    """One thread adds samples, and another summarizes them. A name is ROLE-INDEX."""

    def __init__(self) -> None:
        self.cpu_seconds = defaultdict[str, Samples](list)
        self.memory_bytes = defaultdict[str, Samples](list)
        self.sent_bytes = defaultdict[str, Samples](list)

    def summarize_interval(
        self, start_time: float, stop_time: float, byte_delay: float
    ) -> dict[str, float]:
        """A role's peak is that of its largest node, and its other figures are sums.

        Bytes that are reported up to byte_delay seconds after stop_time count too.
        """
        summary = defaultdict[str, float](float)
        for key, series, unit, delay in (
            ("core_seconds", self.cpu_seconds, 1, 0),
            ("gigabytes", self.sent_bytes, 1e9, byte_delay),
        ):
            for name, samples in list(series.items()):
                increase = _compute_increase(samples[:], start_time, stop_time + delay) / unit
                summary[key] += increase
                summary[f"{name.partition('-')[0]}_{key}"] += increase
        for name, samples in list(self.memory_bytes.items()):
            times, values = np.transpose(samples[:])
            start, stop = np.searchsorted(times, [start_time, stop_time])
            key = f"{name.partition('-')[0]}_peak_gigabytes"
            summary[key] = max(
                summary[key], float(values[max(start - 1, 0) : stop + 1].max()) / 1e9
            )
        return dict(summary)


def _compute_increase(samples: Samples, start_time: float, stop_time: float) -> float:
    """A counter that decreases, as after a restart, continues from its new value."""
    times, values = np.transpose(samples)
    # One sample may miss a process that exits while it is measured.
    values = median_filter(values, 3, mode="nearest")
    totals = np.cumsum(np.diff(values, prepend=values[0]).clip(0))
    start, stop = np.interp([start_time, stop_time], times, totals)
    return float(stop - start)
