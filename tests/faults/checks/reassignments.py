"""Promise 5: rounds keep committing, and absent workers' blocks move within two round deadlines.

A "worker_outage" event names workers that became unreachable within its interval, and that stayed
so for the rest of the reassignment while one job ran.
"""

import itertools

from tests.faults.checks.report import Report
from tests.faults.history import Event, History

MAX_DEADLINE_COUNT = 2


def get_node_values(sample: Event, name: str) -> dict[str, int]:
    return {node["node_id"]: node[name] for node in sample.response["nodes"]}


def find_fault_time(outage: Event, samples: list[Event]) -> float:
    """Return the last time in the outage's interval at which one of its workers was reachable.

    A worker's sent_byte_count changes with each heartbeat, which narrows down a wide interval.
    """
    fault_time = outage.start
    for pair in itertools.pairwise(samples):
        if outage.start < pair[0].start and pair[1].end < outage.end:
            before, after = (get_node_values(sample, "sent_byte_count") for sample in pair)
            if any(before.get(node) != after.get(node) for node in outage.request["nodes"]):
                fault_time = pair[0].start
    return fault_time


def check_reassignments(history: History, report: Report) -> None:
    samples, reads = history.select_successes("status"), history.select_successes("read")
    heads = [event for event in reads if event.request["selector"] == "latest"]
    for outage in history.select_events("worker_outage"):
        check_outage(outage, samples, heads, report)


def check_outage(outage: Event, samples: list[Event], heads: list[Event], report: Report) -> None:
    fault_time, absent_nodes = find_fault_time(outage, samples), set(outage.request["nodes"])
    earlier_heads = [event for event in heads if event.end < fault_time]
    earlier_samples = [sample for sample in samples if sample.end < fault_time]
    counts = get_node_values(earlier_samples[-1], "block_count") if earlier_samples else {}
    moved_count = sum(counts.get(node, 0) for node in absent_nodes)
    if not earlier_heads or not moved_count:
        return report.add_violation("incomplete_history", f"{outage} affected no running job")
    version = earlier_heads[-1].response
    heads = [event for event in heads if event.response["job"] == version["job"]]
    block_count = max(
        sum(get_node_values(sample, "block_count").values())
        for sample in earlier_samples
        if sample.start > heads[0].end or sample is earlier_samples[-1]
    )

    # The reassignment ended between incomplete_time and complete_time.
    incomplete_time = fault_time
    for sample in (sample for sample in samples if sample.start > fault_time):
        counts = get_node_values(sample, "block_count")
        if sum(counts[node] for node in counts.keys() - absent_nodes) >= block_count:
            complete_time = sample.end
            break
        incomplete_time = sample.start
    else:
        return report.add_violation("blocks_not_reassigned", str(outage))

    # The deadline adapts, so the bound uses the largest one of the rounds that overlap the outage.
    last_number = max(event.response["version"] for event in heads if event.end < complete_time)
    deadline = max(
        event.response["round_deadline_seconds"]
        for event in heads
        if version["version"] <= event.response["version"] <= last_number + 1
    )
    if incomplete_time - fault_time > MAX_DEADLINE_COUNT * deadline:
        report.add_violation(
            "slow_reassignment",
            f"{outage}: blocks were unloaded after {incomplete_time - fault_time:.3f} s, "
            f"with round_deadline_seconds={deadline:.3f}",
        )
    worker_count = sum(node["role"] == "worker" for node in sample.response["nodes"])
    survivor_commits = [
        event.end
        for event in heads
        if event.response["version"] > version["version"]
        and event.response["included_workers"] <= worker_count - len(absent_nodes)
    ]
    if not survivor_commits:
        return report.add_violation("rounds_stopped", f"{outage}: no round of only the survivors")
    report.counts["reassignments"] += 1
    report.measurements.setdefault("reassignments", []).append(
        {
            "absent_workers": len(absent_nodes),
            "moved_blocks": moved_count,
            "seconds": complete_time - fault_time,
            "first_commit_seconds": min(survivor_commits) - fault_time,
            "initial_deadline_seconds": version["round_deadline_seconds"],
            "max_deadline_seconds": deadline,
        }
    )
