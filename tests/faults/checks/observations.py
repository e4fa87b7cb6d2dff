"""Extracts jobs and versions from responses, and orders them in real time."""

import bisect
import itertools
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import Any

from tests.faults.client import ACTIVE_STATES
from tests.faults.history import Event, History

Record = dict[str, Any]
Rounds = dict[int, Record]
COMPLETE_ROUND_COUNT = 500


class HighWaterMark:
    """The largest value that any completed request had returned, as a function of time.

    A register whose value only increases is linearizable if no request returns less than the mark
    at its start, so no search over orders is needed.
    """

    def __init__(self, observations: Iterable[tuple[Event, int]]) -> None:
        ordered = sorted(observations, key=lambda item: item[0].end)
        self._end_times = [event.end for event, _ in ordered]
        self._maxima = list(
            itertools.accumulate(ordered, lambda best, item: item if item[1] > best[1] else best)
        )

    def get_high_water_mark(self, time: float) -> tuple[Event | None, int]:
        """Return the largest value observed before time and its event, or (None, 0)."""
        index = bisect.bisect_left(self._end_times, time)
        return self._maxima[index - 1] if index else (None, 0)


def list_job_observations(history: History) -> Iterator[tuple[Event, Record]]:
    for event in history.select_successes("submit", "cancel", "job", "jobs"):
        for job in event.response["jobs"] if event.kind == "jobs" else [event.response]:
            yield event, job


def is_round_omitted(job: Record, number: int) -> bool:
    """A job lists all of its newest rounds, and only a sample of the earlier ones."""
    return number <= job["rounds"] - COMPLETE_ROUND_COUNT and all(
        record["round"] != number for record in job["round_history"]
    )


def list_final_rounds(job: Record) -> list[Record]:
    """The next commit of an active job can still evaluate and publish its last round's model."""
    records = job.get("round_history", [])
    return records[:-1] if job["state"] in ACTIVE_STATES else records


def merge_rounds(history: History) -> dict[str, Rounds]:
    """Return the final rounds of all responses, by job id and round number."""
    rounds: dict[str, Rounds] = defaultdict(dict)
    for _, job in list_job_observations(history):
        rounds[job["id"]].update((record["round"], record) for record in list_final_rounds(job))
    return rounds


def is_model_unpublished(record: Record | None) -> bool:
    return bool(record and record["version"] and not record["version"]["version"])


def list_committed_versions(job: Record) -> list[Record]:
    """Omit unpublished models, which have the number 0 and which no read may return."""
    versions = (record["version"] for record in job.get("round_history", ()))
    return [version for version in versions if version and version["version"]]


def list_version_observations(history: History) -> Iterator[tuple[Event, Record]]:
    for event in history.select_successes("read", "promote"):
        yield event, event.response
    for event, job in list_job_observations(history):
        for version in list_committed_versions(job):
            yield event, version


def get_job_options(history: History) -> dict[str, Record]:
    """Return the options by job id: as sent if the history has the submission, else as reported."""
    options = {job["id"]: job["options"] for _, job in list_job_observations(history)}
    submissions = history.select_successes("submit")
    return options | {event.request["job_id"]: event.request for event in submissions}
