import tracemalloc

import msgspec
import numpy as np
import pytest
import scipy.sparse
from sklearn.datasets import load_svmlight_file

from dualgap.cli.main import main
from dualgap.formats.readers import describe_source, read_rows
from dualgap.rows.matrices import create_rows
from dualgap.rows.summary import merge_summaries, summarize_rows
from dualgap.schema.specification import ReadOptions
from dualgap.synthetic import generator
from dualgap.synthetic.generator import (
    GeneratorSettings,
    count_partition_features,
    generate_partition,
)
from dualgap.synthetic.writers import write_partition
from tests.formats.comparison import assert_rows_equal, list_entries, read_file

SETTINGS = GeneratorSettings(3000, 500, 4)
ARGUMENTS = ["--rows=3000", "--features=500", "--partitions=4"]


@pytest.mark.parametrize("partition_key", generator.PARTITION_KEYS)
def test_partitions_have_the_requested_statistics(partition_key):
    settings = GeneratorSettings(60_000, 50_000_000, 60, partition_key=partition_key)
    partitions = [generate_partition(settings, index) for index in range(60)]
    summary = merge_summaries(map(summarize_rows, partitions))
    assert summary.row_count == 60_000
    assert 49_000_000 < summary.feature_count <= 50_000_000
    assert summary.nonzero_count / summary.row_count == pytest.approx(40, abs=0.01)
    assert summary.label_sum / summary.row_count == pytest.approx(0.03, abs=0.004)
    sizes = [rows.row_count for rows in partitions]
    assert 5 < max(sizes) / min(sizes) <= 10.1
    first, last = (
        set.intersection(*map(set, list_entries(partitions[index]))) for index in (0, -1)
    )
    assert first - last, "each partition has a constant feature that others lack"


def test_criteo_schema_has_correlated_counters_and_many_rare_features():
    settings = GeneratorSettings(100_000, 500_000, 1, schema="criteo")
    rows = generate_partition(settings, 0)
    assert rows.nonzero_count / rows.row_count == pytest.approx(39, abs=0.01)
    assert len(rows.values) / rows.row_count == pytest.approx(8, abs=0.5)
    assert rows.labels.mean() == pytest.approx(0.03, abs=0.004)
    assert len(np.unique(rows.binary_indices)) > 1.7 * rows.row_count
    counters = scipy.sparse.csr_array((rows.values, rows.valued_indices, rows.valued_offsets))
    assert np.corrcoef(counters[:, :13].toarray().T).min() > 0.2
    assert count_partition_features(settings, 5) == settings.feature_count


def test_rows_depend_on_the_seed_but_not_on_the_batch_size(monkeypatch):
    expected = generate_partition(SETTINGS, 2)
    monkeypatch.setattr(generator, "BATCH_ROW_COUNT", 37)
    assert_rows_equal(generate_partition(SETTINGS, 2), expected)
    other = generate_partition(msgspec.structs.replace(SETTINGS, seed=1), 2)
    assert list_entries(other)[0] != list_entries(expected)[0]


def test_later_partitions_add_features():
    feature_count = summarize_rows(generate_partition(SETTINGS, 5)).feature_count
    assert SETTINGS.feature_count < feature_count <= count_partition_features(SETTINGS, 5)


def test_counter_column_and_regression_labels():
    settings = GeneratorSettings(5000, 40, 1, has_counter_column=True, is_regression=True)
    rows = generate_partition(settings, 0)
    assert 900 < rows.values[rows.valued_indices == 1].max() <= 1000
    assert rows.labels.mean() == pytest.approx(1, abs=0.1)
    assert rows.labels.std() == pytest.approx(np.hypot(1, settings.signal), abs=0.1)


@pytest.mark.parametrize("index_base", [0, 1])
@pytest.mark.parametrize("file_format", ["npz", "libsvm", "parquet"])
def test_every_format_stores_the_same_rows(tmp_path, monkeypatch, file_format, index_base):
    monkeypatch.setattr(generator, "BATCH_ROW_COUNT", 100)
    options = [f"--format={file_format}", f"--index-base={index_base}", "--only=0,2-3"]
    assert main(["generate", str(tmp_path), *ARGUMENTS, *options]) == 0
    for path, index in zip(sorted(tmp_path.iterdir()), (0, 2, 3), strict=True):
        expected = generate_partition(SETTINGS, index)
        assert_rows_equal(read_file(path, thread_count=2, index_base=index_base), expected)
        assert describe_source(path, ReadOptions()).row_count == expected.row_count
        declared_count = describe_source(path, ReadOptions(index_base=index_base)).feature_count
        assert declared_count == (0 if file_format == "libsvm" else 500)


def test_other_libraries_read_generated_files(tmp_path):
    for file_format in ("npz", "libsvm"):
        main(["generate", str(tmp_path), *ARGUMENTS, "--regression", f"--format={file_format}"])
    expected = generate_partition(msgspec.structs.replace(SETTINGS, is_regression=True), 1)
    matrix, labels = load_svmlight_file(tmp_path / "part-00001.libsvm")
    assert_rows_equal(create_rows(matrix, labels), expected)
    matrix = scipy.sparse.load_npz(tmp_path / "part-00001.npz")
    assert_rows_equal(create_rows(matrix, labels), expected)


def test_memory_does_not_grow_with_the_partition(tmp_path):
    def measure_peak(row_count):
        batches = generator.generate_batches(GeneratorSettings(row_count, 1000, 1), 0)
        tracemalloc.start()
        try:
            write_partition(tmp_path / "part.npz", batches, "npz", 1000)
            batches = read_rows(tmp_path / "part.npz", ReadOptions())
            assert sum(rows.row_count for rows in batches) == row_count
            return tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()

    measure_peak(10)  # Loads the kernels.
    assert measure_peak(300_000) < 1.5 * measure_peak(60_000)


def test_generate_refuses_invalid_settings(tmp_path, capsys):
    assert main(["generate", str(tmp_path / "output"), "--features=3"]) == 2
    assert "feature_count=3" in capsys.readouterr().err
    assert not (tmp_path / "output").exists()
