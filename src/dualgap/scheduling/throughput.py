"""Estimates each worker's throughput relative to the median, which sets its share of the rows."""

import statistics
from collections import deque
from collections.abc import Collection, Mapping
from typing import NamedTuple

# Time differences below this are scheduling noise.
NOISE_SECONDS = 0.05
# Even the slowest worker keeps rows, which show when it has recovered. A fast one needs memory.
MIN_SHARE, SLOW_SHARE, MAX_SHARE = 0.05, 0.5, 1.3
# A speed changes once the delays of consecutive attempts add up to a deadline. A single one counts
# for at most MAX_DELAY of it, and an attempt within TOLERANCE of the median ends the series.
MAX_DELAY, TOLERANCE = 0.5, 0.15
# It counts for half of that if a move costs more than backup tasks do: from this many workers on,
# which share those tasks, and from a pass of this time on, whose features a receiver numbers again.
MANY_WORKER_COUNT, LONG_PASS_SECONDS = 16, 1.0
# Between jobs a move delays nothing, so a speed then follows all but one of this many attempts.
RECENT_COUNT = 5


class AttemptTime(NamedTuple):
    """row_seconds is the time that depends on the rows, for a share of 1."""

    fixed_seconds: float
    row_seconds: float


class _Sample(NamedTuple):
    """delay is in deadlines, and negative for an early worker. With speed, it would be on time."""

    delay: float
    speed: float


class Throughput:
    def __init__(self) -> None:
        self._speeds: dict[str, float] = {}
        self._series: dict[str, list[_Sample]] = {}
        self._recent_speeds: dict[str, deque[float]] = {}
        self._loads: dict[str, tuple[int, float]] = {}
        self._max_delay = MAX_DELAY

    def get_speed(self, worker_id: str) -> float:
        return self._speeds.get(worker_id, 1.0)

    def set_speed(self, worker_id: str, speed: float) -> None:
        self._speeds[worker_id] = min(MAX_SHARE, max(MIN_SHARE, speed))
        self._series.pop(worker_id, None)
        self._recent_speeds.pop(worker_id, None)

    def adopt_recent_speeds(self) -> bool:
        """Return whether a speed has changed. Fast workers keep their time for backup tasks."""
        speeds = {}
        for worker_id, recent in self._recent_speeds.items():
            ordered, speed = sorted(min(1.0, item) for item in recent), self.get_speed(worker_id)
            if len(ordered) < RECENT_COUNT - 1:
                continue
            if ordered[-2] < (1 - TOLERANCE) * min(1.0, speed):
                speeds[worker_id] = ordered[-2]
            elif (1 - TOLERANCE) * ordered[1] > speed:
                speeds[worker_id] = ordered[1]
        for worker_id, speed in speeds.items():
            self.set_speed(worker_id, speed)
        return bool(speeds)

    def compute_shares(self, worker_ids: Collection[str]) -> dict[str, float]:
        """Every share is positive, and their median is 1."""
        median = statistics.median_high([*map(self.get_speed, worker_ids)] or [1.0])
        return {key: min(MAX_SHARE, self.get_speed(key) / median) for key in worker_ids}

    def estimate_load_seconds(self, byte_count: float) -> float:
        """Return the time in which the median worker fetches byte_count bytes; 0 if unknown."""
        rates = [seconds / count for count, seconds in self._loads.values()]
        return float(byte_count) * statistics.median_low(rates or [0.0])

    def record_load(self, worker_id: str, byte_count: int, seconds: float) -> None:
        if byte_count:
            total_count, total_seconds = self._loads.get(worker_id, (0, 0.0))
            self._loads[worker_id] = total_count + byte_count, total_seconds + seconds

    def record_attempt(
        self, times: Mapping[str, AttemptTime], deadline_seconds: float, pass_seconds: float = 0.0
    ) -> None:
        """pass_seconds is that of Timing."""
        shares = self.compute_shares(times)
        self._speeds.update(shares)
        is_move_costly = len(times) >= MANY_WORKER_COUNT and pass_seconds >= LONG_PASS_SECONDS
        self._max_delay = MAX_DELAY / (1 + is_move_costly)
        seconds = {
            key: time.fixed_seconds + shares[key] * time.row_seconds + NOISE_SECONDS
            for key, time in times.items()
        }
        median = statistics.median_low(seconds.values())
        row_seconds = NOISE_SECONDS + statistics.median_low(
            shares[key] * time.row_seconds for key, time in times.items()
        )
        for worker_id, time in times.items():
            share, delay = shares[worker_id], seconds[worker_id] - median
            if pass_seconds >= LONG_PASS_SECONDS:
                # The fixed time is mostly a wait for the servers, which would hide a difference.
                recent = self._recent_speeds.setdefault(worker_id, deque(maxlen=RECENT_COUNT))
                recent.append(row_seconds / (time.row_seconds + NOISE_SECONDS))
            speed = (median - time.fixed_seconds) / (time.row_seconds + NOISE_SECONDS)
            speed = min(MAX_SHARE, speed)
            if delay > TOLERANCE * median:
                self._add_sample(worker_id, delay / deadline_seconds, min(share, speed))
            elif speed > share + TOLERANCE:
                self._add_sample(worker_id, (1 - speed / share) * median / deadline_seconds, speed)
            else:
                self._series.pop(worker_id, None)

    def record_missed_attempt(self, worker_id: str, delay: float) -> None:
        """delay is in deadlines. The worker was not seen to process any row."""
        self._add_sample(worker_id, delay, MIN_SHARE)

    def _add_sample(self, worker_id: str, delay: float, speed: float) -> None:
        series = self._series.setdefault(worker_id, [])
        if series and series[-1].delay * delay < 0:
            series.clear()
        series.append(_Sample(delay, speed))
        if sum(min(self._max_delay, abs(item.delay)) for item in series) >= 1:
            self.set_speed(worker_id, statistics.median_low(item.speed for item in series))
