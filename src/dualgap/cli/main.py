"""Dispatches to cli/<command>.py, which defines add_arguments and run_command."""

import argparse
import importlib
import os
import signal
import sys
from collections.abc import Sequence

from dualgap.errors import DualgapError

COMMANDS = {
    "demo": "train on a local cluster while 30%% of its workers are killed, then audit",
    "generate": "write synthetic click logs",
    "train": "train a model until its duality gap is certified",
    "predict": "print one prediction per row",
    "evaluate": "report a model's metrics on files or on a dataset",
    "export": "write a model version to a file",
    "audit": "recompute a version and its gap from stored rows and duals",
    "import": "add files to a dataset",
    "promote": "publish a certified version as the next version of a model",
    "status": "show nodes, storage and jobs",
    "dataset": "list, show or delete datasets",
    "job": "list, show or cancel jobs",
    "version": "list a model's versions",
    "model": "list or delete models",
    "node": "drain a node",
    "cluster": "start, inspect or stop a cluster on this machine",
    "coordinator": "run a coordinator",
    "server": "run a server",
    "worker": "run a worker",
    "metadata": "run a supervised etcd member",
    "certs": "create certificates for mutual TLS",
}
SIGNAL_EXIT_STATUS_BASE = 128


def main(argv: Sequence[str] | None = None) -> int:
    """Run one command and return its exit status."""
    # No command needs BLAS threads, and they spin on every core when NumPy is imported.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    argv = sys.argv[1:] if argv is None else argv
    parser = argparse.ArgumentParser(
        prog="dualgap", description="Train sparse linear models, certified by a duality gap."
    )
    subparsers = parser.add_subparsers(dest="command", metavar="COMMAND", required=True)
    for name, summary in COMMANDS.items():
        subparser = subparsers.add_parser(name, help=summary)
        # Only the selected command is imported, because Numba and pyarrow are slow to import.
        if argv and argv[0] == name:
            module_name = "import_files" if name == "import" else name
            module = importlib.import_module(f"dualgap.cli.{module_name}")
            subparser.description = module.__doc__
            subparser.set_defaults(run_command=module.run_command)
            module.add_arguments(subparser)
    arguments = parser.parse_args(argv)
    try:
        exit_status = int(arguments.run_command(arguments))
        sys.stdout.flush()
        return exit_status
    except DualgapError as error:
        print(f"dualgap {arguments.command}: {error}", file=sys.stderr)
        return error.exit_status
    except KeyboardInterrupt:
        return SIGNAL_EXIT_STATUS_BASE + signal.SIGINT
    except BrokenPipeError:
        # The consumer, such as head, has exited. The interpreter flushes stdout again at exit.
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
        return SIGNAL_EXIT_STATUS_BASE + signal.SIGPIPE
