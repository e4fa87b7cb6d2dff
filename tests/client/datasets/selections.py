"""Logs with several labels and markets, and jobs on their selections."""

import itertools

import numpy as np
import pandas as pd
import pytest
from msgspec.structs import replace

from dualgap.schema.specification import ReadOptions

GAP = 1e-7
COMMON = ReadOptions(feature_count=4096, numeric_columns=("price",), time_column="time")
SHARED = replace(
    COMMON,
    label_column="click",
    extra_label_columns=("conversion", "view"),
    attribute_columns=("market", "slot"),
)
LABELS = ["click", "conversion", "view"]


def create_logs(seed, hours=(0,), row_count=3000):
    """The blocks of market us are referenced, those of se are copied, and those of de are both."""
    random = np.random.default_rng(seed)
    site, price = random.integers(40, size=row_count), random.random(row_count)
    click = random.random(row_count) < 0.2 + 0.4 * (site % 3 == 0)
    conversion = random.random(row_count) < 0.2 + 0.5 * price
    return pd.DataFrame(
        {
            "click": click.astype(int),
            "conversion": np.where(click, conversion, np.nan),
            "view": (random.random(row_count) < 0.3 + 0.4 * (site % 2)).astype(int),
            "market": random.choice(["us", "de", "se", None], row_count, p=[0.7, 0.13, 0.07, 0.1]),
            "slot": random.integers(3, size=row_count),
            "site": [f"site-{index}" for index in site],
            "price": price,
            "weight": random.choice([0, 0.5, 1, 2], row_count, p=[0.05, 0.3, 0.35, 0.3]),
            "time": 1_767_225_600 + 3600 * random.choice(hours, row_count),
        }
    )


class Scenario:
    def __init__(self, client, directory, name):
        self.client, self.directory, self.name = client, directory, name
        self._indices = itertools.count()

    def write_files(self, tables, suffix="parquet"):
        paths = [self.directory / f"{self.name}-{next(self._indices)}.{suffix}" for _ in tables]
        for table, path in zip(tables, paths, strict=True):
            getattr(table, f"to_{suffix}")(path, index=False)
        return paths

    def import_tables(self, tables, options=SHARED, dataset="", suffix="parquet", **arguments):
        paths = self.write_files(tables, suffix)
        return self.client.import_files(self.name + dataset, paths, options, **arguments)

    def import_selection(self, tables, label, query, options=COMMON, dataset="-own", **arguments):
        """Import the selected rows as files of their own."""
        others = [name for name in LABELS if name != label]
        tables = [table.query(query).dropna(subset=label).drop(columns=others) for table in tables]
        self.import_tables(tables, replace(options, label_column=label), dataset, **arguments)

    def train_model(self, dataset="", **options):
        name = self.name + dataset
        return self.client.train_model(name, name, l2="10/n", gap=GAP, **options)

    def require_equal_jobs(self, label, where, **options):
        actual = self.train_model(label_column=label, where=where, **options)
        expected = self.train_model("-own", **options | {"warm_start": False})
        assert actual.primal == pytest.approx(expected.primal, abs=GAP)
        models = [self.client.download_model(item.model).metadata for item in (actual, expected)]
        assert models[0].row_count == models[1].row_count
        assert models[0].weight_sum == pytest.approx(models[1].weight_sum)
        assert models[0].specification.hashing == models[1].specification.hashing
        assert self.client.audit_version(self.name, "certified").is_match
        return actual
