"""Writes synthetic hourly click logs: python write_logs.py DIRECTORY HOUR_COUNT."""

import csv
import sys
from pathlib import Path

import numpy as np

START_TIME = np.datetime64("2026-01-05T00:00:00")
ROWS_PER_HOUR = 5000
CARDINALITIES = {"site": 300, "advertiser": 100, "country": 30, "device": 4}


def write_hour(path: Path, hour: int) -> None:
    effect_random, random = np.random.default_rng(0), np.random.default_rng(hour + 1)
    prices = random.uniform(0, 2, ROWS_PER_HOUR).round(2)
    columns = {"request_id": [f"{hour}-{row}" for row in range(ROWS_PER_HOUR)], "price": prices}
    columns["position_bias"] = random.choice([0.5, 0.0, -0.5], ROWS_PER_HOUR)
    seconds = 3600 * hour + np.arange(ROWS_PER_HOUR) * 3600 // ROWS_PER_HOUR
    columns["time"] = np.datetime_as_string(START_TIME + seconds, timezone="UTC")
    margins = -1.5 - 0.5 * prices + columns["position_bias"]
    for name, cardinality in CARDINALITIES.items():
        keys = random.zipf(1.2, ROWS_PER_HOUR) % cardinality
        margins += effect_random.normal(0, 0.7, cardinality)[keys]
        columns[name] = [f"{name}-{key}" for key in keys]
    columns["clicked"] = (margins + random.logistic(size=ROWS_PER_HOUR) > 0).astype(int)
    with path.open("w", newline="") as file:
        csv.writer(file, delimiter="\t").writerows([columns, *zip(*columns.values(), strict=True)])


if __name__ == "__main__":
    directory = Path(sys.argv[1])
    directory.mkdir(parents=True, exist_ok=True)
    for hour in range(int(sys.argv[2])):
        write_hour(directory / f"hour-{hour:04}.tsv", hour)
