"""Prints the rounds of a job beside their roofline."""

import statistics
from dataclasses import dataclass
from typing import Any

from dualgap.coordinator.metrics import LEADER_PHASES
from dualgap.protocol.api import JobStatus


@dataclass(frozen=True)
class Roofline:
    """A round needs one pass on all cores, and its bytes cross the links of the fewer machines."""

    pass_seconds: float
    bytes_per_second: float

    def compute_round_seconds(self, byte_count: int) -> float:
        return self.pass_seconds + byte_count / self.bytes_per_second


class RoundTable:
    def __init__(self, roofline: Roofline) -> None:
        self.rows: list[dict[str, Any]] = []
        self._roofline = roofline
        self._elapsed_seconds = 0.0
        self._sent_byte_count = 0
        self._last_error: str | None = None

    def add_rounds(self, status: JobStatus) -> None:
        if status.last_error and status.last_error != self._last_error:
            print(f"  ! {status.last_error}", flush=True)
        self._last_error = status.last_error
        for record in status.rounds:
            byte_count = record.sent_byte_count - self._sent_byte_count
            phases = record.phase_seconds
            worker_phases = {name: phases[name] for name in phases if name not in LEADER_PHASES}
            evaluated = status.job.evaluated_version
            row = {
                "round": record.round,
                "seconds": record.elapsed_seconds - self._elapsed_seconds,
                "roofline_seconds": self._roofline.compute_round_seconds(byte_count),
                "median_worker_seconds": sum(worker_phases.values()),
                "gigabytes": byte_count / 1e9,
                "workers": record.included_workers,
                "last_gap": evaluated.gap if evaluated else None,
                "worker_phases": worker_phases,
                "leader_phases": {name: phases[name] for name in LEADER_PHASES if name in phases},
                "traffic_gigabytes": {
                    name: count / 1e9
                    for name, count in record.traffic.items()
                    if name.endswith("_bytes")
                },
                "slowest_workers": dict(record.slowest_workers),
            }
            self.rows.append(row)
            self._elapsed_seconds = record.elapsed_seconds
            self._sent_byte_count = record.sent_byte_count
            print(format_round(row), flush=True)

    def summarize_rounds(self) -> dict[str, float]:
        """The steady round is the median of all but the first two, which load and initialize."""
        rows = [row for row in self.rows[2:] or self.rows[-1:] if row["median_worker_seconds"]]
        if not rows:
            return {}
        return {
            "steady_round_seconds": statistics.median(row["seconds"] for row in rows),
            "steady_roofline_seconds": statistics.median(row["roofline_seconds"] for row in rows),
            "steady_round_to_median_worker": statistics.median(
                row["seconds"] / row["median_worker_seconds"] for row in rows
            ),
        }


def format_round(row: dict[str, Any]) -> str:
    def format_values(key: str) -> str:
        return " ".join(f"{name}={value:.2f}" for name, value in row[key].items() if value >= 0.005)

    return (
        f"{row['round']:4d} {row['seconds']:6.2f} s (roofline {row['roofline_seconds']:.2f}) "
        f"{row['gigabytes']:.2f} GB, {row['workers']} workers, gap {row['last_gap'] or 0:.1e}"
        f" | median worker {row['median_worker_seconds']:.2f}: {format_values('worker_phases')}"
        f" | leader: {format_values('leader_phases')} | GB: {format_values('traffic_gigabytes')}"
        f" | slowest: {format_values('slowest_workers')}"
    )
