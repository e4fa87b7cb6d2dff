"""With --feature-columns, logs may gain and lose columns, and a dataset may gain features."""

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from dualgap import ReadOptions, create_job_options, predict_files, predict_row, predict_table
from dualgap.client.datasets import partition_repair
from dualgap.errors import ConflictError, InvalidInputError

# Nearly every index has a weight, so a key that one path adds by mistake changes its predictions.
FIRST = ReadOptions(feature_columns=("user", "price"), feature_count=256)
WITH_COLUMN = ReadOptions(feature_columns=("user", "price", "city"))
WITH_CROSS = ReadOptions(crosses=[("city", "user")])
EXTENSIONS = pytest.mark.parametrize("extended", [WITH_COLUMN, WITH_CROSS], ids=["column", "cross"])


def create_hour(seed, row_count=600):
    generator = np.random.default_rng(seed)
    users, cities = generator.integers(0, 2000, row_count), generator.integers(0, 8, row_count)
    return pa.table(
        {
            "label": (generator.random(row_count) < (1 + cities) / 10).astype(int),
            "user": [f"u{user}" for user in users],
            "price": generator.random(row_count),
            "city": [f"c{city}" for city in cities],
            "trace": [f"t{seed}-{index}" for index in range(row_count)],
        }
    )


@pytest.fixture(params=[".csv", ".parquet"])
def write_table(request, tmp_path):
    def write_table(name, table):
        path = tmp_path / f"{name}{request.param}"
        (pq.write_table if request.param == ".parquet" else pyarrow.csv.write_csv)(table, path)
        return path

    return write_table


def count_rows(result):
    return [partition.summary.row_count for partition in result.partitions]


def score_everywhere(client, name, path, table):
    """Return the predictions of the model called name, after comparing all kinds of scoring."""
    model = client.download_model(name)
    expected = np.concatenate(list(predict_files(path, model)))
    assert predict_table(table, model) == pytest.approx(expected)
    assert [predict_row(row, model) for row in table.to_pylist()] == pytest.approx(expected)
    return expected


def compute_log_loss(table, predictions):
    return -np.log(np.where(table["label"].to_numpy(), predictions, 1 - predictions)).mean()


@pytest.mark.parametrize("on_workers", [False, True])
def test_other_columns_are_ignored_and_absent_ones_are_reported(
    shared_client, shared_import_directory, unique_name, write_table, caplog, on_workers
):
    def import_table(name, table, options):
        path = write_table(name, table)
        if on_workers:
            path = path.rename(shared_import_directory / f"{unique_name}-{path.name}").name
        return shared_client.import_files(unique_name, path, options, on_workers=on_workers)

    assert not import_table("0", create_hour(0), FIRST).absent_columns
    changed = create_hour(1).drop_columns("price").append_column("new", [np.arange(600) / 7])
    with pytest.raises(ConflictError, match=r"\['price'\].*\['new'\].*--ignore-columns"):
        import_table("1", changed, ReadOptions())
    result = import_table("1", changed, ReadOptions(ignore_columns="new"))
    assert result.absent_columns == {"price": 1}
    assert "column=price" in caplog.text
    assert [part.summary.nonzero_count for part in result.partitions][1] == 600
    narrower = ReadOptions(feature_columns="user")
    assert not import_table("2", create_hour(2).drop_columns("price"), narrower).absent_columns
    hashing = shared_client.get_dataset(unique_name).specification.hashing
    assert (hashing.numeric_columns, hashing.categorical_columns) == (("price",), ("user",))


def test_renamed_column_is_refused_until_its_new_name_is_listed(
    shared_client, unique_name, write_table
):
    def import_hour(seed, names, options=None):
        path = write_table(f"{seed}", create_hour(seed).rename_columns(names))
        return shared_client.import_files(unique_name, path, options or ReadOptions())

    import_hour(0, {}, FIRST)
    import_hour(1, {"trace": "request"})
    with pytest.raises(ConflictError, match=r"\['user'\].*\['user_id'\].*--feature-columns"):
        import_hour(2, {"user": "user_id"})
    result = import_hour(2, {"user": "user_id"}, ReadOptions(feature_columns=("user_id", "price")))
    assert result.added[0].summary.nonzero_count > 1150
    for seed, names in (3, {}), (4, {"trace": "span"}):
        assert import_hour(seed, {"user": "user_id"} | names).added
    assert import_hour(5, {}).added


