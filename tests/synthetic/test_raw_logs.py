import itertools

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from dualgap.cli.main import main
from dualgap.synthetic import log_schema, raw_logs
from dualgap.synthetic.raw_logs import LogSettings, count_file_rows, generate_log_tables

SETTINGS = LogSettings(400_000, files_per_hour=1)
ARGUMENTS = ["--schema=logs", "--rows=6000", "--hours=3", "--files-per-hour=4"]


def generate_hours(settings, hours):
    return pa.concat_tables(
        table for hour in hours for table in generate_log_tables(settings, hour, 0)
    )


def count_distinct(table, *names):
    return table.group_by(list(names)).aggregate([]).num_rows


def read_files(directory):
    return {str(path.relative_to(directory)): path.read_bytes() for path in directory.glob("*/*")}


@pytest.fixture(scope="module")
def window():
    return generate_hours(SETTINGS, range(SETTINGS.hour_count))


def test_traffic_and_labels(window):
    assert window.num_rows == SETTINGS.row_count
    times = window["event_time"].cast(pa.int64()).to_numpy()
    assert np.all(np.diff(times) >= 0)
    hourly_counts = np.bincount((times - times[0]) // 3_600_000)
    assert hourly_counts.tolist() == [count_file_rows(SETTINGS, hour, 0) for hour in range(168)]
    assert hourly_counts.max() / hourly_counts.min() == pytest.approx(10, rel=0.01)
    for hour in range(168, 173):
        assert count_file_rows(SETTINGS, hour, 0) == pytest.approx(hourly_counts.max(), abs=1)
    clicks, conversions = window["click"].to_numpy(), window["conversion"].to_numpy()
    assert clicks.mean() == pytest.approx(0.03, abs=0.002)
    assert np.all(conversions <= clicks)
    assert conversions.sum() / clicks.sum() == pytest.approx(0.1, abs=0.03)
    assert count_distinct(window, "market") == 12


def test_hierarchies_are_exactly_collinear(window):
    for hierarchy in log_schema.HIERARCHIES:
        names = [column.name for column in hierarchy.columns]
        names += [hierarchy.source] if hierarchy.source else []
        for parent, child in itertools.pairwise(names):
            assert count_distinct(window, parent, child) == count_distinct(window, child)
            assert count_distinct(window, parent) < count_distinct(window, child)


def test_traffic_is_zipf_and_ids_expire():
    settings = LogSettings(20_000_000, files_per_hour=1)
    first, second, later = (generate_hours(settings, [hour]) for hour in (0, 1, 336))
    counts = np.sort(pc.value_counts(first["query"]).field("counts"))[::-1]
    assert np.log10(counts[19] / counts[199]) == pytest.approx(1, abs=0.15)
    first, second, later = (table["creative_id"] for table in (first, second, later))
    assert pc.mean(pc.is_in(second, first)).as_py() > 0.8
    assert pc.mean(pc.is_in(later, first)).as_py() < 0.2


@pytest.mark.parametrize("drift", [0, 0.3])
def test_effects_drift(drift):
    settings = LogSettings(10**6, drift=drift)
    first, later = (raw_logs.Sample(settings, hour, 0, np.arange(2000)) for hour in (0, 168))
    later.ids = first.ids
    effects = [sample.sum_effects("click", slice(None)) for sample in (first, later)]
    assert (np.corrcoef(effects)[0, 1] < 0.9) == (drift > 0)


def test_long_tail_of_five_million_rows():
    settings, sampling = LogSettings(5_000_000, files_per_hour=1), 16
    kept_ids = []
    for hour in range(settings.hour_count):
        sample = raw_logs.Sample(settings, hour, 0, np.arange(count_file_rows(settings, hour, 0)))
        kept_ids += [ids[ids % sampling == 0] for ids in sample.ids.values()]
    counts = np.unique(np.concatenate(kept_ids), return_counts=True)[1]
    assert 4.4e6 <= len(counts) * sampling <= 4.8e6
    assert np.mean(counts == 1) == pytest.approx(0.5, abs=0.03)  # It grows to 0.57 in 6e7 rows.


def test_list_columns():
    table = generate_hours(LogSettings(5_000_000, 168, 1, has_list_columns=True), [0])
    assert pc.min_max(pc.list_value_length(table["viewed_products"])).as_py() == {
        "min": 0,
        "max": 260,
    }
    assert table["keywords"].type == pa.list_(pa.string())


def test_files_depend_only_on_their_position(tmp_path, monkeypatch):
    def generate_files(name, *options):
        assert main(["generate", str(tmp_path / name), *ARGUMENTS, *options]) == 0
        return read_files(tmp_path / name)

    monkeypatch.setattr(raw_logs, "ROW_GROUP_ROW_COUNT", 100)
    expected = generate_files("all", "--only=0-4", "--threads=1")
    assert len(set(expected.values())) == 20
    for shard in range(3):
        files = generate_files("shards", f"--shard={shard}/3", "--threads=8")
        assert len(files) == 4 * (shard + 1)
    assert generate_files("shards", "--only=3-4") == expected
    assert not set(generate_files("other", "--seed=1").values()) & set(expected.values())


def test_row_groups_bound_memory_and_do_not_change_rows(monkeypatch):
    expected = generate_hours(SETTINGS, [0])
    monkeypatch.setattr(raw_logs, "ROW_GROUP_ROW_COUNT", 1000)
    assert generate_hours(SETTINGS, [0]).equals(expected)
    assert next(generate_log_tables(LogSettings(10**13), 0, 0)).num_rows == 1000


def test_tsv_has_the_cells_of_parquet(tmp_path):
    for file_format in ("parquet", "tsv"):
        assert main(["generate", str(tmp_path), *ARGUMENTS, f"--format={file_format}"]) == 0
    expected = pq.read_table(tmp_path / "hour-00002/part-00003.parquet")
    options = pyarrow.csv.ParseOptions(delimiter="\t")
    table = pyarrow.csv.read_csv(tmp_path / "hour-00002/part-00003.tsv", parse_options=options)
    assert table.cast(expected.schema).equals(expected)


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [
        ("--schema=logs --features=100", "has no --features"),
        ("--schema=logs --format=npz", "has no --format npz"),
        ("--schema=logs --format=tsv --list-columns", "needs --format parquet"),
        ("--schema=logs --rows=100", "row_count=100"),
        ("--hours=3", "has no --hours"),
    ],
)
def test_inapplicable_options_are_refused(tmp_path, capsys, options, expected_message):
    assert main(["generate", str(tmp_path / "output"), *options.split()]) == 2
    assert expected_message in capsys.readouterr().err
    assert not (tmp_path / "output").exists()
