"""Shows a job's progress on standard error."""

import math
import sys
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager

from msgspec.structs import replace

from dualgap.client.client import ProgressCallback
from dualgap.cluster.process_setup import discard_stream
from dualgap.protocol.api import JobStatus
from dualgap.protocol.records import RoundRecord
from dualgap.protocol.views import estimate_job_seconds_left

STALL_REPORT_POLL_COUNT = 5
RETAINED_ROUND_COUNT = 500


class JobProgress:
    """Summarizes a stream of job statuses. A version's gap is known one round after its commit."""

    def __init__(self) -> None:
        self.completed_fraction = 0.0
        self._rounds = deque[RoundRecord](maxlen=RETAINED_ROUND_COUNT)
        self._gap_range: tuple[float, float] | None = None
        self._candidate_index = 0
        self._included_workers = 0
        self.idle_poll_count = 0

    def summarize_status(self, status: JobStatus) -> str:
        job, version = status.job, status.job.evaluated_version
        self.idle_poll_count = 0 if status.rounds or not job.is_active else self.idle_poll_count + 1
        for record in status.rounds:  # A round without an attempt includes no workers.
            self._included_workers = record.included_workers or self._included_workers
        if job.is_active and job.candidate_index != self._candidate_index:
            self._candidate_index, self._gap_range = job.candidate_index, None
        gap_text = "-"
        if (gap := job.get_last_gap()) is not None:
            gap_text = f"{gap:.2e}" + (" (unpublished)" if job.unpublished_gap else "")
            self._add_gap(gap, job.target_gap)
        # A round is received only once, and the last one of a status has no gap yet.
        last_rounds = [replace(record, version=version) for record in status.rounds[-1:]]
        self._rounds.extend([*status.rounds[:-1], *last_rounds])
        seconds_left = estimate_job_seconds_left(job, self._rounds, job.elapsed_seconds)
        parts = [
            f"round {job.round_count:>3}",
            f"gap {gap_text:>8}",
            f"workers {self._included_workers}",
            f"elapsed {job.elapsed_seconds:.1f} s",
            "left -" if seconds_left is None else f"left {seconds_left:.1f} s",
        ]
        if job.candidates:
            parts.append(f"validated {job.candidate_index}/{len(job.candidates)}")
        if self.idle_poll_count:
            parts.append(_explain_wait(status))
        return "  ".join(parts).rstrip()

    def _add_gap(self, gap: float, target_gap: float) -> None:
        first_gap, best_gap = self._gap_range or (gap, gap)
        best_gap = min(best_gap, gap)
        self._gap_range = first_gap, best_gap
        if best_gap <= target_gap:
            self.completed_fraction = 1.0
        else:
            self.completed_fraction = math.log(first_gap / best_gap, first_gap / target_gap)


def _explain_wait(status: JobStatus) -> str:
    causes = [
        f"queued for {status.job.wait_reason}" if status.job.wait_reason else None,
        f"loading {status.unloaded_block_count} blocks" if status.unloaded_block_count else None,
        status.last_error,
    ]
    return "; ".join(filter(None, causes))


@contextmanager
def display_progress() -> Iterator[ProgressCallback]:
    """Yield a callback that draws a progress bar on a terminal, and otherwise prints lines."""
    progress = JobProgress()
    if not sys.stderr.isatty():

        def print_line(status: JobStatus) -> None:
            line = progress.summarize_status(status)
            if progress.idle_poll_count % STALL_REPORT_POLL_COUNT == 0:
                print_message(line)

        yield print_line
        return

    from rich.console import Console
    from rich.progress import BarColumn, Progress, SpinnerColumn, TextColumn

    columns = SpinnerColumn(), BarColumn(12), TextColumn("{task.description}", markup=False)
    with Progress(*columns, console=Console(stderr=True), redirect_stdout=False) as display:
        task_id = display.add_task("starting", total=1.0)

        def update_bar(status: JobStatus) -> None:
            description = progress.summarize_status(status)
            display.update(task_id, description=description, completed=progress.completed_fraction)

        yield update_bar


def print_message(message: str) -> None:
    """The command continues if the reader of standard error has exited."""
    try:
        print(message, file=sys.stderr, flush=True)
    except BrokenPipeError:
        discard_stream(sys.stderr)