def test_new_column_of_all_markets_is_no_renaming(shared_client, unique_name, write_table):
    def import_markets(hour, names):
        tables = create_hour(2 * hour).drop_columns("price"), create_hour(2 * hour + 1)
        paths = [write_table(f"{hour}-{i}", x.rename_columns(names)) for i, x in enumerate(tables)]
        return shared_client.import_files(unique_name, paths, ReadOptions() if hour else FIRST)

    import_markets(0, {})
    assert len(import_markets(1, {"trace": "request"}).added) == 2


def test_column_may_vanish_beside_known_ones(shared_client, unique_name, write_table):
    shared_client.import_files(unique_name, write_table("0", create_hour(0)), FIRST)
    path = write_table("1", create_hour(1).drop_columns("price"))
    assert shared_client.import_files(unique_name, path).absent_columns == {"price": 1}


@EXTENSIONS
def test_added_feature_needs_no_backfill_and_no_cold_start(
    shared_client, unique_name, write_table, extended
):
    client, name, holdout = shared_client, unique_name, create_hour(9)
    paths = [write_table(f"{hour}", create_hour(hour)) for hour in range(3)]
    holdout_path = write_table("holdout", holdout)
    first = client.import_files(name, paths[:2], FIRST)
    client.train_model(name, name, l2="1/n")
    before = score_everywhere(client, name, holdout_path, holdout)
    assert np.concatenate(
        list(predict_files(holdout_path, client.download_model(name), extended))
    ) == pytest.approx(before)

    result = client.import_files(name, paths, extended)
    assert result.skipped == first.partitions and count_rows(result) == [600] * 3
    version = client.train_model(name, name, l2="1/n", warm_start=True)
    assert client.get_job(version.job).job.warm_start_version
    assert client.audit_version(name).is_match
    after = score_everywhere(client, name, holdout_path, holdout)
    narrow = holdout.drop_columns("city")
    without_city = score_everywhere(client, name, narrow_path := write_table("n", narrow), narrow)
    assert abs(after - without_city).mean() > 0.01

    specification = client.get_dataset(name).specification
    for index, (path, expected) in enumerate([(holdout_path, after), (narrow_path, without_city)]):
        options = ReadOptions(dataset_specification=specification)
        client.import_files(f"{name}-{index}", path, options)
        metrics = client.evaluate_version(name, f"{name}-{index}")
        assert metrics["log_loss"] == pytest.approx(compute_log_loss(holdout, expected))


@EXTENSIONS
def test_files_are_compared_under_the_columns_of_the_stored_partition(
    shared_client, unique_name, write_table, extended
):
    def import_table(name, table, **rules):
        return shared_client.import_files(unique_name, write_table(name, table), extended, **rules)

    hours = [create_hour(seed, 900) for seed in range(4)]
    paths = [write_table(f"{index}", hour[:600]) for index, hour in enumerate(hours[:3])]
    shared_client.import_files(unique_name, paths, FIRST)
    assert count_rows(import_table("0", hours[0])) == [900, 600, 600]
    assert not import_table("renamed", hours[1][:600].drop_columns("trace")).added
    assert not import_table("shorter", hours[1][:400]).added
    assert count_rows(import_table("renamed-and-grown", hours[1][:700])) == [900, 700, 600]
    with pytest.raises(ConflictError, match="shares a run of rows"):
        import_table("compacted", pa.concat_tables([hours[3], hours[2][100:]]))
    assert count_rows(import_table("3", hours[3])) == [900, 700, 600, 900]
    result = import_table("2", hours[2][:600].drop_columns("trace"), overwrite=True)
    assert count_rows(result) == [900, 700, 600, 900] and len(result.deleted) == 1


def test_each_addition_keeps_the_columns_of_its_partitions(shared_client, unique_name, write_table):
    hours = [create_hour(seed, 900) for seed in range(3)]
    for index, options in enumerate(
        [ReadOptions(ignore_columns=("city", "trace")), WITH_COLUMN, WITH_CROSS]
    ):
        shared_client.import_files(
            unique_name, write_table(f"{index}", hours[index][:600]), options
        )
    grown = [write_table(f"grown-{index}", hour) for index, hour in enumerate(hours)]
    assert count_rows(shared_client.import_files(unique_name, grown)) == [900] * 3
    shared_client.import_files(unique_name, grown)
    assert not shared_client.get_dataset(unique_name).earlier_specifications


