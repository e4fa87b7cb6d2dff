"""A dataset whose labels are rates has the metrics of its files."""

import pytest

from dualgap import Client, LocalCluster, ReadOptions
from dualgap.scoring.evaluation import evaluate_files


def test_sampling_correction_of_rates_without_a_label_of_zero(tmp_path):
    path, options = tmp_path / "rates.csv", ReadOptions(weight_column="trials", feature_count=64)
    lines = (f"{(1 + index % 5) / 10},10,site{index % 7}\n" for index in range(200))
    path.write_text("label,trials,site\n" + "".join(lines))
    with LocalCluster.start(None, 1) as cluster, Client(cluster.urls) as client:
        client.import_files("rates", path, options, negative_sampling_rate=0.25)
        version = client.train_model("rates", "rates", l2="1/n")
        actual = client.evaluate_version("rates", "rates")
        expected = evaluate_files([path], client.download_model("rates"), options, 0.25)
    assert version.dual - 1e-9 <= actual["objective"] <= version.primal + 1e-9
    assert actual == pytest.approx({"version": version.version, **expected})
