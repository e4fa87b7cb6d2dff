"""Adapts the round deadline, the solve budget and worker speeds to measured times."""

import statistics
from collections import deque
from collections.abc import Mapping

MIN_DEADLINE_SECONDS = 1.0
# A node is absent after half a deadline, which must span several heartbeats.
HEARTBEATS_PER_DEADLINE = 6
# Heartbeats continue during a pass, so long rounds do not need a longer timeout than this.
MAX_ABSENCE_SECONDS = 4.0
# The share of its own load that each survivor receives when 30% of the workers fail.
RELOAD_FRACTION = 0.3 / 0.7
MIN_LOAD_BYTES_PER_SECOND = 1e6
RETRY_SECONDS = 0.05
MAX_RETRY_SECONDS = 2.0
BUDGET_QUANTILE = 0.8
BUDGET_FACTOR = 1.2
# Time differences below this are scheduling noise.
NOISE_SECONDS = 0.02
SLOW_RATIO = 1.25
FAST_RATIO = 0.7


class Pacing:
    """speeds holds each worker's throughput relative to a typical worker, where it is not 1."""

    def __init__(self, initial_deadline_seconds: float) -> None:
        self.speeds: dict[str, float] = {}
        self.heartbeat_seconds = 0.0
        self.load_seconds = 0.0
        self.rebuild_seconds = 0.0
        self._round_seconds = deque([initial_deadline_seconds / 3], maxlen=5)
        self._seconds_per_block: float | None = None
        self._timeout_factor = 1
        self._abort_count = 0
        self._last_ratios: dict[str, float] = {}

    def get_deadline_seconds(self) -> float:
        round_seconds = statistics.median_high(self._round_seconds)
        reload_seconds = RELOAD_FRACTION * self.load_seconds + 2 * self.rebuild_seconds
        return max(
            MIN_DEADLINE_SECONDS,
            HEARTBEATS_PER_DEADLINE * self.heartbeat_seconds,
            3 * round_seconds,
            reload_seconds + round_seconds,
        )

    def get_absence_seconds(self) -> float:
        limit = max(MAX_ABSENCE_SECONDS, HEARTBEATS_PER_DEADLINE * self.heartbeat_seconds)
        return min(self.get_deadline_seconds() / 2, limit)

    def get_transfer_timeout(self) -> float:
        return 4 * self.get_deadline_seconds() * self._timeout_factor

    def get_load_timeout(self, byte_count: int) -> float:
        return 2 * self.get_transfer_timeout() + byte_count / MIN_LOAD_BYTES_PER_SECOND

    def get_budget_seconds(self, blocks_per_worker: float) -> float:
        if self._seconds_per_block is None:
            return self.get_deadline_seconds() / 2
        return BUDGET_FACTOR * self._seconds_per_block * blocks_per_worker + NOISE_SECONDS

    def get_retry_seconds(self) -> float:
        return min(MAX_RETRY_SECONDS, RETRY_SECONDS * self._abort_count)

    def record_round(self, seconds: float) -> None:
        """Clipping keeps a first round that a fault delayed from inflating every timeout."""
        self._round_seconds.append(min(seconds, 2 * self.get_deadline_seconds()))
        self._timeout_factor = 1
        self._abort_count = 0

    def record_aborted_round(self, seconds: float) -> None:
        """Double the transfer timeout if it may have caused the failure."""
        self._abort_count += 1
        if seconds >= self.get_transfer_timeout():
            self._timeout_factor = min(16, 2 * self._timeout_factor)

    def record_passes(self, pass_seconds: Mapping[str, float], blocks_per_worker: float) -> None:
        """Record for each worker the time that a complete pass took, or would have taken."""
        if pass_seconds:
            ordered = sorted(pass_seconds.values())
            seconds = ordered[int(BUDGET_QUANTILE * (len(ordered) - 1))]
            self._seconds_per_block = seconds / blocks_per_worker

    def update_speeds(self, pass_seconds: Mapping[str, float], loads: Mapping[str, int]) -> bool:
        """Adjust the speed of workers that were slow, or fast, in two consecutive rounds.

        Returns whether any speed changed. Moving blocks costs their receivers a rebuild, so a
        single deviation, or one that is small against a round or a rebuild, is ignored.
        """
        if not pass_seconds:
            return False
        typical_seconds = statistics.median_low(pass_seconds.values())
        min_difference = max(
            NOISE_SECONDS, 0.15 * statistics.median(self._round_seconds), 0.5 * self.rebuild_seconds
        )
        if typical_seconds <= 0:
            return False
        typical_load = statistics.median(loads[worker_id] for worker_id in pass_seconds)
        previous_ratios, self._last_ratios = self._last_ratios, {}
        has_changed = False
        for worker_id, seconds in pass_seconds.items():
            if abs(seconds - typical_seconds) < min_difference and worker_id not in self.speeds:
                continue
            ratios = (seconds / typical_seconds, previous_ratios.get(worker_id, 1.0))
            if min(ratios) > SLOW_RATIO or 0 < max(ratios) < FAST_RATIO:
                ratio = min(ratios, key=lambda value: abs(value - 1))
                self.speeds[worker_id] = min(
                    1.5, max(0.02, loads[worker_id] / typical_load / ratio)
                )
                has_changed = True
            else:
                self._last_ratios[worker_id] = ratios[0]
        return has_changed
