"""Dispatches to cli/<command>.py, which defines add_arguments and run_command."""

import argparse
import errno
import gc
import importlib
import os
import signal
import sys
from collections.abc import Sequence
from typing import NoReturn, get_args

from dualgap import __version__
from dualgap.cluster.child_processes import allow_forking
from dualgap.cluster.process_setup import (
    configure_allocator,
    discard_stream,
    exclude_unused_modules,
    freeze_new_objects,
)
from dualgap.cluster.settings import NodeRole
from dualgap.errors import DualgapError, InvalidInputError

COMMANDS = {
    "demo": "train on a local cluster while 30%% of its workers are killed, then audit",
    "generate": "write synthetic click logs",
    "train": "train a model until its duality gap is certified",
    "predict": "print one prediction per row",
    "serve": "score rows over HTTP with a model's newest certified version",
    "evaluate": "report a model's metrics on files or on a dataset",
    "explain": "list a model's largest weights by column and value",
    "export": "write a model version to a file",
    "audit": "recompute a version and its gap from stored rows and duals",
    "import": "add files to a dataset",
    "promote": "publish a certified version as the next version of a model",
    "status": "show nodes, storage and jobs",
    "dataset": "list, show or delete datasets",
    "job": "list, show or cancel jobs",
    "version": "list, show, pin or unpin a model's versions",
    "model": "list, load, protect, retain or delete models",
    "backup": "copy a running cluster's data to a directory or a URI, or prune its backups",
    "restore": "fill an empty cluster from a backup",
    "node": "drain or undrain a node, or declare a server lost",
    "cluster": "start, inspect or stop a cluster on this machine",
    "coordinator": "run a coordinator, which serves the HTTP API and, as the leader, the rounds",
    "server": "run a server, which stores rows, duals and models, and sums updates",
    "worker": "run a worker, which caches rows and runs the local solver",
    "metadata": "run one of the five (or three) etcd members",
    "certs": "create certificates for mutual TLS",
}
MODULE_NAMES = {"import": "import_files", **dict.fromkeys(get_args(NodeRole), "role")}
SIGNAL_EXIT_STATUS_BASE = 128


def run_program() -> NoReturn:
    """The entry point of the process, with the settings that an in-process caller must not get."""
    # No command needs BLAS threads, and they spin on every core when NumPy is imported.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    _replace_closed_streams()
    allow_forking()
    configure_allocator()
    exclude_unused_modules()
    try:
        with freeze_new_objects():
            arguments = _parse_arguments(sys.argv[1:])
        exit_status = _run_command(arguments)
        sys.stdout.flush()
    except KeyboardInterrupt:
        exit_status = SIGNAL_EXIT_STATUS_BASE + signal.SIGINT
    except BrokenPipeError:  # The consumer, such as head, has exited.
        discard_stream(sys.stdout)
        exit_status = SIGNAL_EXIT_STATUS_BASE + signal.SIGPIPE
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise
        discard_stream(sys.stdout)
        print(f"dualgap: {error}", file=sys.stderr)
        exit_status = DualgapError.exit_status
    gc.freeze()  # Collecting Numba's objects at exit would be a third of a small command's time.
    sys.exit(exit_status)


def main(argv: Sequence[str]) -> int:
    """Run one command and return its exit status."""
    return _run_command(_parse_arguments(argv))


def _replace_closed_streams() -> None:
    """Otherwise a socket or a data file would get the descriptor, and receive the messages."""
    for name, mode in ("stdin", "r"), ("stdout", "w"), ("stderr", "w"):
        if getattr(sys, name) is None:
            descriptor = os.open(os.devnull, os.O_RDWR)  # The lowest free one is this stream's.
            os.set_inheritable(descriptor, True)
            setattr(sys, name, os.fdopen(descriptor, mode, errors="replace", closefd=False))


def _run_command(arguments: argparse.Namespace) -> int:
    try:
        _require_utf8(arguments)
        arguments.run_command(arguments)
    except DualgapError as error:
        print(f"dualgap {arguments.command}: {error}", file=sys.stderr)
        return error.exit_status
    return 0


def _require_utf8(arguments: argparse.Namespace) -> None:
    """Names and paths are stored in records and printed as JSON, which hold only Unicode."""
    for value in vars(arguments).values():
        for text in map(str, value if isinstance(value, list | tuple) else [value]):
            try:
                text.encode()
            except UnicodeEncodeError:
                raise InvalidInputError(f"argument {text!r} is not valid UTF-8") from None


def _parse_arguments(argv: Sequence[str]) -> argparse.Namespace:
    """Only the named command gets its options, because importing Numba and pyarrow is slow."""
    parser = argparse.ArgumentParser(
        prog="dualgap", description="Train sparse linear models, certified by a duality gap."
    )
    parser.add_argument("--version", action="version", version=f"dualgap {__version__}")
    subparsers = parser.add_subparsers(dest="command", metavar="COMMAND", required=True)
    for name, summary in COMMANDS.items():
        subparser = subparsers.add_parser(name, help=summary)
        if name in argv[:1]:
            module = importlib.import_module(f"dualgap.cli.{MODULE_NAMES.get(name, name)}")
            subparser.description = module.__doc__
            subparser.set_defaults(command=name, run_command=module.run_command)
            module.add_arguments(subparser)
    return parser.parse_args(argv)