def test_lost_partition_is_restored_with_its_own_columns(
    shared_client, unique_name, write_table, monkeypatch
):
    async def report_all_as_damaged(blobs, partitions, needs_confirmation):
        return [(part, None) for part in partitions]

    path = write_table("0", create_hour(0))
    (stored,) = shared_client.import_files(unique_name, path, FIRST).partitions
    monkeypatch.setattr(partition_repair, "find_damaged_partitions", report_all_as_damaged)
    (restored,) = shared_client.import_files(unique_name, path, WITH_COLUMN).restored
    assert restored.row_identity == stored.row_identity


@pytest.mark.parametrize("row_count", [600, 900], ids=["equal", "grown"])
@pytest.mark.parametrize("is_extended", [False, True])
def test_job_refuses_a_file_beside_partitions_with_other_columns(
    shared_client, unique_name, write_table, row_count, is_extended
):
    client, name, hour = shared_client, unique_name, create_hour(0, 900)
    client.import_files(name, write_table("0", hour[:600]), FIRST)
    if is_extended:
        client.import_files(name, write_table("1", create_hour(1)), WITH_COLUMN)
    path, options = write_table("copy", hour[:row_count]), create_job_options(name, name, l2=0.1)
    with pytest.raises(InvalidInputError, match=r"differ in city.*into one dataset"):
        client.submit_job(options, path, ReadOptions() if is_extended else WITH_COLUMN)
    client.import_files(name, path, WITH_COLUMN)
    client.train_model(name, name, l2=0.1)
    assert client.download_model(name).metadata.row_count == row_count + 600 * is_extended


@EXTENSIONS
def test_datasets_with_other_columns_are_combined_once_their_overlap_is_accepted(
    shared_client, unique_name, write_table, extended
):
    client, names = shared_client, [f"{unique_name}-narrow", f"{unique_name}-wide"]
    client.import_files(names[0], write_table("0", create_hour(0)), FIRST)
    client.import_files(names[1], write_table("1", create_hour(1)), FIRST)
    client.import_files(names[1], write_table("2", create_hour(2)), extended)
    with pytest.raises(InvalidInputError, match=f"`dualgap dataset accept-overlap {names[0]}`"):
        client.train_model(unique_name, names[::-1], l2=0.1)
    client.accept_overlap(names[0])
    client.train_model(unique_name, names, l2=0.1)
    assert client.download_model(unique_name).metadata.row_count == 1800


@pytest.mark.parametrize(
    ("options", "columns", "message"),
    [
        (ReadOptions(feature_columns="user"), None, "omit the stored feature columns 'price'"),
        (ReadOptions(ignore_columns="price"), None, "omit the stored feature columns 'price'"),
        (ReadOptions(categorical_columns="city"), None, "not in --feature-columns: 'city'"),
        (ReadOptions(feature_columns="user-city"), ["label", "user"], "no column 'user-city'"),
        (ReadOptions(), ["label", "trace"], "not in the file"),
        (ReadOptions(), ["user", "price"], "label"),
    ],
)
def test_contradictions_are_refused(
    shared_client, unique_name, write_table, options, columns, message
):
    shared_client.import_files(unique_name, write_table("0", create_hour(0)), FIRST)
    path = write_table("1", create_hour(1).select(columns or range(5)))
    with pytest.raises(InvalidInputError, match=message):
        shared_client.import_files(unique_name, path, options)


def test_stored_rows_are_not_scored_with_a_column_that_the_model_lacks(
    shared_client, unique_name, write_table
):
    client, name, holdout = shared_client, unique_name, create_hour(1)
    training = create_hour(0).set_column(3, "city", pa.nulls(600))
    options = ReadOptions(ignore_columns="trace", feature_count=256)
    client.import_files(name, write_table("training", training), options)
    client.train_model(name, name, l2="1/n")
    expected = score_everywhere(client, name, path := write_table("holdout", holdout), holdout)
    client.import_files(f"{name}-all", path, options)
    with pytest.raises(ConflictError, match=r"features of city.*--feature-columns"):
        client.evaluate_version(name, f"{name}-all")
    client.import_files(f"{name}-known", path, FIRST)
    metrics = client.evaluate_version(name, f"{name}-known")
    assert metrics["log_loss"] == pytest.approx(compute_log_loss(holdout, expected))


