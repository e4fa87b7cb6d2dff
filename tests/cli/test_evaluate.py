"""`dualgap evaluate` on the workers."""

import numpy as np
import pandas as pd
import pytest


def test_workers_compute_the_same_bins_as_files(run_on_cluster, unique_name, tmp_path):
    generator = np.random.default_rng(0)
    table = pd.DataFrame({"label": generator.integers(0, 2, 500), "x": generator.normal(size=500)})
    table.to_csv(tmp_path / "clicks.csv", index=False)
    table.assign(label=generator.integers(0, 5, 500) / 4).to_csv(
        tmp_path / "rates.csv", index=False
    )
    run_on_cluster(f"train clicks.csv --features 16 --model {unique_name}")
    files = "rates.csv --features 16 --negative-sampling-rate 0.5"
    run_on_cluster(f"import {files} --dataset {unique_name}")
    expected, actual = (
        run_on_cluster(f"evaluate {rows} --model {unique_name} --calibration-bins 4 --json").fields
        for rows in (files, f"--dataset {unique_name}")
    )
    expected_bins = [pytest.approx(item) for item in expected.pop("calibration_bins")]
    assert actual.pop("calibration_bins") == expected_bins and len(expected_bins) == 4
    assert actual == pytest.approx(expected)
