"""List, show or delete datasets."""

import argparse
from collections.abc import Mapping, Sequence

from dualgap.cli.client_options import add_actions, create_client
from dualgap.cli.output import print_json, print_record, print_records
from dualgap.cli.progress import print_message
from dualgap.client.client import Client
from dualgap.protocol.import_decision import ImportResult
from dualgap.protocol.intervals import count_interval_rows
from dualgap.protocol.records import Dataset, Partition
from dualgap.protocol.windows import get_window
from dualgap.schema.durations import format_interval

ACTIONS = {
    "list": "list the datasets",
    "show": "list a dataset's partitions in import order",
    "delete": "delete a dataset or some of its partitions; jobs and versions keep their rows",
    "accept-overlap": "let jobs use partitions that share rows, which then count twice",
}
DATASET_COLUMNS = ("name", "partition_count", "row_count", "nonzero_count", "feature_count")
TIME_COLUMNS = ("first_interval", "newest_interval")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    actions = add_actions(parser, ACTIONS)
    for action in ("show", "delete", "accept-overlap"):
        actions[action].add_argument("name", metavar="NAME")
    selection = actions["delete"].add_mutually_exclusive_group()
    for group in selection, actions["accept-overlap"]:
        group.add_argument(
            "--partition",
            action="append",
            metavar="NAME",
            help="a partition's path (on all workers), WORKER:PATH, file name or identity; "
            "repeatable (default: all partitions)",
        )
    selection.add_argument(
        "--keep-last",
        type=int,
        metavar="N",
        help="delete all but the last N partitions, in the order of `dataset show`",
    )
    actions["delete"].add_argument(
        "--dry-run", action="store_true", help="print what would be deleted, and change nothing"
    )


def run_command(arguments: argparse.Namespace) -> None:
    with create_client(arguments) as client:
        if arguments.action == "list":
            datasets = [
                describe_dataset(name, dataset) for name, dataset in client.list_datasets().items()
            ]
            for name in (item["name"] for item in datasets if not item["partition_count"]):
                print_message(f"dataset {name!r} is lost: delete it, and import its files again")
            columns: tuple[str, ...] = DATASET_COLUMNS
            if any("newest_interval" in item for item in datasets):
                datasets = [
                    item | {key: item.get(key) for key in TIME_COLUMNS} for item in datasets
                ]
                columns += TIME_COLUMNS
            print_records("datasets", datasets, columns, arguments.json)
        elif arguments.action == "show":
            _print_dataset(arguments.name, client.get_dataset(arguments.name), arguments.json)
        elif arguments.action == "accept-overlap":
            accepted = client.accept_overlap(arguments.name, arguments.partition)
            fields = {"name": arguments.name, "accepted_partition_count": len(accepted)}
            print_record(fields, arguments.json)
        else:
            _delete_dataset(client, arguments)


def describe_dataset(name: str, state: Dataset | ImportResult) -> dict[str, object]:
    """row_count omits the expired rows that are still stored, and nonzero_count includes them."""
    partitions = state.partitions
    row_count = sum(partition.summary.row_count for partition in partitions)
    fields: dict[str, object] = {
        "name": name,
        "partition_count": len(partitions),
        "row_count": row_count,
        "nonzero_count": sum(partition.summary.nonzero_count for partition in partitions),
        "feature_count": max((partition.feature_count for partition in partitions), default=0),
    }
    if snapshot := state.snapshot:
        fields |= {"table": snapshot.location, "snapshot": snapshot.snapshot_id}
    counts = count_interval_rows(partitions, state.min_interval)
    if not counts:
        return fields
    window = get_window(state) if isinstance(state, Dataset) else state.window
    newest = window.find_newest_interval(partitions) or min(counts)
    return fields | {
        "row_count": counts.total(),
        "first_interval": format_interval(min(counts)),
        "newest_interval": format_interval(newest),
        "future_row_count": sum(count for start, count in counts.items() if start > newest),
        "expired_row_count": row_count - counts.total(),
    }


def print_dry_run(
    fields: dict[str, object], changes: Mapping[str, Sequence[Partition]], is_json: bool
) -> None:
    """changes has the partitions that the command would have "added" or "deleted"."""
    print_message("dry run: nothing was changed")
    if is_json:
        print_json(fields | {key: [part.name for part in changes[key]] for key in changes})
        return
    rows = [
        {"would_be": key, "name": part.name, "row_count": part.summary.row_count}
        for key, partitions in changes.items()
        for part in partitions
    ]
    print_record(fields | ({"changes": rows} if rows else {}), is_json=False)


def describe_partitions(partitions: Sequence[Partition]) -> list[dict[str, object]]:
    has_times = any(partition.interval_row_counts for partition in partitions)
    return [
        {
            "name": partition.name,
            "row_count": partition.summary.row_count,
            "nonzero_count": partition.summary.nonzero_count,
            "weight_sum": partition.summary.weight_sum,
            "negative_sampling_rate": partition.negative_sampling_rate,
            "identity": partition.identity,
            "workers": partition.workers,
            **(_describe_intervals(partition) if has_times else {}),
        }
        for partition in partitions
    ]


def _describe_intervals(partition: Partition) -> dict[str, str | None]:
    counts = partition.interval_row_counts
    return {
        "first_interval": format_interval(counts[0][0]) if counts else None,
        "last_interval": format_interval(counts[-1][0]) if counts else None,
    }


def _print_dataset(name: str, dataset: Dataset, is_json: bool) -> None:
    fields = describe_dataset(name, dataset)
    partitions = describe_partitions(dataset.partitions)
    if is_json:
        print_json(fields | {"specification": dataset.specification, "partitions": partitions})
    else:
        print_record(fields | {"partitions": partitions}, is_json=False)


def _delete_dataset(client: Client, arguments: argparse.Namespace) -> None:
    result = client.delete_partitions(
        arguments.name, arguments.partition, arguments.keep_last, dry_run=arguments.dry_run
    )
    if not (result.deleted or result.is_lost) and arguments.keep_last is None:
        print_message("an earlier command has already deleted these partitions")
    fields: dict[str, object] = {
        "name": arguments.name,
        "deleted_partition_count": len(result.deleted),
        "partition_count": len(result.kept),
        "holding_versions": [f"{item.model}:{item.version}" for item in result.holding_versions],
    }
    if arguments.dry_run:
        print_dry_run(fields, {"deleted": result.deleted}, arguments.json)
    else:
        print_record(fields, arguments.json)
