"""Concurrent imports, replacements, deletions and reads of one dataset are linearizable."""

import math
from collections import defaultdict

from tests.faults.checks.report import Report
from tests.faults.history import Event, History

State = tuple[str, ...]
NOT_FOUND_STATUS, UNKNOWN_OUTCOME_STATUS = 2, 4


def apply_call(state: State, event: Event) -> State | None:
    """Return the partitions' names after event, or None if its response is impossible in state."""
    if event.status == NOT_FOUND_STATUS:
        return None if state else state
    operation, files = event.request["operation"], event.request.get("files", ())
    added = tuple(name for name in files if name not in state)
    next_state = {
        "read": state,
        "import": state + added,
        "replace": tuple(files),
        "keep_last": state[-event.request.get("count", 0) :],
        "delete": (),
    }[operation]
    expected = list(state) if operation == "read" else sorted(set(state) ^ set(next_state))
    return (
        next_state if event.status == UNKNOWN_OUTCOME_STATUS or event.response == expected else None
    )


def is_linearizable(events: list[Event]) -> bool:
    """Search for a serial order. A call with an unknown outcome may come at any later time."""
    end_times = [
        math.inf if event.status == UNKNOWN_OUTCOME_STATUS else event.end for event in events
    ]
    stack: list[tuple[frozenset[int], State]] = [(frozenset(range(len(events))), ())]
    visited = set(stack)
    while stack:
        pending, state = stack.pop()
        first_end_time = min((end_times[index] for index in pending), default=math.inf)
        if first_end_time == math.inf:
            return True
        for index in pending:
            if events[index].start > first_end_time:
                continue
            next_state = apply_call(state, events[index])
            if next_state is not None and (node := (pending - {index}, next_state)) not in visited:
                visited.add(node)
                stack.append(node)
    return False


def check_datasets(history: History, report: Report) -> None:
    calls = defaultdict(list)
    for event in history.select_events("dataset_call"):
        if (event.request["operation"], event.status) != ("read", UNKNOWN_OUTCOME_STATUS):
            calls[event.request["dataset"]].append(event)
    for dataset, events in calls.items():
        report.counts["linearized_dataset_calls"] += len(events)
        if not is_linearizable(events):
            lines = "\n".join(f"{event}: {event.response}" for event in events)
            report.add_violation("dataset_not_linearizable", f"{dataset}:\n{lines}")
