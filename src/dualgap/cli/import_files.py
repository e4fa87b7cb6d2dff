"""Add files to a dataset in one commit. Files that the dataset already contains are skipped."""

import argparse
import time

from dualgap.cli.client_options import add_client_arguments, create_client
from dualgap.cli.dataset import describe_dataset, print_dry_run
from dualgap.cli.output import print_record
from dualgap.cli.progress import print_message
from dualgap.cli.read_options import (
    add_input_arguments,
    get_read_options,
)
from dualgap.cluster.fork_server import fork_server


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add(
        "files",
        nargs="+",
        metavar="FILE",
        help="a partition, a directory of them, or one Delta Lake or Iceberg table; a path or URI",
    )
    add("--dataset", required=True, metavar="NAME", help="created if it does not exist")
    add("--replace", action="store_true", help="delete the dataset's other partitions too")
    add(
        "--snapshot",
        type=int,
        metavar="N",
        help="a Delta Lake table's version, or an Iceberg table's snapshot id (default: current)",
    )
    add(
        "--missing",
        choices=("keep", "delete"),
        help="with --on-workers --replace: what happens to a partition inside the named paths "
        "whose rows no listed file has (default: refuse the import)",
    )
    add(
        "--overwrite",
        action="store_true",
        help="a file replaces the partition that has its path, and takes its position",
    )
    add(
        "--append",
        action="store_true",
        help="the files' rows are new, even if they share a path or runs of rows with others",
    )
    add(
        "--window",
        metavar="DURATION",
        help="keep only the rows of this much event time, such as 168h, up to the newest interval",
    )
    add("--dry-run", action="store_true", help="print what would change, and change nothing")
    add(
        "--on-workers",
        action="store_true",
        help="each worker reads FILE under its own --import-directory",
    )
    add(
        "--expected-partitions",
        type=int,
        metavar="N",
        help="size the blocks for a dataset that will grow to N partitions",
    )
    add_client_arguments(parser)
    add_input_arguments(parser)


def run_command(arguments: argparse.Namespace) -> None:
    if not arguments.on_workers:
        # It can be forked only before any thread starts.
        fork_server.start_process(arguments.files[0])
    with create_client(arguments) as client:
        start_time = time.monotonic()
        result = client.import_files(
            arguments.dataset,
            arguments.files,
            get_read_options(arguments),
            negative_sampling_rate=arguments.negative_sampling_rate,
            expected_partitions=arguments.expected_partitions,
            on_workers=arguments.on_workers,
            replace=arguments.replace,
            missing=arguments.missing,
            overwrite=arguments.overwrite,
            append=arguments.append,
            window=arguments.window,
            dry_run=arguments.dry_run,
            snapshot=arguments.snapshot,
        )
        import_seconds = time.monotonic() - start_time
    fields = describe_dataset(arguments.dataset, result)
    if result.missing:
        names = ", ".join(partition.name for partition in result.missing)
        print_message(f"kept {len(result.missing)} partitions whose files are missing: {names}")
    fields |= {
        "distinct_feature_count": result.distinct_feature_count,
        "collision_rate": result.collision_rate,
        "added_partition_count": len(result.added),
        "added_row_count": sum(partition.summary.row_count for partition in result.added),
        "invalid_row_count": sum(partition.invalid_row_count for partition in result.added),
        "skipped_partition_count": len(result.skipped),
        "restored_partition_count": len(result.restored),
        "deleted_partition_count": len(result.deleted),
        "kept_partition_count": len(result.missing),
        "expired_file_count": result.expired_file_count,
        "absent_columns": sorted(result.absent_columns),
        "import_seconds": import_seconds,
    }
    if arguments.dry_run:
        print_dry_run(fields, {"added": result.added, "deleted": result.deleted}, arguments.json)
    else:
        print_record(fields, arguments.json)
