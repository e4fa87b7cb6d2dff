"""Train a model until its duality gap is certified.

Exit status: 0 certified, 1 internal error or unwritten --output, 2 invalid input, 3 not certified,
4 cluster unavailable (a retry with the same --job-id attaches to the job).
"""

import argparse
import os
import sys
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from dualgap.cli.client_options import add_client_arguments, create_client, get_cluster_urls
from dualgap.cli.output import print_record
from dualgap.cli.progress import display_progress, print_message
from dualgap.cli.read_options import (
    add_input_arguments,
    add_where_argument,
    get_read_options,
    reject_file_options,
)
from dualgap.client.client import Client
from dualgap.client.jobs import create_job_options, get_certified_version
from dualgap.client.temporary_cluster import TemporaryClient, choose_worker_count
from dualgap.client.temporary_job import start_temporary_job
from dualgap.cluster.fork_server import fork_server
from dualgap.errors import DualgapError, InvalidInputError
from dualgap.files.locations import parse_location
from dualgap.model.objective import LOSSES
from dualgap.protocol.records import Job, JobOptions
from dualgap.protocol.views import describe_job
from dualgap.rows.sampling import validate_sampling_rate
from dualgap.runtime.output_files import validate_model_suffix

DEFAULT_MODEL = "default"
DEFAULT_OUTPUT = Path("model.npz")
JOB_OPTION_NAMES = (
    *("loss", "l1", "l2", "validation_dataset", "half_life", "gap", "method"),
    *("max_rounds", "timeout", "priority", "expected_partitions", "where"),
)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add(
        "files", nargs="*", metavar="FILE", help="a partition or a directory of them; a path or URI"
    )
    add("--dataset", action="append", default=[], metavar="NAME", help="an imported dataset")
    add_where_argument(parser)
    add("--model", default=DEFAULT_MODEL, metavar="NAME", help="default: %(default)s")
    add(
        "--workers",
        type=int,
        metavar="K",
        help="use a temporary local cluster of K workers (default without --cluster: one per "
        "core, and fewer for small files)",
    )
    add("--threads", type=int, metavar="T", help="per worker (default: the cores divided by K)")
    add(
        "--output",
        type=Path,
        metavar="FILE",
        help="write the certified model as .npz, .sparse, .parquet or .onnx "
        "(default without --cluster: model.npz)",
    )

    add = parser.add_argument_group(
        "objective", "mean loss + l1 * |w|_1 + (l2 / 2) * |w|^2. X is a number, or one like 10/n."
    ).add_argument
    add("--loss", choices=LOSSES, help="default: logistic")
    add("--l1", type=_parse_penalties, metavar="X[,X...]", help="default: 0")
    add("--l2", type=_parse_penalties, metavar="X[,X...]", help="default: 1/n, or 0 with --l1")
    add(
        "--validation-dataset",
        metavar="NAME",
        help="train every pair of penalties, and publish the model with the smallest loss on NAME",
    )
    add(
        "--half-life",
        type=_parse_half_life,
        metavar="DURATION",
        help="halve a row's weight for every such age of its event time, such as 72h; without a "
        "unit, halve a partition's weight for every so many newer ones in its dataset",
    )
    add("--no-intercept", action="store_true", help="omit the unpenalized intercept")

    add = parser.add_argument_group("job").add_argument
    add(
        "--gap",
        type=float,
        metavar="X",
        help="absolute target gap (default: 1e-4, limited to between 1e-8 and 1e-3 times the "
        "objective of the best constant model)",
    )
    add("--max-rounds", type=int, metavar="N", help="default: 10000")
    add("--timeout", type=float, metavar="SECONDS", help="end the job this long after submission")
    add("--method", choices=("anchored", "cocoa+"), help="default: anchored")
    add("--warm-start", action="store_true", help="start from the model's certified version")
    add("--priority", type=int, metavar="N", help="suspend jobs of a lower priority (default: 0)")
    add("--no-wait", action="store_true", help="print the job and exit once it is submitted")
    add("--job-id", metavar="ID", help="repeat it with the same options to attach to the job")
    add(
        "--expected-partitions",
        type=int,
        metavar="N",
        help="refuse the job unless the input has exactly N partitions",
    )
    add_client_arguments(parser)
    add_input_arguments(parser)


def run_command(arguments: argparse.Namespace) -> None:
    is_temporary = arguments.workers is not None or (
        arguments.cluster is None and not get_cluster_urls(arguments)
    )
    output = arguments.output or (DEFAULT_OUTPUT if is_temporary else None)
    _validate_arguments(arguments, is_temporary, output)
    options = _create_options(arguments)
    start_time = time.monotonic()
    with _submit_job(arguments, options, is_temporary) as (client, job_id):
        import_seconds = time.monotonic() - start_time if arguments.files else 0.0
        print_message(f"submitted job {job_id}")
        if arguments.no_wait:
            fields = {"job": job_id, "model": options.model, "import_seconds": import_seconds}
            print_record(fields, arguments.json)
            return
        try:
            with display_progress() as on_progress:
                job = client.wait_for_job(job_id, on_progress)
        except KeyboardInterrupt:
            if not is_temporary:
                print_message(f"the job continues; `dualgap job cancel {job_id}` ends it")
            raise
        if job.state != "certified":
            output = None
        elif output is not None:
            version = get_certified_version(job).version
            try:
                client.export_model(options.model, output, version)
            except InvalidInputError as error:
                if is_temporary:
                    raise
                # Status 2 would mean that nothing stored has changed.
                print_record(describe_result(job, import_seconds, None), arguments.json)
                raise DualgapError(
                    f"version {version} of model {options.model!r} is certified and published, "
                    f"but --output failed: {error}; `dualgap export` writes the file"
                ) from error
    print_record(describe_result(job, import_seconds, output), arguments.json)
    get_certified_version(job)  # Raises the reason why the job is not certified.


