"""Decay and expiry follow the rows' times. scikit-learn with explicit weights is the reference."""

import os

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pytest
from sklearn.linear_model import LogisticRegression, Ridge
from sklearn.metrics import log_loss

from dualgap import Client, LocalCluster, ReadOptions, predict_table
from dualgap.checkpoints.committed_state import read_manifest
from dualgap.cli.dataset import describe_dataset
from dualgap.errors import ConflictError, InvalidInputError
from tests.client.datasets.hourly_tables import (
    OPTIONS,
    SITE_COUNT,
    START,
    create_hour,
    create_hours,
    write_table,
)

GAP = 1e-7


def get_hours(table):
    return (table["ts"].to_numpy() - START) // 3600


def compute_optimum(table, newest, half_life, window, loss="logistic"):
    """Return the smallest objective with l2 = 3/n, and the rows' weights."""
    ages = np.maximum(0, newest - get_hours(table))
    weights, labels = 2 ** (-ages / half_life) * (ages < window), table["label"].to_numpy()
    sites = [int(site[1:]) for site in table["site"].to_pylist()]
    matrix = np.c_[np.eye(SITE_COUNT)[sites], table["price"].to_numpy()]
    if loss == "logistic":
        model = LogisticRegression(C=1 / 3, tol=1e-10, max_iter=1000).fit(matrix, labels, weights)
        losses = np.logaddexp(0, (1 - 2 * labels) * model.decision_function(matrix))
    else:
        model = Ridge(alpha=3).fit(matrix, labels, weights)
        losses = (model.predict(matrix) - labels) ** 2 / 2
    return (weights @ losses + 1.5 * (model.coef_**2).sum()) / weights.sum(), weights


def read_plan(client, version):
    async def read_records():
        await client._connection.get_status()
        return await read_manifest(client._connection.blobs, version.manifest)

    return client._run_coroutine(read_records())[1]


@pytest.fixture
def train_model(shared_client, unique_name):
    """Check a job against the reference on table, and return its plan."""

    def train_model(table, newest, half_life=2, window=np.inf, datasets=unique_name, **options):
        options |= {"half_life": f"{half_life}h"} if half_life < np.inf else {}
        options = {"l2": "3/n", "gap": GAP, "warm_start": True} | options
        version = shared_client.train_model(unique_name, datasets, **options)
        loss = options.get("loss", "logistic")
        optimum, weights = compute_optimum(table, newest, half_life, window, loss)
        assert version.dual - 1e-9 <= optimum <= version.primal + 1e-9
        assert shared_client.audit_version(unique_name).is_match
        metadata = shared_client.download_model(unique_name).metadata
        assert metadata.row_count == np.count_nonzero(weights)
        assert metadata.weight_sum == pytest.approx(weights.sum())
        return read_plan(shared_client, version)

    return train_model


def split_rows(table, layout):
    hours, indices = get_hours(table), np.arange(len(table))
    generator = np.random.default_rng(0)
    if layout == "shuffled":
        return [table.take(part) for part in np.array_split(generator.permutation(indices), 3)]
    keys = {
        "one file": 0 * hours,
        "hours": hours,
        "uneven": hours * 10 + indices % (1 + hours % 4),
        "across hours": indices // 700,
    }[layout]
    return [table.filter(keys == key) for key in generator.permutation(np.unique(keys))]


@pytest.mark.parametrize("layout", ["one file", "hours", "uneven", "across hours", "shuffled"])
@pytest.mark.parametrize("suffix", ["parquet", "csv"])
def test_result_does_not_depend_on_files_or_their_order(
    shared_client, unique_name, tmp_path, train_model, layout, suffix
):
    table = create_hours(range(8))
    for index, part in enumerate(split_rows(table, layout)):
        path = write_table(tmp_path / f"{index}.{suffix}", part)
        shared_client.import_files(unique_name, path, OPTIONS, window="6h")
    train_model(table, newest=7, window=6)
    train_model(table, newest=7, half_life=np.inf, window=6)

    live = table.filter(get_hours(table) >= 2)
    predictions = predict_table(live.drop_columns("ts"), shared_client.download_model(unique_name))
    metrics = shared_client.evaluate_version(unique_name, unique_name)
    assert metrics["row_count"] == len(live)
    assert metrics["log_loss"] == pytest.approx(log_loss(live["label"], predictions))


