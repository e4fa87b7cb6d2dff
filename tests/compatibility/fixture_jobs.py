"""The datasets and the jobs of a fixture. Each job stores its weights in another way."""

from pathlib import Path

import numpy as np
from sklearn.datasets import dump_svmlight_file

ROW_COUNT, FEATURE_COUNT = 300, 30
TABLE_ROW_COUNT, TABLE_COLUMN_COUNT = 120, 5
SHARDED = {"features": 40_000}
L1 = {"l1": "1/n", "l2": "0.1/n"}
NO_INTERCEPT = {"fit_intercept": False}
# Maps each model to its dataset and its options.
JOBS = {
    "sharded": ("rows", SHARDED),
    "l1": ("rows", {**L1, **SHARDED}),
    "lasso": ("rows", {"loss": "squared", "l1": "3/n"}),
    "hinge": ("rows", {"loss": "hinge"}),
    "cocoa": ("rows", {"method": "cocoa+"}),
    "no-intercept": ("rows", NO_INTERCEPT),
    "uncertified": ("rows", {"gap": 1e-9, "max_rounds": 4}),
    "sampled": ("sampled", {}),
    "hashed": ("hashed", {}),
    "base-margins": ("base-margins", {}),
    "offsets": ("uncentered", SHARDED),
    "offsets-no-intercept": ("uncentered", NO_INTERCEPT),
    "offsets-lasso": ("uncentered", {"loss": "squared", "l1": "1/n", **NO_INTERCEPT}),
    "pivots": ("timestamps", {}),
    "pivots-l1-no-intercept": ("timestamps", {**L1, **NO_INTERCEPT}),
    "pivots-hinge": ("timestamps", {"loss": "hinge"}),
    "outliers": ("sentinels", {}),
    "outliers-l1": ("sentinels", L1),
}


def write_rows(path: Path) -> None:
    generator = np.random.default_rng(0)
    shape = ROW_COUNT, FEATURE_COUNT
    matrix = generator.integers(1, 9, shape) / 4 * (generator.random(shape) < 0.2)
    margins = matrix @ generator.normal(size=FEATURE_COUNT) + generator.logistic(size=ROW_COUNT)
    dump_svmlight_file(matrix, (margins > 0).astype(int), str(path), zero_based=True)


def write_tables() -> list[Path]:
    """Write the dense datasets to the current directory, and return their paths."""
    generator = np.random.default_rng(1)
    factors = generator.normal(size=(TABLE_ROW_COUNT, TABLE_COLUMN_COUNT)).round(2)
    labels = (factors.sum(axis=1) + generator.logistic(size=TABLE_ROW_COUNT) > 0).astype(int)
    timestamps, sentinels = factors.copy(), factors.copy()
    start_times = 1.7e9 + generator.integers(3_000_000, size=(TABLE_ROW_COUNT, 1))
    timestamps[:, :3] = start_times + (600 * np.exp(factors[:, :3])).round()
    sentinels[np.flatnonzero(labels)[:6], 0] = 999_999_999
    matrices = {"uncentered": factors + 40, "timestamps": timestamps, "sentinels": sentinels}
    for name, matrix in matrices.items():
        dump_svmlight_file(matrix, labels, f"{name}.libsvm", zero_based=True)
    rows = zip(labels, factors, strict=True)
    lines = [f"{label},site{row[0]:.0f},{row[1] > 0},{row[2]}\n" for label, row in rows]
    Path("hashed.csv").write_text("".join(["label,site,is_mobile,price\n", *lines]))
    return [*(Path(f"{name}.libsvm") for name in matrices), Path("hashed.csv")]
