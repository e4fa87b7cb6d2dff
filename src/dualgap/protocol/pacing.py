"""Adapts the round deadline, the solve budget and worker speeds to measured times."""

import math
import statistics
from collections import deque
from collections.abc import Mapping, Sequence

MIN_DEADLINE_SECONDS = 1.0
# Nothing is measured before a job's first round, whose page faults can delay heartbeats.
MAX_FIRST_DEADLINE_SECONDS = 3.0
FIRST_DEADLINE_SECONDS_PER_NONZERO = 2.5e-7
# A node is absent after half a deadline, which must span several heartbeats.
HEARTBEATS_PER_DEADLINE = 6
# Heartbeats continue during a pass, so long rounds do not need a longer timeout than this.
MAX_ABSENCE_SECONDS = 4.0
# The share of its own load that each survivor receives when 30% of the workers fail.
RELOAD_FRACTION = 0.3 / 0.7
MIN_LOAD_BYTES_PER_SECOND = 1e6
MIN_LOAD_BLOCKS_PER_SECOND = 20
RETRY_SECONDS = 0.05
MAX_RETRY_SECONDS = 2.0
BUDGET_QUANTILE = 0.8
BUDGET_FACTOR = 1.4
# A pass takes one to two times as long as the sweep, which is all that has been measured before it.
FIRST_BUDGET_SWEEPS = 3
# With two nonzeros per row it takes three times as long, because each row has a coordinate step.
FIRST_BUDGET_ROW_SWEEPS = 6
REPEATED_SWEEP_BUDGET_FACTOR = 1.7
# Relative to the median of the workers that have finished. Both must tolerate a slower processor,
# and an interrupted sweep costs a round or an eviction.
REVISED_SWEEP_BUDGET_FACTOR = 2.6
REVISED_PASS_BUDGET_FACTOR = 2.2
REVISED_WORKER_SHARE = 1 / 3
# Loading a row takes about ten passes over it, so a larger backup would finish after the owners.
MAX_BACKUP_SHARE = 0.15
# Transfers vary too, so a pass may be longer by this share of the rest of a round.
BUDGET_OVERHEAD_SHARE = 0.2
MIN_BUDGET_SHARE = 0.1
MAX_BUDGET_OVERRUN = 1.3
# The first rows of every pass are slow, because the caches are cold.
WARMUP_BUDGET_SHARE = 0.05
# Time differences below this are scheduling noise.
NOISE_SECONDS = 0.02
# A worker is slow if its relative speed is below SPEED_TOLERANCE in this many consecutive rounds.
SLOW_ROUND_COUNT = 3
SPEED_TOLERANCE = 0.75
MIN_SPEED = 0.02
REBALANCE_COST_FACTOR = 3
MAX_IMBALANCED_ROUNDS = 30
# A slower worker delays a round by more than its share of the pass is worth.
MIN_USEFUL_SPEED = 1 / 3
# If more workers are that slow, they keep working with smaller shares.
MAX_STRAGGLER_FRACTION = 0.1
# Without this share of the workers, a job of 15 rounds takes a third of a round longer.
DISPENSABLE_WORKER_SHARE = 0.02


class PassBudget:
    """Tells a worker when to interrupt its pass.

    A worker whose pass would far exceed the budget stops early, because its encoding and its
    push are slow too. That prediction omits the longest interval, which may be a single stall.
    """

    def __init__(self, budget_seconds: float) -> None:
        self.seconds = budget_seconds
        self._max_overrun = MAX_BUDGET_OVERRUN
        self._previous_seconds = 0.0
        self._max_interval_seconds = 0.0

    def is_exhausted(self, seconds: float, progress: float) -> bool:
        interval_seconds, self._previous_seconds = seconds - self._previous_seconds, seconds
        self._max_interval_seconds = max(self._max_interval_seconds, interval_seconds)
        share = max(MIN_BUDGET_SHARE, WARMUP_BUDGET_SHARE + self._max_overrun * progress)
        limit = share * self.seconds
        return seconds > self.seconds or seconds - self._max_interval_seconds > limit


def compute_revised_budget(finished_seconds: Sequence[float], is_sweep: bool) -> float:
    factor = REVISED_SWEEP_BUDGET_FACTOR if is_sweep else REVISED_PASS_BUDGET_FACTOR
    return factor * statistics.median(finished_seconds) + NOISE_SECONDS


def compute_load_timeout_factor(pending_fraction: float) -> float:
    """Return how long the last workers may take for a job's first load, relative to the others.

    Starting without them lengthens every pass by pending_fraction, so few deserve a short wait.
    """
    return 1.2 + 8 * pending_fraction


