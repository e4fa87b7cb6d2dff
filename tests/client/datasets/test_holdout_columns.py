"""A validation dataset does not decide the labels or weights of sparse training files."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from dualgap import ReadOptions, create_job_options
from dualgap.schema.specification import TargetColumns


def train_on_file(client, model, path, read_options, **options):
    job_options = create_job_options(model, (), **options)
    client.submit_job(job_options, path, read_options)
    client.wait_for_job(job_options.job_id)
    metadata = client.download_model(model).metadata
    assert metadata.job == job_options.job_id
    return metadata


@pytest.mark.parametrize("warm_start", [False, True])
def test_training_file_keeps_its_target_columns(shared_client, tmp_path, unique_name, warm_start):
    training, holdout = paths = tmp_path / "training.parquet", tmp_path / "holdout.parquet"
    for seed, path in enumerate(paths):
        indices = np.random.default_rng(seed).integers(0, 4, 100)
        columns = {"label": indices < 2, "converted": indices == 0, "revenue": 1.0 + indices}
        columns |= {"count": np.full(100, 2), "indices": indices[:, None].tolist()}
        pq.write_table(pa.table(columns), path)

    def train_model(read_options, **options):
        metadata = train_on_file(shared_client, unique_name, training, read_options, **options)
        return metadata.specification.target_columns, metadata.weight_sum

    holdout_options = ReadOptions(label_column="converted", weight_column="revenue")
    shared_client.import_files(unique_name, holdout, holdout_options)
    expected = TargetColumns("label", None), 100
    if warm_start:
        expected = train_model(ReadOptions(weight_column="count"))
    options = {"l2": [0.1, 0.2], "validation_dataset": unique_name, "warm_start": warm_start}
    assert train_model(ReadOptions(), **options) == expected


def test_libsvm_holdout_keeps_the_columns_of_a_warm_start(shared_client, tmp_path, unique_name):
    training, holdout = tmp_path / "training.parquet", tmp_path / "holdout.svm"
    indices = np.arange(100) % 4
    columns = {"label": indices < 2, "clicked": indices >= 2, "count": np.full(100, 2)}
    for name, positions in ("features", 3 - indices), ("scaled", indices):
        columns[name] = [
            {"type": 0, "size": 4, "indices": [index], "values": [1.0]} for index in positions
        ]
    pq.write_table(pa.table(columns), training)
    holdout.write_text("".join(f"{index // 2} {index}:1\n" for index in indices))
    shared_client.import_files(unique_name, holdout)

    def train_model(read_options, **options):
        metadata = train_on_file(shared_client, unique_name, training, read_options, **options)
        return metadata.specification.target_columns, metadata.specification.vector_column

    expected = TargetColumns("clicked", "count"), "scaled"
    stated = ReadOptions(label_column="clicked", weight_column="count", ignore_columns="features")
    assert train_model(stated) == expected
    options = {"l2": [0.1, 0.2], "validation_dataset": unique_name, "warm_start": True}
    assert train_model(ReadOptions(), **options) == expected
