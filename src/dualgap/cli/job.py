"""List, show or cancel jobs."""

import argparse
import statistics
from collections import defaultdict

from dualgap.cli.client_options import add_actions, create_client
from dualgap.cli.output import format_field, print_json, print_record, print_records
from dualgap.protocol.api import JobStatus
from dualgap.protocol.views import describe_job, describe_job_status

ACTIONS = {
    "list": "list the jobs in submission order",
    "show": "show a job's gap history, phase times, slowest workers and unevaluated blocks",
    "cancel": "end a job; its committed versions remain",
}
JOB_COLUMNS = (
    "id",
    "model",
    "state",
    "rounds",
    "gap",
    "train_seconds",
    "submitted_at",
    "wait_reason",
)
MAX_SHOWN_ROUNDS = 40
MAX_SHOWN_WORKERS = 5


def add_arguments(parser: argparse.ArgumentParser) -> None:
    actions = add_actions(parser, ACTIONS)
    for action in ("show", "cancel"):
        actions[action].add_argument("job_id", metavar="ID")


def run_command(arguments: argparse.Namespace) -> None:
    with create_client(arguments) as client:
        if arguments.action == "list":
            jobs = list(map(describe_job, client.list_jobs()))
            print_records("jobs", jobs, JOB_COLUMNS, arguments.json)
        elif arguments.action == "cancel":
            job = describe_job(client.cancel_job(arguments.job_id))
            summary = {name: job[name] for name in JOB_COLUMNS}
            print_record(job if arguments.json else summary, arguments.json)
        elif arguments.json:
            print_json(describe_job_status(client.get_job(arguments.job_id)))
        else:
            _print_status(client.get_job(arguments.job_id))


def _print_status(status: JobStatus) -> None:
    fields = describe_job_status(status)
    del fields["gap_history"], fields["round_history"]
    fields["options"] = " ".join(
        f"{name}={format_field(name, value) if isinstance(value, tuple) else value}"
        for name, value in fields["options"].items()
        if value not in (None, ()) and name not in ("job_id", "model")
    )
    tables = {
        "candidates": fields.pop("candidates"),
        "round_history": _list_rounds(status),
        "phases": _list_phases(status),
        "slowest_workers": _list_slowest_workers(status),
    }
    print_record(fields | {name: table for name, table in tables.items() if table}, is_json=False)


def _list_rounds(status: JobStatus) -> list[dict[str, object]]:
    """Return evenly spaced rounds, the last one included."""
    stride = len(status.rounds) // MAX_SHOWN_ROUNDS + 1
    return [
        {
            "round": record.round,
            "gap": record.version.gap if record.version else None,
            "elapsed_seconds": record.elapsed_seconds,
            "deadline_seconds": record.deadline_seconds,
            "included_workers": record.included_workers,
            "unevaluated_blocks": record.unevaluated_block_count,
        }
        for record in reversed(status.rounds[::-stride])
    ]


def _list_phases(status: JobStatus) -> list[dict[str, object]]:
    durations = defaultdict(list)
    for record in status.rounds:
        for phase, seconds in record.phase_seconds.items():
            durations[phase].append(seconds)
    return [
        {"phase": phase, "median_seconds": statistics.median(values), "max_seconds": max(values)}
        for phase, values in durations.items()
    ]


def _list_slowest_workers(status: JobStatus) -> list[dict[str, object]]:
    durations = defaultdict(list)
    for record in status.rounds:
        for worker_id, seconds in record.slowest_workers:
            durations[worker_id].append(seconds)
    ranking = sorted(durations.items(), key=lambda item: sum(item[1]), reverse=True)
    return [
        {"slow_worker": worker_id, "rounds": len(values), "max_seconds": max(values)}
        for worker_id, values in ranking[:MAX_SHOWN_WORKERS]
    ]