class Pacing:
    """speeds holds each worker's throughput relative to the median; the default is 1."""

    def __init__(self, initial_deadline_seconds: float) -> None:
        self.speeds: dict[str, float] = {}
        self.heartbeat_seconds = 0.0
        self.load_seconds = 0.0
        self.rebuild_seconds = 0.0
        self.sweep_seconds = 0.0
        self.nonzeros_per_row = math.inf
        self._round_seconds = deque([initial_deadline_seconds / 3], maxlen=5)
        self._seconds_per_block: float | None = None
        self._first_deadline_seconds = 0.0
        self._timeout_factor = 1
        self._abort_count = 0
        self._recent_speeds: dict[str, deque[float]] = {}
        self._pass_seconds = 0.0
        self._lost_seconds = 0.0

    @property
    def has_passes(self) -> bool:
        return self._seconds_per_block is not None

    def get_deadline_seconds(self) -> float:
        round_seconds = self._get_round_seconds()
        reload_seconds = RELOAD_FRACTION * self.load_seconds + 2 * self.rebuild_seconds
        return max(
            MIN_DEADLINE_SECONDS,
            self._first_deadline_seconds,
            HEARTBEATS_PER_DEADLINE * self.heartbeat_seconds,
            3 * round_seconds,
            reload_seconds + round_seconds,
        )

    def extend_first_deadline(self, nonzeros_per_worker: float) -> None:
        seconds = FIRST_DEADLINE_SECONDS_PER_NONZERO * nonzeros_per_worker
        self._first_deadline_seconds = min(MAX_FIRST_DEADLINE_SECONDS, seconds)

    def get_absence_seconds(self) -> float:
        limit = max(MAX_ABSENCE_SECONDS, HEARTBEATS_PER_DEADLINE * self.heartbeat_seconds)
        return min(self.get_deadline_seconds() / 2, limit)

    def get_transfer_timeout(self) -> float:
        return 4 * self.get_deadline_seconds() * self._timeout_factor

    def get_load_timeout(self, byte_count: int, block_count: int) -> float:
        seconds = byte_count / MIN_LOAD_BYTES_PER_SECOND + block_count / MIN_LOAD_BLOCKS_PER_SECOND
        return 2 * self.get_transfer_timeout() + seconds

    def get_budget_seconds(self, blocks_per_worker: float) -> float:
        slack_seconds = BUDGET_OVERHEAD_SHARE * (self._get_round_seconds() - self._pass_seconds)
        if self._seconds_per_block is not None:
            seconds = BUDGET_FACTOR * self._seconds_per_block * blocks_per_worker
        elif self.sweep_seconds:
            row_sweeps = FIRST_BUDGET_ROW_SWEEPS / (1 + self.nonzeros_per_row)
            seconds = (FIRST_BUDGET_SWEEPS + row_sweeps) * self.sweep_seconds
        else:
            return 0.75 * self.get_deadline_seconds()
        return seconds + max(NOISE_SECONDS, slack_seconds)

    def get_sweep_budget_seconds(self) -> float:
        """Return the budget of a worker whose first sweep was too slow for its round."""
        return REPEATED_SWEEP_BUDGET_FACTOR * (self.sweep_seconds or math.inf) + NOISE_SECONDS

    def get_retry_seconds(self) -> float:
        return min(MAX_RETRY_SECONDS, RETRY_SECONDS * self._abort_count)

    def record_round(self, seconds: float) -> None:
        """Clipping keeps a first round that a fault delayed from inflating every timeout."""
        self._first_deadline_seconds = 0.0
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
            self._pass_seconds = seconds

    def update_speeds(
        self, pass_seconds: Mapping[str, float], loads: Mapping[str, int], is_sweep: bool = False
    ) -> list[str]:
        """Track the workers that were slow in all recent rounds. Returns those whose speed changed.

        One very slow sweep suffices: blocks move at little cost until workers have pulled a model.
        """
        noise_per_nonzero = NOISE_SECONDS / max(loads.values(), default=1)
        rates = {
            worker_id: 1 / (seconds / loads[worker_id] + noise_per_nonzero)
            for worker_id, seconds in pass_seconds.items()
        }
        typical_rate = statistics.median_high(rates.values()) if rates else 1.0
        changed_ids = []
        for worker_id, rate in rates.items():
            recent = self._recent_speeds.setdefault(worker_id, deque([1.0], SLOW_ROUND_COUNT))
            recent.append(rate / typical_rate)
            speed = 1.0 if max(recent) > SPEED_TOLERANCE else max(MIN_SPEED, *recent)
            if is_sweep and recent[-1] < MIN_USEFUL_SPEED:
                speed = max(MIN_SPEED, recent[-1])
            previous = self.speeds.get(worker_id, 1.0)
            if min(speed, previous) <= SPEED_TOLERANCE * max(speed, previous):
                self.speeds[worker_id] = speed
                changed_ids.append(worker_id)
        return changed_ids

    def select_stragglers(self, changed_ids: Sequence[str], worker_count: int) -> list[str]:
        """Return the workers that lose all their blocks, which spares them a slow rebuild."""
        slow_ids = [item for item in changed_ids if self.speeds[item] < MIN_USEFUL_SPEED]
        return slow_ids if len(slow_ids) <= MAX_STRAGGLER_FRACTION * worker_count else []

    def record_imbalance(self, imbalance: float) -> bool:
        """Return whether rebalancing is due, after a round whose pass was longer by that fraction.

        Every worker that gives or receives a block rebuilds its subproblem, pulls the whole model
        and loses its momentum. Blocks therefore move only once the imbalance has cost as much.
        """
        cost_seconds = REBALANCE_COST_FACTOR * max(
            self.rebuild_seconds, self._get_round_seconds() / 2
        )
        lost_seconds = max(imbalance * self._pass_seconds, cost_seconds / MAX_IMBALANCED_ROUNDS)
        self._lost_seconds = self._lost_seconds + lost_seconds if imbalance else 0.0
        return imbalance > 0 and self._lost_seconds >= cost_seconds

    def _get_round_seconds(self) -> float:
        return statistics.median_high(self._round_seconds)
