"""Estimates the duration of a running task from its progress and from the finished tasks."""

from typing import NamedTuple

from dualgap.membership.heartbeats import TaskProgress
from dualgap.training.messages import WorkerResult

# A lower recent speed is that of a stall, which does not last until the sending.
MAX_SLOWDOWN = 5.0
# Delays are heavy-tailed: an overdue stage needs this multiple of its delay so far.
OVERDUE_COST = 3.0
# Preparations differ by this fraction of a task even among equally fast workers.
PREPARATION_NOISE = 0.5


class StageSeconds(NamedTuple):
    """The times before the first row, for all rows, and after the last one."""

    preparation: float
    rows: float
    sending: float

    def multiply_seconds(self, factor: float) -> "StageSeconds":
        return StageSeconds(*(factor * seconds for seconds in self))


def split_stages(result: WorkerResult) -> StageSeconds:
    """Return those that the worker needs for a complete task."""
    phases = result.phase_seconds
    sending = phases.get("encode", 0.0) + phases.get("push", 0.0)
    preparation = sum(phases.values()) - phases["pass"] - sending
    return StageSeconds(preparation, phases["pass"] / max(result.completed_fraction, 1e-6), sending)


def estimate_stages(
    progress: TaskProgress,
    typical: StageSeconds,
    contention: float = 1.0,
    waiting_seconds: float = 0.0,
) -> StageSeconds:
    """A worker keeps the speed of its recent rows or shards. The rest of a stage without progress
     follows from the time by which it is overdue.

    A slowdown by up to the factor contention is due to other tasks, and is assumed to end.
    A wait for the servers makes no preparation overdue before waiting_seconds.
    """

    def estimate_total(seconds: float, expected: float, limit: float) -> float:
        return max(expected, seconds + OVERDUE_COST * max(0.0, seconds - limit))

    row_seconds = progress.row_seconds - (contention - 1) * typical.rows
    row_seconds = max(row_seconds, min(progress.row_seconds, typical.rows))
    slowdown = min(MAX_SLOWDOWN, max(1.0, row_seconds / max(typical.rows, 1e-6)))
    sending = typical.sending * slowdown
    match progress.seconds:
        case [preparation]:
            excused = min(preparation, waiting_seconds, typical.preparation + progress.pull_seconds)
            expected = max(typical.preparation, excused)
            total = estimate_total(
                preparation, expected, max(expected, typical.preparation * contention)
            )
            # A delay that is short in comparison with the task says little about the speed.
            reference = expected + PREPARATION_NOISE * sum(typical) + 1e-6
            slowdown = min(MAX_SLOWDOWN, 1 + (total - expected) / reference / contention)
            return typical.multiply_seconds(slowdown)._replace(preparation=total)
        case [preparation, rows] if row_seconds:
            return StageSeconds(preparation, rows + (1 - progress.fraction) * row_seconds, sending)
        case [preparation, rows]:
            total = estimate_total(rows, typical.rows, typical.rows * contention)
            return StageSeconds(preparation, total, sending)
    preparation, rows, seconds = progress.seconds
    if progress.remaining_seconds:
        remaining = progress.remaining_seconds
        total = seconds + max(
            remaining / contention, remaining - (contention - 1) * typical.sending
        )
        return StageSeconds(preparation, rows, max(typical.sending, total))
    limit = max(sending, typical.sending * contention)
    return StageSeconds(preparation, rows, estimate_total(seconds, sending, limit))
