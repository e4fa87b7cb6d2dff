"""Shows a job's progress on standard error."""

import math
import sys
from collections.abc import Iterator
from contextlib import contextmanager

from dualgap.client.client import ProgressCallback
from dualgap.cluster.process_setup import discard_stream
from dualgap.protocol.api import JobStatus
from dualgap.protocol.views import estimate_seconds_left

STALL_REPORT_POLL_COUNT = 5


class JobProgress:
    """Summarizes a stream of job statuses. A version's gap is known one round after its commit."""

    def __init__(self) -> None:
        self.completed_fraction = 0.0
        self._gaps: list[tuple[float, float]] = []
        self._evaluated_manifest = ""
        self._candidate_index = 0
        self._included_workers = 0
        self.idle_poll_count = 0

    def summarize_status(self, status: JobStatus) -> str:
        job, version = status.job, status.job.evaluated_version
        self.idle_poll_count = 0 if status.rounds or not job.is_active else self.idle_poll_count + 1
        if status.rounds:
            self._included_workers = status.rounds[-1].included_workers
        if job.is_active and job.candidate_index != self._candidate_index:
            self._candidate_index, self._gaps = job.candidate_index, []
        gap_text = "-"
        if version is not None and version.gap is not None:
            gap_text = f"{version.gap:.2e}"
            if version.manifest != self._evaluated_manifest:
                self._evaluated_manifest = version.manifest
                self._add_gap(job.elapsed_seconds, version.gap, job.target_gap)
        seconds_left = estimate_seconds_left(self._gaps, job.target_gap)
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

    def _add_gap(self, elapsed_seconds: float, gap: float, target_gap: float) -> None:
        best_gap = min(gap, self._gaps[-1][1]) if self._gaps else gap
        self._gaps.append((elapsed_seconds, best_gap))
        first_gap = self._gaps[0][1]
        if best_gap <= target_gap:
            self.completed_fraction = 1.0
        else:
            self.completed_fraction = math.log(first_gap / best_gap, first_gap / target_gap)


def _explain_wait(status: JobStatus) -> str:
    causes = [
        "queued" if status.job.state == "queued" else None,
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