@EXTENSIONS
@pytest.mark.parametrize("absent_columns", [[], ["city"]], ids=["present", "absent"])
def test_feature_that_a_holdout_was_imported_without_is_missing_and_reported(
    shared_client, unique_name, write_table, extended, absent_columns
):
    client, name, holdout_name = shared_client, unique_name, f"{unique_name}-holdout"
    client.import_files(name, write_table("0", create_hour(0)), FIRST)
    client.import_files(name, write_table("1", create_hour(1)), extended)
    client.train_model(name, name, l2="1/n")
    holdout = create_hour(9).drop_columns(absent_columns)
    expected = score_everywhere(client, name, path := write_table("holdout", holdout), holdout)
    narrow = holdout.select(["label", "user", "price"])
    narrow_loss = compute_log_loss(narrow, predict_table(narrow, client.download_model(name)))
    for options in FIRST, extended:
        client.import_files(holdout_name, path, options)
        metrics = client.evaluate_version(name, holdout_name)
        assert metrics["absent_features"] == ["city,user" if extended.crosses else "city"]
        assert metrics["log_loss"] == pytest.approx(narrow_loss)
    client.train_model(f"{name}-best", name, l2=["1/n", "3/n"], validation_dataset=holdout_name)
    client.delete_dataset(holdout_name)
    columns = extended.feature_columns or FIRST.feature_columns
    options = ReadOptions(feature_columns=columns, crosses=extended.crosses, feature_count=256)
    client.import_files(holdout_name, path, options)
    metrics = client.evaluate_version(name, holdout_name)
    assert metrics["log_loss"] == pytest.approx(compute_log_loss(holdout, expected))
    assert "absent_features" not in metrics


@EXTENSIONS
def test_holdout_that_is_the_first_to_have_a_feature_is_imported_without_it(
    shared_client, unique_name, write_table, extended
):
    client, name, holdout = shared_client, unique_name, create_hour(1)
    first = ReadOptions(feature_columns=("user", "price"))
    client.import_files(name, write_table("0", create_hour(0)), first)
    client.import_files(f"{name}-holdout", write_table("earlier", create_hour(2)), first)
    client.import_files(f"{name}-holdout", write_table("1", holdout), extended, replace=True)
    with pytest.raises(ConflictError, match=r"features of city.*had no values in training"):
        client.train_model(name, name, l2=["1/n", "9/n"], validation_dataset=f"{name}-holdout")
    client.import_files(f"{name}-new", write_table("1", holdout), first)
    version = client.train_model(name, name, l2=["1/n", "9/n"], validation_dataset=f"{name}-new")
    loss = min(item.holdout_loss for item in client.get_job(version.job).job.candidates)
    predictions = predict_table(holdout, client.download_model(name))
    assert loss == pytest.approx(compute_log_loss(holdout, predictions))


@pytest.mark.parametrize("feature_columns", [(), ("user", "device")])
def test_struct_of_the_null_type_gains_its_fields(
    shared_client, unique_name, tmp_path, feature_columns
):
    def write_hour(seed, has_devices):
        table = create_hour(seed).select(["label", "user"])
        devices = [{"os": f"o{index % 3}", "size": index / 8} for index in range(600)]
        table = table.append_column("device", pa.array(devices) if has_devices else pa.nulls(600))
        pq.write_table(table, path := tmp_path / f"{seed}.parquet")
        return path, table

    client, name, options = shared_client, unique_name, ReadOptions(feature_columns=feature_columns)
    hours = [write_hour(seed, seed == 1) for seed in range(3)]
    for path, _ in hours:
        client.import_files(name, path, options)
        client.train_model(name, name, l2="1/n", warm_start=path != hours[0][0])
        for hour in hours:
            score_everywhere(client, name, *hour)
    client.import_files(f"{name}-null", hours[0][0], options)
    assert client.evaluate_version(name, f"{name}-null")["row_count"] == 600
    client.import_files(f"{name}-at-once", [path for path, _ in hours], options)
    for dataset in name, f"{name}-at-once":
        hashing = client.get_dataset(dataset).specification.hashing
        assert hashing.numeric_columns == ("device.size",)
        assert hashing.categorical_columns == ("device.os", "user")


