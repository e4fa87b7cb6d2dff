"""Estimates the duration of a running task from its progress and from the finished tasks."""

from typing import NamedTuple

from dualgap.membership.heartbeats import TaskProgress
from dualgap.training.messages import WorkerResult

# A lower recent speed is that of a stall, which does not last until the sending.
MAX_SLOWDOWN = 5.0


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


def estimate_stages(progress: TaskProgress, typical: StageSeconds) -> StageSeconds:
    """A worker keeps the speed of its recent rows. Nothing shows how much of another stage remains,
    so one that is overdue is expected to take as long again."""

    def estimate_total(seconds: float, expected: float) -> float:
        return seconds + abs(expected - seconds)

    slowdown = min(MAX_SLOWDOWN, max(1.0, progress.row_seconds / max(typical.rows, 1e-6)))
    sending = typical.sending * slowdown
    match progress.seconds:
        case [preparation]:
            return typical._replace(preparation=estimate_total(preparation, typical.preparation))
        case [preparation, rows] if progress.row_seconds:
            remaining = (1 - progress.fraction) * progress.row_seconds
            return StageSeconds(preparation, rows + remaining, sending)
        case [preparation, rows]:
            return StageSeconds(preparation, estimate_total(rows, typical.rows), sending)
    preparation, rows, seconds = progress.seconds
    return StageSeconds(preparation, rows, estimate_total(seconds, sending))