@pytest.mark.parametrize("loss", ["logistic", "squared"])
def test_window_slides_incrementally_over_files_with_late_and_early_rows(
    shared_client, unique_name, tmp_path, train_model, loss
):
    tables = []
    for hour in range(1, 19):
        strays = create_hour(hour - 1, 20, seed=1), create_hour(hour + 1, 2, seed=2)
        tables.append(pa.concat_tables([create_hour(hour), *strays]))
        write_table(tmp_path / f"{hour}.parquet", tables[-1])
        if hour >= 12:
            result = shared_client.import_files(unique_name, tmp_path, OPTIONS, window="12h")
            plan = train_model(pa.concat_tables(tables), hour, 4, window=12, loss=loss)
            assert plan.problem.keeps_sums == (hour > 12)
            assert len(result.partitions) == min(hour, 13)


@pytest.mark.parametrize("loss", ["logistic", "hinge"])
def test_new_workers_reweight_sampled_rows_from_their_stored_duals(tmp_path, loss):
    """The reference has a file for each hour, and so no factors for intervals."""

    def import_tables(name, tables, **rules):
        paths = [write_table(tmp_path / name / f"{key}.parquet", tables[key]) for key in tables]
        client.import_files(name, paths, options, negative_sampling_rate=0.5, **rules)

    def train_model(name):
        return client.train_model(name, name, loss=loss, l2="9/n", half_life="3h", warm_start=True)

    table, generator = create_hours(range(13)), np.random.default_rng(0)
    table = table.append_column("w", [generator.integers(0, 3, len(table))])
    table = table.append_column("offset", [generator.normal(size=len(table))])
    hours = get_hours(table)
    options = ReadOptions(time_column="ts", weight_column="w", offset_column="offset")
    with LocalCluster.start(tmp_path / "cluster", 2) as cluster, Client(cluster.urls) as client:
        import_tables("days", {key: table.filter(hours // 3 == key) for key in range(4)})
        train_model("days")
    with LocalCluster.start(tmp_path / "cluster", None) as cluster, Client(cluster.urls) as client:
        import_tables("days", {4: table.filter(hours == 12)}, window="12h")
        import_tables("hours", {hour: table.filter(hours == hour) for hour in range(1, 13)})
        actual, expected = train_model("days"), train_model("hours")
        assert read_plan(client, actual).problem.keeps_sums
        assert max(actual.dual, expected.dual) <= min(actual.primal, expected.primal)
        assert client.audit_version("days").is_match


def test_window_with_one_class_is_refused(shared_client, unique_name, tmp_path):
    table = create_hours(range(2))
    table = table.filter((get_hours(table) == 0) | (table["label"].to_numpy() == 0))
    path = write_table(tmp_path / "a.csv", table)
    shared_client.import_files(unique_name, path, OPTIONS, window="1h")
    with pytest.raises(InvalidInputError, match="only one class"):
        shared_client.train_model(unique_name, unique_name)


def test_rescaled_weights_keep_their_duals(shared_client, unique_name, tmp_path, train_model):
    plans = []
    for hour in range(14):
        path = write_table(tmp_path / f"{hour}.parquet", create_hour(hour))
        shared_client.import_files(unique_name, path, OPTIONS, window="5h")
        if hour >= 4:
            plans.append(train_model(create_hours(range(hour + 1)), hour, 1, window=5))
    assert all(plan.inherits_duals for plan in plans[1:])
    (rescaled,) = (plan for plan in plans[1:] if not plan.problem.keeps_sums)
    assert max(rescaled.weight_scales) == 1 and rescaled.problem.inherited_dual_factor < 1 / 16


def test_late_and_corrected_hours_keep_their_age(shared_client, unique_name, tmp_path, train_model):
    hours = {hour: create_hour(hour) for hour in (0, 1, 2, 4, 5, 6)}
    for hour, table in hours.items():
        write_table(tmp_path / f"{hour}.parquet", table)
    shared_client.import_files(unique_name, tmp_path, OPTIONS)
    train_model(pa.concat_tables(hours.values()), newest=6)
    for hour in 3, 1:
        hours[hour] = create_hour(hour, seed=1)
        path = write_table(tmp_path / f"{hour}.parquet", hours[hour])
        shared_client.import_files(unique_name, path, overwrite=True)
        assert train_model(pa.concat_tables(hours.values()), newest=6).problem.keeps_sums


def test_few_future_rows_have_age_0_and_expire_nothing(
    shared_client, unique_name, tmp_path, train_model
):
    tables = [*map(create_hour, range(3)), create_hour(10**6, 2)]
    tables[1] = pa.concat_tables([tables[1], create_hour(10**5, 2)])
    for index, table in enumerate(tables):
        path = write_table(tmp_path / f"{index}.parquet", table)
        assert not shared_client.import_files(unique_name, path, OPTIONS, window="3h").deleted
    train_model(pa.concat_tables(tables), newest=2, window=3)
    path = write_table(tmp_path / "wrong.parquet", create_hour(10**5, 30, seed=1))
    for replace in False, True:
        with pytest.raises(
            ConflictError, match=r"wrong.parquet: .*2037.*900 of the 900 .*--replace"
        ):
            shared_client.import_files(unique_name, tmp_path, window="3h", replace=replace)
    assert (
        len(shared_client.import_files(unique_name, path, window="3h", replace=True).deleted) == 4
    )


def test_sentinel_of_many_files_does_not_become_the_newest_interval(
    shared_client, unique_name, tmp_path, train_model
):
    tables = [
        pa.concat_tables([create_hour(hour), create_hour(10**5, 1, seed=hour)]) for hour in range(6)
    ]
    for hour, table in enumerate(tables):
        path = write_table(tmp_path / f"{hour}.parquet", table)
        shared_client.import_files(unique_name, path, OPTIONS, window="4h")
    train_model(pa.concat_tables(tables[2:]), newest=5, window=4)


def test_file_with_a_wrong_day_does_not_delete_the_window(shared_client, unique_name, tmp_path):
    def import_hours(*hours):
        path = write_table(tmp_path / f"{hours[0]}.parquet", create_hours(hours))
        return shared_client.import_files(unique_name, path, OPTIONS, window="168h")

    import_hours(0, 1, 2)
    assert not import_hours(240).deleted
    assert not import_hours(72).deleted


def test_file_with_a_wrong_day_does_not_decay_the_other_rows(
    shared_client, unique_name, tmp_path, train_model
):
    tables = [*map(create_hour, range(3)), create_hour(30 * 24, 20)]
    for index, table in enumerate(tables):
        path = write_table(tmp_path / f"{index}.parquet", table)
        shared_client.import_files(unique_name, path, OPTIONS)
    train_model(pa.concat_tables(tables), newest=2)


@pytest.mark.parametrize("on_workers", [False, True])
def test_file_that_has_expired_content_again_replaces_its_partition(
    shared_client, shared_import_directory, unique_name, on_workers
):
    def import_hour(index, hour):
        write_table(directory / f"{index}.csv", create_hour(hour, seed=index))
        rules = {"on_workers": on_workers, "overwrite": True, "window": "2h"}
        return shared_client.import_files(unique_name, directory, OPTIONS, **rules)

    directory = shared_import_directory / unique_name
    for hour in range(3):
        import_hour(hour, hour)
    assert len(import_hour(0, 2).partitions) == 3
    assert len(import_hour(0, 0).partitions) == 2


def test_link_that_leads_on_to_other_times_overwrites_nothing(shared_client, unique_name, tmp_path):
    def import_link(hour, table=None, **rules):
        link.unlink(missing_ok=True)
        link.symlink_to(write_table(tmp_path / f"{hour}.csv", table or create_hour(hour)))
        return shared_client.import_files(unique_name, link, OPTIONS, **rules)

    link = tmp_path / "latest.csv"
    import_link(0)
    with pytest.raises(ConflictError, match="may correct it or have new rows"):
        import_link(1, create_hour(0).set_column(1, "ts", create_hour(1)["ts"]), overwrite=True)
    assert len(import_link(1, overwrite=True).partitions) == 2
    assert len(import_link(2).partitions) == 3


@pytest.mark.parametrize("overwrite", [False, True])
def test_next_hour_under_the_path_of_an_archived_file_is_new(
    shared_client, unique_name, tmp_path, overwrite
):
    for hour in range(3):
        for name in "current.csv", f"archive-{hour}.csv":
            path = write_table(tmp_path / name, create_hour(hour))
            result = shared_client.import_files(unique_name, path, OPTIONS, overwrite=overwrite)
            assert len(result.partitions) == hour + 1


def test_replacement_without_most_late_files_reads_the_expired_ones_again(
    shared_client, unique_name, tmp_path
):
    paths = [
        write_table(tmp_path / f"{hour}.csv", create_hour(hour))
        for hour in (0, 1, 2, 3, 50, 51, 52)
    ]
    for count, expected in (7, 3), (5, 5):
        result = shared_client.import_files(
            unique_name, paths[:count], OPTIONS, window="4h", replace=True
        )
        assert len(result.partitions) == expected


@pytest.mark.parametrize("on_workers", [False, True])
@pytest.mark.parametrize("replace", [False, True])
def test_expired_files_are_not_read_until_the_window_grows(
    shared_client, shared_import_directory, unique_name, train_model, on_workers, replace
):
    directory, paths = shared_import_directory / unique_name, []

    def import_logs(window, path=unique_name, **options):
        path = path if on_workers else shared_import_directory / path
        options |= {"on_workers": on_workers, "replace": replace, "window": window}
        return shared_client.import_files(
            unique_name, path, ReadOptions(time_column="dt"), **options
        )

    for hour in range(6):
        path = directory / "dt=2026-01-01" / f"hour={hour:02}" / "part.csv"
        paths.append(write_table(path, create_hour(hour).drop_columns("ts")))
    with paths[0].open("a") as file:
        file.write("an invalid row\n")
    options = ReadOptions(time_column="dt", max_invalid_rows=1)
    first_path = unique_name if on_workers else directory
    first = shared_client.import_files(
        unique_name, first_path, options, on_workers=on_workers, window="4h"
    )
    assert (len(first.added), first.expired_file_count) == (4, 2)

    # Parsing the first file again would find its invalid row.
    assert len(import_logs("3h", dry_run=True).deleted) == 1
    assert shared_client.get_dataset(unique_name).partitions == first.partitions
    os.utime(paths[0])
    for _ in range(2):
        result = import_logs("3h")
        assert (len(result.partitions), result.added, result.expired_file_count) == (3, (), 3)
    if not replace:
        assert import_logs(None, f"{unique_name}/dt=2026-01-01/hour=01").expired_file_count == 1
    train_model(create_hours(range(6)), newest=5, window=3)
    assert len(import_logs("5h").added) == 2
    train_model(create_hours(range(6)), newest=5, window=5)


def test_larger_window_restores_stored_rows(shared_client, unique_name, tmp_path, train_model):
    table = create_hours(range(6))
    path = write_table(tmp_path / "day.parquet", table)
    for window in 2, 5, 3:
        shared_client.import_files(unique_name, path, OPTIONS, window=f"{window}h")
        train_model(table, newest=5, window=window)
    shared_client.import_files(unique_name, path, replace=True)
    train_model(table, newest=5)


def test_file_that_is_gone_is_missing_only_inside_the_window(
    shared_client, shared_import_directory, unique_name
):
    def import_hour(hour):
        write_table(directory / f"{hour}.parquet", create_hour(hour))
        rules = {"on_workers": True, "replace": True, "window": "2h"}
        return shared_client.import_files(unique_name, unique_name, OPTIONS, **rules)

    directory = shared_import_directory / unique_name
    import_hour(0)
    import_hour(1)
    (directory / "0.parquet").unlink()
    assert len(import_hour(2).deleted) == 1
    (directory / "2.parquet").unlink()
    with pytest.raises(ConflictError, match=r"1 of the partitions.*2\.parquet"):
        import_hour(3)


def test_version_audits_after_its_rows_have_expired(
    shared_client, unique_name, tmp_path, train_model
):
    table = create_hours(range(4))
    shared_client.import_files(unique_name, write_table(tmp_path / "a.csv", table), OPTIONS)
    shared_client.import_files(unique_name, tmp_path, window="3h")
    train_model(table, newest=3, window=3)
    version = shared_client.pin_version(unique_name, "certified").version
    path = write_table(tmp_path / "b.csv", later := create_hours(range(8, 11)))
    assert len(shared_client.import_files(unique_name, path, window="3h").deleted) == 1
    train_model(later, newest=10)
    for on_workers in False, True:
        assert shared_client.audit_version(unique_name, version, on_workers=on_workers).is_match


def test_time_is_part_of_a_rows_identity(shared_client, unique_name, tmp_path):
    def import_table(name, table):
        return shared_client.import_files(unique_name, write_table(tmp_path / name, table), OPTIONS)

    table = create_hours(range(2))
    import_table("a.parquet", table[:450])
    assert not import_table("copy.csv", table[:450]).added
    assert len(import_table("grown.csv", table).deleted) == 1
    with pytest.raises(ConflictError, match="shares a run of rows"):
        import_table("compacted.parquet", create_hours([2, 1]))
    later = table.set_column(1, "ts", pa.array(table["ts"].to_numpy() + 86_400))
    assert len(import_table("later.parquet", later).partitions) == 2


def test_ages_of_several_datasets_count_from_the_newest_of_all(
    shared_client, unique_name, tmp_path, train_model
):
    names, tables = [f"{unique_name}-{index}" for index in range(3)], []
    for name, hours, window in zip(
        names, ([0, 1, 2], [3, 4], [5, 6]), ("2h", None, "1h"), strict=True
    ):
        tables.append(create_hours(hours))
        path = write_table(tmp_path / f"{name}.parquet", tables[-1])
        # Datasets with other columns share no rows if their times differ.
        columns = ("site", "price", *["absent"] * (name == names[1]))
        options = ReadOptions(time_column="ts", feature_columns=columns)
        shared_client.import_files(name, path, options, window=window)
    training = pa.concat_tables(tables[:2])
    train_model(training, 4, window=4, datasets=names[:2], validation_dataset=names[2])
    (candidate,) = shared_client.list_jobs()[-1].candidates
    predictions = predict_table(
        holdout := create_hour(6), shared_client.download_model(unique_name)
    )
    assert candidate.holdout_loss == pytest.approx(log_loss(holdout["label"], predictions))


def test_half_life_without_a_unit_counts_partitions(shared_client, unique_name, tmp_path):
    paths = [write_table(tmp_path / f"{hour}.csv", create_hours([hour, 9])) for hour in (0, 1)]
    shared_client.import_files(unique_name, paths, OPTIONS, append=True, window="9h")
    shared_client.train_model(unique_name, unique_name, half_life=1)
    assert shared_client.download_model(unique_name).metadata.weight_sum == 300 / 2 + 600


def test_options_that_need_the_same_times_are_refused(shared_client, unique_name, tmp_path):
    client, timed, untimed = shared_client, unique_name, f"{unique_name}-untimed"
    first, second = (write_table(tmp_path / f"{hour}.csv", create_hour(hour)) for hour in range(2))
    client.import_files(timed, first, OPTIONS)
    client.import_files(untimed, first, ReadOptions(ignore_columns="ts"))
    for name, options, message in (
        (timed, ReadOptions(time_resolution="1d"), "1h; .* --time-resolution 1d"),
        (timed, ReadOptions(time_column=""), "has no --time-column"),
        (untimed, OPTIONS, "has no --time-column"),
    ):
        with pytest.raises(ConflictError, match=message):
            client.import_files(name, second, options)
    with pytest.raises(InvalidInputError, match="--window needs"):
        client.import_files(untimed, second, window="1h")
    with pytest.raises(InvalidInputError, match="imported without --time-column"):
        client.train_model(unique_name, untimed, half_life="1h")
    client.train_model(unique_name, untimed)
    client.train_model(unique_name, timed, half_life="1h", warm_start=True)


def test_dataset_reports_the_newest_interval_of_its_own_window(
    shared_client, unique_name, tmp_path
):
    write_table(tmp_path / "a.csv", create_hours(range(12)))
    write_table(tmp_path / "b.csv", create_hour(17, 20))
    shared_client.import_files(unique_name, tmp_path, OPTIONS, window="12h")
    fields = describe_dataset(unique_name, shared_client.get_dataset(unique_name))
    assert (fields["newest_interval"], fields["future_row_count"]) == ("2026-01-01T11:00:00Z", 20)
