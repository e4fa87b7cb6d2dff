"""Measures the long tail of `dualgap generate --schema logs`, without writing files.

python -m benchmarks.log_statistics --rows 60000000 --sampling 16

Features are counted before hashing. Only those whose 64-bit id is a multiple of --sampling are
kept, so memory is about 400 bytes per row divided by that.
"""

import argparse
import functools

import numpy as np

from benchmarks.measurements import print_result
from dualgap.runtime.parallel import count_cores, run_in_order
from dualgap.synthetic.raw_logs import (
    ROW_GROUP_ROW_COUNT,
    LogSettings,
    Sample,
    count_file_rows,
)

WORKER_COUNT = 64
FREQUENT_FEATURE_COUNT = 65_535


def sample_file(settings: LogSettings, sampling: int, hour: int, file_index: int) -> list:
    """Return the kept ids of each column and cross."""
    row_count = count_file_rows(settings, hour, file_index)
    groups = []
    for start in range(0, row_count, ROW_GROUP_ROW_COUNT):
        rows = np.arange(start, min(start + ROW_GROUP_ROW_COUNT, row_count))
        columns = Sample(settings, hour, file_index, rows).ids.values()
        groups.append([ids[ids % sampling == 0] for ids in columns])
    return [np.concatenate(column) for column in zip(*groups, strict=True)]


def count_occurrences(settings: LogSettings, sampling: int, files: list) -> list[np.ndarray]:
    tasks = (functools.partial(sample_file, settings, sampling, *file) for file in files)
    columns = zip(*run_in_order(tasks, count_cores()), strict=True)
    return [np.unique(np.concatenate(column), return_counts=True)[1] for column in columns]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--rows", type=int, default=5_000_000)
    parser.add_argument("--sampling", type=int, default=1)
    parser.add_argument("--parts", nargs="+", default=["window", "worker", "peak_hour"])
    arguments = parser.parse_args()
    settings, sampling = LogSettings(arguments.rows), arguments.sampling
    files = list(np.ndindex(settings.hour_count, settings.files_per_hour))
    parts = {
        "window": files,
        "worker": files[::WORKER_COUNT],
        "peak_hour": files[: settings.files_per_hour],
    }
    for name in arguments.parts:
        row_count = sum(count_file_rows(settings, *file) for file in parts[name])
        columns = count_occurrences(settings, sampling, parts[name])
        counts = np.sort(np.concatenate(columns))
        infrequent_count = counts[: -FREQUENT_FEATURE_COUNT // sampling].sum() * sampling
        fields = {
            "rows": row_count,
            "features": len(counts) * sampling,
            "features_per_row": len(counts) * sampling / row_count,
            "singleton_fraction": float(np.mean(counts == 1)),
            "infrequent_entries_per_row": float(infrequent_count / row_count),
            "by_column": [round(len(column) * sampling / row_count, 3) for column in columns],
        }
        print_result(name, fields)


if __name__ == "__main__":
    main()
