"""Estimates each worker's throughput relative to the median, which sets its share of the rows."""

import math
import statistics
from collections import Counter, deque
from collections.abc import Collection, Mapping

# Time differences below these are scheduling noise.
NOISE_SECONDS, LOAD_NOISE_SECONDS = 0.05, 0.5
# An estimate changes only as far as this many attempts agree, so a short slowdown moves no block.
SAMPLE_COUNT = 3
# About a third of an attempt does not shrink with the rows, so shares differ more than times do.
SHARE_EXPONENT = 1.5
# Moving blocks delays all their receivers, so a worker keeps its share up to about the time limit.
MIN_CHANGE_FACTOR = 2.0
# A small difference is worth a move once it has lasted this many attempts.
LONG_SAMPLE_COUNT, LONG_CHANGE_FACTOR = 12, 1.25
# A slower worker would delay a round even with few rows, and gets none. A faster one needs memory.
MIN_SHARE, MAX_SHARE = 0.25, 1.5
SLOW_SHARE = 0.5
# Workers without a share get TRIAL_SHARE once their idle time amounts to one attempt of all others.
# After a failed trial, a worker waits twice as long, up to MAX_BACKOFF_FACTOR times.
MAX_BACKOFF_FACTOR, TRIAL_SHARE, MIN_SPEED = 16, 0.3, 1e-3
# Loads compete with an import and with each other, so only a large difference is the worker's own.
LOAD_NOISE_FACTOR = 3.0


class Throughput:
    """A worker's loads provide its estimate until it has taken part in an attempt."""

    def __init__(self) -> None:
        self._speeds: dict[str, float] = {}
        self._samples: dict[str, deque[float]] = {}
        self._loads: dict[str, tuple[int, float]] = {}
        self._idle_counts, self._trial_counts = Counter[str](), Counter[str]()

    def compute_shares(self, worker_ids: Collection[str]) -> dict[str, float]:
        """Return a share for each worker. At least half of them are positive."""
        seconds_per_byte = self.estimate_load_seconds(1)
        for worker_id in self._loads.keys() - self._samples.keys():
            byte_count, seconds = self._loads[worker_id]
            typical_seconds = byte_count * seconds_per_byte + LOAD_NOISE_SECONDS
            speed = typical_seconds / (seconds + LOAD_NOISE_SECONDS)
            self._set_speed(worker_id, speed, LOAD_NOISE_FACTOR)
        speeds = {worker_id: self._speeds.get(worker_id, 1.0) for worker_id in worker_ids}
        median = statistics.median_high(speeds.values() or [1.0])
        shares = {key: speed / median for key, speed in speeds.items()}
        return {key: min(MAX_SHARE, share) * (share >= MIN_SHARE) for key, share in shares.items()}

    def estimate_load_seconds(self, byte_count: float) -> float:
        """Return the time in which the median worker fetches byte_count bytes; 0 if unknown."""
        rates = [seconds / count for count, seconds in self._loads.values()]
        return float(byte_count) * statistics.median_low(rates or [0.0])

    def record_load(self, worker_id: str, byte_count: int, seconds: float) -> None:
        if byte_count:
            total_count, total_seconds = self._loads.get(worker_id, (0, 0.0))
            self._loads[worker_id] = total_count + byte_count, total_seconds + seconds

    def record_attempt(self, seconds: Mapping[str, float]) -> None:
        """seconds has each worker's time for an attempt on an equal share."""
        median = statistics.median_low(seconds.values())
        for worker_id, worker_seconds in seconds.items():
            ratio = (median + NOISE_SECONDS) / (worker_seconds + NOISE_SECONDS)
            samples = self._samples.setdefault(worker_id, deque(maxlen=LONG_SAMPLE_COUNT))
            samples.append(max(ratio**SHARE_EXPONENT, MIN_SPEED))
        windows = [list(self._samples[worker_id])[-SAMPLE_COUNT:] for worker_id in seconds]
        spreads = [max(window) / min(window) for window in windows if len(window) > 1]
        noise_factor = min(1 / MIN_SHARE, statistics.median(spreads or [math.inf]) ** 2)
        for worker_id, window in zip(seconds, windows, strict=True):
            speed, samples = self._speeds.get(worker_id, 1.0), self._samples[worker_id]
            # One sample ends a trial, whatever the noise.
            factor = 1.0 if speed == TRIAL_SHARE else max(MIN_CHANGE_FACTOR, noise_factor)
            prior = speed if len(window) == SAMPLE_COUNT else 1.0
            self._set_speed(worker_id, min(max(window), max(min(window), prior)), factor)
            if len(samples) == LONG_SAMPLE_COUNT and self._speeds.get(worker_id, 1.0) == speed:
                speed = min(max(samples), max(min(samples), speed))
                self._set_speed(worker_id, speed, LONG_CHANGE_FACTOR)
        for worker_id in seconds:
            if self._speeds.get(worker_id, 1.0) > TRIAL_SHARE:
                del self._trial_counts[worker_id]
        slow_ids = [key for key, speed in self._speeds.items() if speed < TRIAL_SHARE]
        for worker_id in (idle_ids := [key for key in slow_ids if key not in seconds]):
            self._idle_counts[worker_id] += len(idle_ids)
            factor = min(MAX_BACKOFF_FACTOR, 2 ** self._trial_counts[worker_id])
            if self._idle_counts[worker_id] >= factor * len(seconds):
                self._speeds[worker_id], self._idle_counts[worker_id] = TRIAL_SHARE, 0
                self._samples[worker_id] = deque(maxlen=LONG_SAMPLE_COUNT)
                self._trial_counts[worker_id] += 1

    def record_miss(self, worker_id: str) -> None:
        """Take the share of a worker that sent no report, because its rows lose whole rounds."""
        self._speeds[worker_id] = MIN_SPEED
        self._samples[worker_id] = deque(maxlen=LONG_SAMPLE_COUNT)

    def forget_worker(self, worker_id: str) -> None:
        for estimates in (self._speeds, self._samples, self._loads, self._idle_counts):
            estimates.pop(worker_id, None)

    def _set_speed(self, worker_id: str, speed: float, min_factor: float) -> None:
        previous = self._speeds.get(worker_id, 1.0)
        if max(speed, previous) > min_factor * min(speed, previous):
            self._speeds[worker_id] = speed