def test_workers_compare_a_file_after_a_directory_has_become_a_feature(
    shared_client, shared_import_directory, unique_name
):
    """A used Hive directory is part of a file's content digest, so every file appears to be new."""

    def import_hours(row_counts, options, replace=False):
        for hour, row_count in enumerate(row_counts):
            directory = shared_import_directory / unique_name / f"hour={hour}"
            directory.mkdir(parents=True, exist_ok=True)
            pq.write_table(create_hour(hour, 900)[:row_count], directory / "part.parquet")
        return shared_client.import_files(
            unique_name, unique_name, options, on_workers=True, replace=replace
        )

    first = import_hours([600, 600], FIRST)
    extended = ReadOptions(feature_columns=("user", "price", "hour"))
    for _ in range(2):
        result = import_hours([600, 900, 600], extended)
        assert count_rows(result) == [600, 900, 600]
        assert result.partitions[0].identity == first.partitions[0].identity
    assert not result.added
    result = import_hours([600, 900, 600], extended, replace=True)
    assert count_rows(result) == [600, 900, 600] and result.added == result.partitions[:1]


@EXTENSIONS
@pytest.mark.parametrize("rule", ["overwrite", "replace"])
def test_replacement_leaves_the_requested_columns_once(
    shared_client, unique_name, write_table, extended, rule
):
    """The files are unchanged, have gained the column, and lack it. A plain import precedes."""
    hours = [create_hour(seed) for seed in range(3)]
    tables = hours[0], *(hour.drop_columns("city") for hour in hours[1:])
    paths = [write_table(f"{index}", table) for index, table in enumerate(tables)]
    shared_client.import_files(unique_name, paths, ReadOptions(feature_columns=("user", "price")))
    write_table("1", hours[1])
    assert not shared_client.import_files(unique_name, paths, extended).added
    result = shared_client.import_files(unique_name, paths, **{rule: True})
    assert [part.summary.nonzero_count for part in result.partitions][:2] == [1800, 1800]
    assert [part.name for part in result.partitions] == list(map(str, paths))
    assert not shared_client.import_files(unique_name, paths, **{rule: True}).added
    assert not shared_client.get_dataset(unique_name).earlier_specifications


def test_replacement_with_a_copy_and_an_added_column_equals_a_fresh_import(
    shared_client, unique_name, write_table
):
    """The third file differs from the first and the last only in the added column."""
    first, second = create_hour(0), create_hour(1)
    tables = first, second, first.set_column(3, "city", second["city"]), first
    paths = [write_table(f"{index}", table) for index, table in enumerate(tables)]
    shared_client.import_files(unique_name, paths, FIRST)
    options = ReadOptions(feature_columns=WITH_COLUMN.feature_columns, feature_count=256)
    actual, expected = (
        shared_client.import_files(name, paths[1:3], options, replace=True, overwrite=True)
        for name in (unique_name, f"{unique_name}-fresh")
    )
    assert [part.row_identity for part in actual.partitions] == [
        part.row_identity for part in expected.partitions
    ]


@pytest.mark.parametrize("name", ["user-city", "1-3"])
@pytest.mark.parametrize("repeats_options", [False, True])
def test_absent_feature_whose_name_resembles_a_range_selects_no_column(
    shared_client, unique_name, write_table, name, repeats_options
):
    options = ReadOptions(feature_columns=("user", name))
    first = create_hour(0).append_column(name, create_hour(0)["city"])
    shared_client.import_files(unique_name, write_table("first", first), options)
    expected = shared_client.get_dataset(unique_name).specification.hashing
    options = options if repeats_options else ReadOptions()
    result = shared_client.import_files(unique_name, write_table("second", create_hour(1)), options)
    assert result.absent_columns == {name: 1}
    assert shared_client.get_dataset(unique_name).specification.hashing == expected