def describe_result(job: Job, import_seconds: float, output: Path | None) -> dict[str, object]:
    fields = describe_job(job)
    return {
        "job": fields["id"],
        "model": fields["model"],
        "version": fields["version"],
        "certified": job.state == "certified",
        **{name: fields[name] for name in ("reason", "gap", "primal", "dual", "rounds")},
        "train_seconds": fields["train_seconds"],
        "queued_seconds": fields["queued_seconds"],
        "import_seconds": import_seconds,
        "bytes_sent": fields["bytes_sent"],
        "output": None if output is None else str(output),
        **({"candidates": fields["candidates"]} if job.candidates else {}),
        **({"unmatched_values": job.unmatched_values} if job.unmatched_values else {}),
    }


def _parse_half_life(text: str) -> str | float:
    try:
        return float(text)
    except ValueError:
        return text


def _parse_penalties(text: str) -> str | list[str]:
    return text.split(",") if "," in text else text


def _validate_arguments(
    arguments: argparse.Namespace, is_temporary: bool, output: Path | None
) -> None:
    if arguments.workers is not None and arguments.cluster is not None:
        raise InvalidInputError("--workers starts a temporary cluster and excludes --cluster")
    if arguments.threads is not None and not is_temporary:
        raise InvalidInputError("--threads applies to a temporary cluster and excludes --cluster")
    if is_temporary and (arguments.dataset or arguments.validation_dataset or arguments.warm_start):
        raise InvalidInputError(
            "--dataset, --validation-dataset and --warm-start require --cluster"
        )
    if arguments.no_wait and (is_temporary or output):
        raise InvalidInputError("--no-wait requires --cluster and excludes --output")
    if not arguments.files:
        if not arguments.dataset:
            raise InvalidInputError("no input: pass FILE arguments or --dataset")
        reject_file_options(arguments, "feature_count", "label_column")
    validate_sampling_rate(arguments.negative_sampling_rate)
    if output is not None:
        _validate_output(output, arguments.files)


def _validate_output(output: Path, files: Sequence[str]) -> None:
    # The model of a temporary cluster would be lost if the write failed after training.
    if os.path.isdir(output) or not os.access(f"{output.parent}/.", os.W_OK):
        raise InvalidInputError(f"--output {output} is not a file in a writable directory")
    for path in filter(lambda path: isinstance(path, Path), map(parse_location, files)):
        parts = Path(os.path.relpath(os.path.realpath(output), os.path.realpath(str(path)))).parts
        if not any(part.startswith(("_", ".")) for part in parts):  # ".." leads out of path.
            raise InvalidInputError(
                f"--output {output} would overwrite or become one of the input files; "
                "write it elsewhere, or start its name with '_'"
            )
    validate_model_suffix(output)


def _create_options(arguments: argparse.Namespace) -> JobOptions:
    return create_job_options(
        arguments.model,
        arguments.dataset,
        arguments.job_id,
        fit_intercept=not arguments.no_intercept,
        features=arguments.feature_count,
        warm_start=arguments.warm_start,
        label_column=None if arguments.files else arguments.label_column,
        **{
            name: value
            for name in JOB_OPTION_NAMES
            if (value := getattr(arguments, name)) is not None
        },
    )


@contextmanager
def _submit_job(
    arguments: argparse.Namespace, options: JobOptions, is_temporary: bool
) -> Iterator[tuple[Client, str]]:
    """Import the files and submit the job. Yield a client of its cluster, and its id."""
    files, read_options = arguments.files, get_read_options(arguments)
    sampling_rate, retry_timeout = arguments.negative_sampling_rate, arguments.retry_timeout
    if files:
        fork_server.start_process(files[0])  # It can be forked only before any thread starts.
    if not is_temporary:
        with create_client(arguments) as client:
            job = client.submit_job(
                options,
                files,
                read_options,
                negative_sampling_rate=sampling_rate,
                attach=arguments.job_id is None,
            )
            yield client, job.options.job_id
        return
    worker_count = arguments.workers
    if worker_count is None:
        worker_count = choose_worker_count(_count_file_bytes(arguments.files))
    print_message(
        "starting a temporary cluster; the first start after installation compiles kernels"
    )
    cluster = start_temporary_job(
        worker_count, arguments.threads, options, files, read_options, sampling_rate, retry_timeout
    )
    with cluster, TemporaryClient(cluster, retry_timeout) as client:
        yield client, options.job_id


def _count_file_bytes(names: Sequence[str]) -> int:
    """Remote files count as large, because their sizes are not known yet."""
    paths = [path for path in map(parse_location, names) if isinstance(path, Path)]
    if len(paths) < len(names):
        return sys.maxsize
    files = (file for path in paths for file in (path, *path.rglob("*")))
    return sum(file.stat().st_size for file in files if os.path.isfile(file))
