"""Tables of hourly click logs with event times."""

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq

from dualgap import ReadOptions

START = 1_767_225_600  # 2026-01-01
OPTIONS = ReadOptions(time_column="ts")
SITE_COUNT = 40


def create_hour(hour, row_count=300, seed=0):
    """The effects drift, so every wrong weight changes the optimum."""
    generator = np.random.default_rng([hour, seed])
    sites, prices = generator.integers(0, SITE_COUNT, row_count), generator.random(row_count)
    margins = 2 * np.sin(sites + hour / 2) + prices - 1
    return pa.table(
        {
            "label": (margins + generator.logistic(size=row_count) > 0).astype(int),
            "ts": START + 3600 * hour + np.sort(generator.integers(0, 3600, row_count)),
            "site": [f"s{site}" for site in sites],
            "price": prices,
        }
    )


def create_hours(hours):
    return pa.concat_tables(map(create_hour, hours))


def write_table(path, table):
    path.parent.mkdir(parents=True, exist_ok=True)
    (pyarrow.csv.write_csv if path.suffix == ".csv" else pq.write_table)(table, path)
    return path
