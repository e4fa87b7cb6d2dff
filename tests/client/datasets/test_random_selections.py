"""Any mix of window, conditions, label, sampling and decay equals a job on plain files."""

import numpy as np
import pandas as pd
import pytest
from msgspec.structs import replace

from dualgap import ReadOptions, predict_table
from dualgap.scoring.evaluation import evaluate_files
from tests.client.datasets.selections import GAP, LABELS, SHARED, Scenario, create_logs

OPTIONS = replace(
    SHARED,
    weight_column="weight",
    attribute_columns=("market", "slot", "mobile"),
    ignore_columns=("market", "slot", "mobile"),
)
PLAIN_OPTIONS = ReadOptions(feature_count=4096, numeric_columns=("price",), weight_column="weight")
CONDITIONS = [
    ([], "slot >= 0"),
    (["market=us"], "market == 'us'"),
    (["market=se,absent"], "market == 'se'"),
    (["market=de,", "slot=00,2"], "(market == 'de' or market.isna()) and slot != 1"),
    (["mobile=true", "market=us,de"], "mobile == 1 and market in ('us', 'de')"),
]
HOUR_SECONDS, HALF_LIFE_HOURS = 3600, 2


class RandomJob:
    """Its expected rows are computed with pandas."""

    def __init__(self, scenario, seed):
        self.scenario, self.client, self.name = scenario, scenario.client, scenario.name
        self.random = np.random.default_rng(seed)
        self.where, self.query = CONDITIONS[seed % len(CONDITIONS)]
        self.label, self.loss = self.draw(*LABELS), self.draw("logistic", "logistic", "hinge")
        self.window, self.rate = self.draw(None, "3h", "4h"), self.draw(1.0, 0.25)
        self.has_decay, self.has_holdout = self.draw(False, True), self.draw(False, True, True)
        self.tables = {"": [], "-holdout": []}

    def draw(self, *choices):
        return choices[self.random.integers(len(choices))]

    def add_files(self, dataset, last_hour):
        """All, some or none of the rows of a file are selected, and some may have expired."""
        for kind in self.random.permutation(["mixed", "selected", "unselected"]):
            hours = range(last_hour - self.draw(0, 2, 5), last_hour + 1)
            table = create_logs(self.random.integers(2**32), hours, 2000)
            table["mobile"] = (self.random.random(len(table)) < 0.5).astype(self.draw(bool, int))
            if kind != "mixed" and self.where:
                table = table.query(self.query if kind == "selected" else f"not ({self.query})")
            arguments = {"window": self.window, "negative_sampling_rate": self.rate}
            suffix = self.draw("csv", "parquet")
            self.scenario.import_tables([table], OPTIONS, dataset, suffix, **arguments)
            self.tables[dataset].append(table)

    def list_unexpired_tables(self, dataset):
        min_time = self.client.get_dataset(self.name + dataset).min_interval or 0
        return [table[table.time >= min_time] for table in self.tables[dataset]]

    def select_rows(self, dataset):
        table = pd.concat(self.list_unexpired_tables(dataset), ignore_index=True)
        table = table.query(f"weight > 0 and ({self.query})").dropna(subset=self.label)
        unsampled_weights = table.weight / np.where(table.click, 1, self.rate)
        return table.assign(label=table[self.label], unsampled_weight=unsampled_weights)

    def train_on_plain_file(self, l2):
        table, rate = self.select_rows(""), self.rate
        if self.label != "click":
            table, rate = table.assign(weight=table.unsampled_weight), 1.0
        if self.has_decay:
            ages = (table.time.max() - table.time) / HOUR_SECONDS
            table = table.assign(weight=table.weight * 2 ** (-ages / HALF_LIFE_HOURS))
        name, table = f"{self.name}-plain", table[["label", "weight", "site", "price"]]
        self.scenario.import_tables(
            [table], PLAIN_OPTIONS, "-plain", negative_sampling_rate=rate, replace=True
        )
        version = self.client.train_model(name, name, loss=self.loss, l2=l2, gap=GAP)
        return version, self.client.download_model(name).metadata

    def compute_loss(self, table, model):
        predictions, signs = predict_table(table, model), 2 * table.label - 1
        if self.loss == "hinge":
            losses = np.maximum(0, 1 - signs * predictions)
        else:
            losses = -np.log(np.where(table.label, predictions, 1 - predictions))
        return np.average(losses, weights=table.unsampled_weight)

    def check_job(self):
        options = {"l2": "30/n", "half_life": f"{HALF_LIFE_HOURS}h" if self.has_decay else None}
        if self.has_holdout:
            options |= {"l2": ["30/n", "300/n"], "validation_dataset": f"{self.name}-holdout"}
        options |= {"label_column": self.label, "where": self.where, "loss": self.loss}
        version = self.client.train_model(self.name, self.name, gap=GAP, warm_start=True, **options)
        model, l2 = self.client.download_model(self.name), "30/n"
        if self.has_holdout:
            candidates = self.client.get_job(version.job).job.candidates
            best = min(candidates, key=lambda candidate: candidate.holdout_loss)
            l2, expected_loss = best.l2, self.compute_loss(self.select_rows("-holdout"), model)
            assert best.holdout_loss == pytest.approx(expected_loss)
        expected, metadata = self.train_on_plain_file(l2)
        assert version.primal == pytest.approx(expected.primal, abs=GAP)
        assert model.metadata.row_count == metadata.row_count
        assert model.metadata.weight_sum == pytest.approx(metadata.weight_sum)
        assert self.client.audit_version(self.name, "certified").is_match

    def check_evaluations(self):
        model, table = self.client.download_model(self.name), self.select_rows("-holdout")
        column = self.draw("slot", "mobile")
        tables = filter(len, self.list_unexpired_tables("-holdout"))
        paths = self.scenario.write_files(list(tables), self.draw("csv", "parquet"))
        on_files = evaluate_files(paths, model, None, self.rate, None, column, self.where)
        on_dataset = self.client.evaluate_version(
            self.name, f"{self.name}-holdout", where=self.where, group_by=column
        )
        metric = "log_loss" if self.loss == "logistic" else "hinge_loss"
        groups = [group for _, group in table.groupby(table[column].astype(int))]
        expected = sorted((len(part), self.compute_loss(part, model)) for part in [table, *groups])
        for metrics in on_files, on_dataset:
            actual = sorted(
                (part["row_count"], part[metric]) for part in [metrics, *metrics["groups"]]
            )
            np.testing.assert_allclose(actual, expected, rtol=1e-6)
        assert on_files["objective"] == pytest.approx(on_dataset["objective"])


@pytest.mark.parametrize("seed", range(10))
def test_jobs_holdout_losses_and_evaluations_use_the_same_rows(
    shared_client, tmp_path, unique_name, seed
):
    job = RandomJob(Scenario(shared_client, tmp_path, unique_name), seed)
    for last_hour in (5, 6):
        for dataset in job.tables:
            job.add_files(dataset, last_hour)
        job.check_job()
        job.check_evaluations()
