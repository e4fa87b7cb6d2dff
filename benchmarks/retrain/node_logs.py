"""Reads the durations and the machines' counters from the logs of supervised nodes."""

import lzma
import re
from collections import defaultdict
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

import numpy as np

EVENTS = "request_served|call_ended|phase_ended|machine_sampled"
LINE = re.compile(rf"time=(\S+) .*?node=(\S+) .*?event=({EVENTS}) (.*)")
COUNTERS = "cpu_seconds", "machine_seconds", "disk_seconds", "sent_megabytes", "received_megabytes"
# In an interval above one of these rates, a machine's idle cores count as waiting for that cause.
MIN_NETWORK_MEGABYTES, MIN_DISK_UTILIZATION, MIN_SERIAL_CORES = 20, 0.5, 0.8


class Span(NamedTuple):
    """machine is the supervisor's name. It differs from node only for readers."""

    event: str
    name: str
    attempt: str
    machine: str
    node: str
    start: float
    stop: float
    is_ok: bool


@dataclass(frozen=True)
class Samples:
    times: np.ndarray
    counters: dict[str, np.ndarray]
    is_disturbed: np.ndarray
    core_count: int

    def measure_interval(self, start: float, stop: float) -> dict[str, float]:
        """Return each counter's increase, and the seconds of each activity, which add up."""
        durations = np.diff(self.times).clip(1e-3)
        overlaps = np.diff(self.times.clip(start, stop))
        rates = {key: np.diff(value).clip(0) / durations for key, value in self.counters.items()}
        computing = (rates["cpu_seconds"] / self.core_count).clip(0, 1)
        system = (rates["machine_seconds"] / self.core_count).clip(computing, 1) - computing
        fractions, idle = {"computing": computing, "system": system}, 1 - computing - system
        for cause, is_active in {
            "fault": self.is_disturbed[1:],
            "network": rates["sent_megabytes"] + rates["received_megabytes"]
            >= MIN_NETWORK_MEGABYTES,
            "disk": rates["disk_seconds"] >= MIN_DISK_UTILIZATION,
            "serial": rates["cpu_seconds"] >= MIN_SERIAL_CORES,
            "waiting": True,
        }.items():
            fractions[cause] = idle * is_active
            idle = idle - fractions[cause]
        return {key: float(value @ overlaps) for key, value in (fractions | rates).items()}


def read_logs(directory: Path) -> tuple[list[Span], dict[str, Samples]]:
    """Read NAME.log and NAME.log.xz at any depth."""
    spans, rows = [], defaultdict(list)
    for path in directory.rglob("*.log*"):
        machine = path.name.partition(".")[0]
        with (lzma.open if path.suffix == ".xz" else open)(path, "rt", errors="replace") as lines:
            for match in filter(None, map(LINE.match, lines)):
                timestamp, node, event, text = match.groups()
                time = datetime.fromisoformat(timestamp).timestamp()
                fields = dict(item.partition("=")[::2] for item in text.split())
                if event == "machine_sampled":
                    values = [float(fields[key]) for key in (*COUNTERS, "cores")]
                    rows[machine].append([time, fields["state"] != "running", *values])
                else:
                    name, attempt = fields.get("request") or fields["phase"], fields.get("attempt")
                    times = time - float(fields["seconds"]), time
                    is_ok = fields.get("outcome", "ok") == "ok"
                    spans.append(Span(event, name, attempt or "", machine, node, *times, is_ok))
    samples = {}
    for machine, machine_rows in rows.items():
        times, is_disturbed, *counters, cores = np.transpose(machine_rows)
        named_counters = dict(zip(COUNTERS, counters, strict=True))
        samples[machine] = Samples(times, named_counters, is_disturbed > 0, int(cores[0]))
    return spans, samples
