"""Times the straggler scenarios on a cluster whose workers run injector.py."""

import argparse

from benchmarks.stragglers.series import add_series_arguments, run_series
from dualgap import Client


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", required=True)
    parser.add_argument("--dataset", required=True)
    add_series_arguments(parser)
    arguments = parser.parse_args()
    with Client(arguments.cluster) as client:
        run_series(client, arguments.dataset, arguments, lambda *_: None)


if __name__ == "__main__":
    main()
