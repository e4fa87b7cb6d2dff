"""What fixtures have since release 0.4.0: event times, selections, a table and a served model."""

from datetime import UTC, datetime, timedelta

import deltalake
import numpy as np
import pyarrow as pa
import pyarrow.csv

from dualgap import Client, ReadOptions

ROW_COUNT, HOUR_COUNT, WINDOW = 240, 6, "4h"
READ_OPTIONS = ReadOptions(
    feature_count=256,
    label_column="click",
    extra_label_columns=("conversion",),
    attribute_columns=("market",),
    time_column="time",
    crosses=(("site", "slot"),),
)
# Maps each model to its dataset and its options.
LOG_JOBS = {
    "decayed": ("logs", {"half_life": "2h"}),
    "selected": ("logs", {"label_column": "conversion", "where": {"market": ("de",)}}),
    "table": ("table", {}),
}
# The last versions of a model keep their rows, and the earlier retained ones only their weights.
SERVED_VERSION_COUNT = 7


def create_logs() -> pa.Table:
    generator = np.random.default_rng(2)
    sites, slots = generator.integers(8, size=ROW_COUNT), generator.integers(3, size=ROW_COUNT)
    margins = sites / 3 - slots + generator.logistic(size=ROW_COUNT)
    start_time, step = datetime(2026, 1, 1, tzinfo=UTC), timedelta(hours=HOUR_COUNT) / ROW_COUNT
    return pa.table(
        {
            "click": (margins > 0).astype(int),
            "conversion": (margins > 1).astype(int),
            "time": [start_time + index * step for index in range(ROW_COUNT)],
            "market": generator.choice(["de", "fr"], ROW_COUNT),
            "site": [f"site{site}" for site in sites],
            "slot": slots,
            "price": generator.random(ROW_COUNT).round(2),
        }
    )


def run_log_jobs(client: Client) -> None:
    """Write logs.csv and the Delta Lake table `table` to the current directory, and train."""
    logs = create_logs()
    pyarrow.csv.write_csv(logs, "logs.csv")
    for part in logs[: ROW_COUNT // 2], logs[ROW_COUNT // 2 :]:
        deltalake.write_deltalake("table", part, mode="append")
    client.import_files("logs", "logs.csv", READ_OPTIONS, window=WINDOW)
    client.import_files("table", "table", READ_OPTIONS)
    for model, (dataset, options) in LOG_JOBS.items():
        client.train_model(model, dataset, job_id=model, gap=1e-3, **options)
    client.promote_version("served", "decayed")
    client.protect_model("served")
    client.retain_versions("served", SERVED_VERSION_COUNT)
    for index in range(1, SERVED_VERSION_COUNT):
        client.promote_version("served", "table" if index % 2 else "decayed")
