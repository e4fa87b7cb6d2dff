"""The command line that tests.faults and tests.faults.mixed share."""

import argparse
import json
import sys
from collections.abc import Callable
from pathlib import Path

from tests.faults.checks.report import Report


class CommandLine:
    def __init__(self, module: str, description: str) -> None:
        self._parser = argparse.ArgumentParser(f"python -m {module}", description=description)
        self._subparsers = self._parser.add_subparsers(required=True, metavar="COMMAND")

    def add_command(
        self, name: str, run_command: Callable[[argparse.Namespace], int], summary: str
    ) -> Callable[..., object]:
        """Return the command's add_argument."""
        subparser = self._subparsers.add_parser(name, help=summary, description=summary)
        subparser.set_defaults(run_command=run_command)
        subparser.add_argument("--history", type=Path, required=True, metavar="DIRECTORY")
        return subparser.add_argument

    def run_command(self) -> None:
        arguments = self._parser.parse_args()
        sys.exit(arguments.run_command(arguments))


def print_report(report: Report) -> int:
    """Return the exit status."""
    print(json.dumps(vars(report), indent=1))
    return 1 if report.violations else 0
