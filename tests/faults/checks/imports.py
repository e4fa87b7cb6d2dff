"""An acknowledged import persists until a deletion, and no file is partial or imported twice."""

from collections import defaultdict
from pathlib import PurePath

from tests.faults.checks.report import Report
from tests.faults.history import Event, History

UNKNOWN_DATASET_STATUS = 2


def can_follow(write: Event, other: Event, read: Event) -> bool:
    """Return whether write can have taken effect after other and before read ended.

    A write that was not acknowledged can take effect at any later time.
    """
    return write.start < read.end and (not write.is_success or write.end > other.start)


def find_deciding_write(writes: list[Event], opposites: list[Event], read: Event) -> Event | None:
    """Return a write that was acknowledged before read and that no opposite can have undone."""
    for write in writes:
        is_acknowledged = write.is_success and write.end < read.start
        if is_acknowledged and not any(can_follow(other, write, read) for other in opposites):
            return write
    return None


def check_imports(history: History, report: Report) -> None:
    imports: dict[str, dict[str, list[Event]]] = defaultdict(lambda: defaultdict(list))
    for event in history.select_events("import"):
        for name in event.request["files"]:
            imports[event.request["dataset"]][name].append(event)
    all_deletions = history.select_events("delete")
    row_counts: dict[str, int] = {}
    for read in history.select_events("dataset"):
        if read.status not in (0, UNKNOWN_DATASET_STATUS):
            continue
        dataset = read.request["dataset"]
        deletions = [event for event in all_deletions if event.request["dataset"] == dataset]
        partitions = read.response["partitions"] if read.is_success else []
        for item in partitions:
            if row_counts.setdefault(item["identity"], item["row_count"]) != item["row_count"]:
                report.add_violation("import_partial", f"{read} has another row_count for {item}")
        names = [PurePath(partition["name"]).name for partition in partitions]
        for name, writes in imports[dataset].items():
            report.counts["checked_imports"] += 1
            if names.count(name) > 1:
                report.add_violation("import_duplicated", f"{read} lists {name} more than once")
            elif name not in names and (write := find_deciding_write(writes, deletions, read)):
                report.add_violation("import_lost", f"{read} lacks {name} after {write}")
            elif name in names and (write := find_deciding_write(deletions, writes, read)):
                report.add_violation("deletion_lost", f"{read} lists {name} after {write}")
