"""Estimates each worker's throughput relative to the median, which sets its share of the rows."""

import math
import statistics
from collections import Counter, deque
from collections.abc import Collection, Mapping, Sequence

# Time differences below these are scheduling noise.
NOISE_SECONDS, LOAD_NOISE_SECONDS = 0.05, 0.5
# About a third of an attempt does not shrink with the rows, so shares differ more than times do.
SHARE_EXPONENT = 1.5
# An estimate is the median of the last MAX_SAMPLE_COUNT attempts, unless the last SAMPLE_COUNT all
# lie far on one side of it.
SAMPLE_COUNT, MAX_SAMPLE_COUNT = 2, 9
# This many standard errors of a worker's deviation are attributed to chance.
STANDARD_ERROR_COUNT = 1.5
# The standard deviation of a sample, until consecutive attempts have been compared.
INITIAL_NOISE = 0.55
# A slower worker would delay a round even with few rows, and gets none. A faster one needs memory.
MIN_SHARE, MAX_SHARE = 0.25, 1.3
SLOW_SHARE = 0.5
# Workers without a share get PROBE_SHARE once their idle time amounts to IDLE_ROUNDS of all others.
IDLE_ROUNDS, PROBE_SHARE, MIN_SPEED = 4, 0.3, 1e-3
# One missed attempt does not measure a speed. MISSED_SPEED marks such a worker, also for later
# leaders, and its probe comes after at most MISSED_IDLE_ROUNDS.
MISSED_IDLE_ROUNDS, MISSED_SPEED = 6, 2e-3
# Loads compete with an import and with each other, so only a large difference is the worker's own.
LOAD_NOISE_FACTOR = 3.0


def estimate_speed(samples: Sequence[float], noise: float) -> float:
    """samples are logarithms of speeds, oldest first, with the standard deviation noise."""
    median = min(statistics.median_high(samples), max(statistics.median_low(samples), 0.0))
    margin, recent = STANDARD_ERROR_COUNT * noise, list(samples)[-SAMPLE_COUNT:]
    deviation = math.copysign(max(0.0, abs(median) - margin / math.sqrt(len(samples))), median)
    return math.exp(min(max(recent) + margin, max(min(recent) - margin, deviation)))


class Throughput:
    """A worker's loads provide its estimate until it has taken part in an attempt."""

    def __init__(self) -> None:
        self._speeds: dict[str, float] = {}
        self._samples: dict[str, deque[float]] = {}
        self._noise = INITIAL_NOISE
        self._loads: dict[str, tuple[int, float]] = {}
        self._idle_counts = Counter[str]()

    def get_speed(self, worker_id: str) -> float | None:
        """Return the estimate from attempts, if there is one."""
        return self._speeds[worker_id] if worker_id in self._samples else None

    def restore_speed(self, worker_id: str, speed: float) -> None:
        """Adopt a result of an earlier leader's get_speed."""
        self.reset_speed(worker_id, speed)
        if speed > PROBE_SHARE:
            self._samples[worker_id].extend([math.log(speed)] * MAX_SAMPLE_COUNT)

    def compute_shares(self, worker_ids: Collection[str]) -> dict[str, float]:
        """Return a share for each worker. At least half of them are positive."""
        seconds_per_byte = self.estimate_load_seconds(1)
        for worker_id in self._loads.keys() - self._samples.keys():
            byte_count, seconds = self._loads[worker_id]
            typical_seconds = byte_count * seconds_per_byte + LOAD_NOISE_SECONDS
            speed = typical_seconds / (seconds + LOAD_NOISE_SECONDS)
            change = speed / self._speeds.get(worker_id, 1.0)
            if not 1 / LOAD_NOISE_FACTOR <= change <= LOAD_NOISE_FACTOR:
                self._speeds[worker_id] = speed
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
        median, changes = statistics.median_low(seconds.values()), []
        for worker_id, worker_seconds in seconds.items():
            ratio = (median + NOISE_SECONDS) / (worker_seconds + NOISE_SECONDS)
            samples = self._samples.setdefault(worker_id, deque(maxlen=MAX_SAMPLE_COUNT))
            samples.append(SHARE_EXPONENT * math.log(ratio))
            if len(samples) > 1:
                changes.append(abs(samples[-1] - samples[-2]))
        # The median difference of two normal samples is 0.95 standard deviations.
        self._noise = (self._noise + statistics.median_high(changes or [self._noise])) / 2
        for worker_id in seconds:
            # One sample ends a probe, whatever the noise.
            noise = 0.0 if self._speeds.get(worker_id) == PROBE_SHARE else self._noise
            self._speeds[worker_id] = estimate_speed(self._samples[worker_id], noise)
        idle_ids = [key for key in self._speeds.keys() - seconds if self._speeds[key] < PROBE_SHARE]
        for worker_id in idle_ids:
            self._idle_counts[worker_id] += len(idle_ids)
            limit = IDLE_ROUNDS * len(seconds)
            if self._speeds[worker_id] == MISSED_SPEED:
                limit = min(limit, MISSED_IDLE_ROUNDS * len(idle_ids))
            if self._idle_counts[worker_id] >= limit:
                self.reset_speed(worker_id, PROBE_SHARE)

    def record_missed_attempt(self, worker_id: str) -> None:
        """A worker that was already slow or in a probe gets no early probe."""
        was_slow = self._speeds.get(worker_id, 1.0) <= PROBE_SHARE
        self.reset_speed(worker_id, MIN_SPEED if was_slow else MISSED_SPEED)

    def reset_speed(self, worker_id: str, speed: float) -> None:
        self._speeds[worker_id], self._idle_counts[worker_id] = speed, 0
        self._samples[worker_id] = deque(maxlen=MAX_SAMPLE_COUNT)
