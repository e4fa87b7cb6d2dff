"""A job on a selection equals one on separately imported files with the selected rows."""

import dataclasses
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import pandas as pd
import pytest
from msgspec.structs import replace

import dualgap
from dualgap.checkpoints.committed_state import read_blocks
from dualgap.errors import ConflictError, InvalidInputError
from dualgap.schema.specification import ReadOptions
from dualgap.scoring.evaluation import evaluate_files
from dualgap.training.block_table import create_block_table
from tests.client.datasets.selections import COMMON, GAP, SHARED, Scenario, create_logs


@pytest.fixture
def scenario(shared_client, tmp_path, unique_name):
    return Scenario(shared_client, tmp_path, unique_name)


SELECTIONS = [
    ("click", {"market": "us"}, "market == 'us'"),
    ("click", {"market": ["se"]}, "market == 'se'"),
    ("click", ["market=de,", "slot=0,2"], "(market == 'de' or market.isna()) and slot != 1"),
    ("view", {}, "slot >= 0"),
    ("view", {"market": "se"}, "market == 'se'"),
    ("conversion", {}, "slot >= 0"),
    ("conversion", {"MARKET": ["us", "de"], "slot": 1}, "market in ('us', 'de') and slot == 1"),
]


@pytest.mark.parametrize(("label", "where", "query"), SELECTIONS)
def test_selection_equals_a_separate_import(scenario, label, where, query):
    tables = [create_logs(0), create_logs(1)]
    scenario.import_tables(tables, replace(SHARED, weight_column="weight"))
    scenario.import_selection(tables, label, query, replace(COMMON, weight_column="weight"))
    version = scenario.require_equal_jobs(label, where)
    client, name = scenario.client, scenario.name
    assert client.audit_version(name, "certified", on_workers=True).is_match

    actual = client.evaluate_version(name, name, where=where, group_by="slot")
    assert actual["objective"] == pytest.approx(version.primal, abs=1e-9)
    paths = scenario.write_files([table.dropna(subset=label) for table in tables], "csv")
    expected = evaluate_files(paths, client.download_model(name), group_column="slot", where=where)
    for group, expected_group in zip(actual.pop("groups"), expected.pop("groups"), strict=True):
        assert group.pop("group") == expected_group.pop("group")
        assert group == pytest.approx(expected_group, rel=1e-3)
    assert actual == pytest.approx(expected | {"version": version.version}, rel=1e-3)


@pytest.mark.parametrize(("label", "where", "query"), SELECTIONS[:2] + SELECTIONS[4:6])
def test_warm_starts_follow_a_window_with_decay(scenario, label, where, query):
    tables = [create_logs(hour, (hour, hour + 1), 1500) for hour in range(8)]
    previous = {}
    for stop in (6, 7, 8):
        added = tables[stop - 1 : stop] if previous else tables[:stop]
        scenario.import_tables(added, window="6h")
        scenario.import_selection(added, label, query, window="6h")
        version = scenario.require_equal_jobs(label, where, half_life="3h", warm_start=True)
        partitions = scenario.client.read_trained_partitions(version)
        current = {partition.name: partition for partition in partitions}
        assert all(previous.get(name, current[name]) == current[name] for name in current)
        previous = current
    metrics = scenario.client.evaluate_version(scenario.name, scenario.name, where=where)
    expected = scenario.client.evaluate_version(scenario.name, f"{scenario.name}-own")
    assert metrics == pytest.approx(expected)


def test_warm_start_may_change_its_conditions(scenario):
    tables = [create_logs(0), create_logs(1)]
    scenario.import_tables(tables)
    scenario.train_model()
    scenario.import_selection(tables, "click", "market == 'us'")
    scenario.require_equal_jobs("click", "market=us", warm_start=True)
    with pytest.raises(ConflictError, match="label_column is 'view', expected 'click'"):
        scenario.train_model(label_column="view", warm_start=True)


def test_inherited_selection_has_the_feature_count_of_the_current_import(scenario):
    logs = create_logs(0, row_count=300)
    table = pd.DataFrame({"label": logs.click, "market": logs.market})
    table["indices"] = [[slot] for slot in logs.slot]
    for feature_count in 20, 50, 10:
        options = ReadOptions(feature_count=feature_count, attribute_columns=("market",))
        scenario.import_tables([table], options)
        scenario.train_model(where="market=us")
        assert len(scenario.client.download_model(scenario.name).weights) == feature_count
        scenario.client.delete_dataset(scenario.name)


def test_partition_without_a_selected_row_adds_no_age(scenario):
    tables = [create_logs(seed, (seed,)) for seed in range(4)]
    tables[1]["market"] = tables[3]["market"] = "us"
    scenario.import_tables(tables)
    scenario.import_selection(tables, "click", "market == 'se'")
    scenario.require_equal_jobs("click", "market=se", half_life=1.0)


def test_partition_without_an_unexpired_selected_row_is_omitted(scenario):
    old, new = create_logs(0, (0, 1)), create_logs(1, (2,))
    old.loc[old.time == old.time.max(), "market"] = "us"
    scenario.import_tables([old, new], window="2h")
    scenario.import_selection([old, new], "click", "market == 'de'", window="2h")
    scenario.require_equal_jobs("click", "market=de", half_life="1h")
    scenario.train_model(where="market=de", expected_partitions=2)


@pytest.mark.parametrize("loss", ["logistic", "hinge"])
def test_conditions_keep_the_sampling_rate(scenario, loss):
    tables = [create_logs(0)]
    scenario.import_tables(tables, negative_sampling_rate=0.25)
    scenario.import_selection(tables, "click", "market == 'de'", negative_sampling_rate=0.25)
    scenario.require_equal_jobs("click", "market=de", loss=loss)


@pytest.mark.parametrize(("label", "where", "query"), SELECTIONS[3:6])
def test_extra_label_weights_rows_by_their_sampling_probability(scenario, label, where, query):
    table = create_logs(0)
    table["weight"] = 1.0
    scenario.import_tables(
        [table], replace(SHARED, weight_column="weight"), negative_sampling_rate=0.25
    )
    table["weight"] = np.where(table.click, 1.0, 4.0)
    scenario.import_selection([table], label, query, replace(COMMON, weight_column="weight"))
    version = scenario.require_equal_jobs(label, where)
    metrics = scenario.client.evaluate_version(scenario.name, scenario.name, where=where)
    assert metrics["objective"] == pytest.approx(version.primal, abs=1e-9)


def test_sampled_files_need_the_first_label(scenario):
    client, name, table = scenario.client, scenario.name, create_logs(0)
    scenario.import_tables([table], negative_sampling_rate=0.25)
    scenario.train_model(label_column="view", loss="squared")
    model = client.download_model(name)
    paths = scenario.write_files([table, table.drop(columns="click"), table.assign(click=2)])
    actual = evaluate_files(paths[:1], model, negative_sampling_rate=0.25)
    assert actual["rmse"] == pytest.approx(client.evaluate_version(name, name)["rmse"])
    for path, message in zip(paths[1:], ["no column 'click'", "has the value 2"], strict=True):
        with pytest.raises(InvalidInputError, match=message):
            evaluate_files([path], model, negative_sampling_rate=0.25)

    specification = model.metadata.specification
    roles = replace(specification.stated_roles, first_label_columns=())
    metadata = replace(model.metadata, specification=replace(specification, stated_roles=roles))
    with pytest.raises(InvalidInputError, match="does not record"):
        evaluate_files(paths[:1], dataclasses.replace(model, metadata=metadata), None, 0.25)
    options = dualgap.create_job_options(name, (), warm_start=True)
    with pytest.raises(InvalidInputError, match="the model has the extra label 'view'"):
        client.submit_job(options, paths[0], negative_sampling_rate=0.25)


def test_validation_dataset_has_the_same_selection(scenario):
    for suffix, seed in (("", 0), ("-holdout", 1)):
        tables = [create_logs(seed)]
        scenario.import_tables(tables, dataset=suffix)
        scenario.import_selection(tables, "view", "market == 'de'", dataset=f"-own{suffix}")
    losses = []
    for suffix, options in (("", {"label_column": "view", "where": "market=de"}), ("-own", {})):
        name = scenario.name + suffix
        version = scenario.client.train_model(
            name, name, l2=["1/n", "30/n"], gap=GAP, validation_dataset=f"{name}-holdout", **options
        )
        job = scenario.client.get_job(version.job).job
        losses.append([candidate.holdout_loss for candidate in job.candidates])
    assert losses[0] == pytest.approx(losses[1], abs=1e-3)


def test_decay_accepts_a_dataset_without_a_selected_row(scenario):
    client, name, table = scenario.client, scenario.name, create_logs(0, (0, 1))
    scenario.import_tables([table])
    scenario.import_tables([create_logs(1).assign(market="us")], dataset="-us")
    client.train_model(name, [name, f"{name}-us"], where="market=de", half_life="1h")
    assert client.download_model(name).metadata.row_count == (table.market == "de").sum()


@pytest.mark.parametrize("rate", [0.0, 1.0])
def test_unexpired_click_rates_need_two_classes(scenario, rate):
    table = create_logs(0, (0, 1))
    is_unexpired = (table.time == table.time.max()) & (table.market == "de")
    table["click"] = np.where(is_unexpired, rate, table.slot / 4)
    scenario.import_tables([table], replace(SHARED, weight_column="weight"), window="1h")
    with pytest.raises(InvalidInputError, match="have not expired have only one class"):
        scenario.train_model(where="market=de")


def test_import_on_workers_from_hive_directories(scenario, shared_import_directory):
    table = create_logs(0).dropna(subset="market")
    table.to_parquet(shared_import_directory / scenario.name, partition_cols="market", index=False)
    scenario.client.import_files(scenario.name, scenario.name, SHARED, on_workers=True)
    scenario.import_selection([table], "view", "market == 'de'")
    scenario.require_equal_jobs("view", "market=de")


def test_csv_and_parquet_files_have_the_same_attribute_values(scenario):
    tables = [create_logs(0), create_logs(1)]
    for table in tables:
        table["is_mobile"], table["zip"] = table.slot == 0, np.where(table.slot == 1, "007", "x")
    tables[0]["zip"] = tables[0].zip.astype("category").where(tables[0].slot > 0)
    columns = ("is_mobile", "zip", "slot")
    options = replace(SHARED, attribute_columns=columns, ignore_columns=columns)
    scenario.import_tables(tables[:1], options)
    scenario.import_tables(tables[1:], ReadOptions(), suffix="csv")
    scenario.train_model()
    counts = pd.concat(tables).slot.value_counts()
    for where, slot in (
        ({"is_mobile": True}, 0),
        ("is_mobile=True", 0),
        ("zip=007", 1),
        ("slot=2", 2),
    ):
        metrics = scenario.client.evaluate_version(scenario.name, scenario.name, where=where)
        assert metrics["row_count"] == counts[slot]


def test_sparse_parquet_files_have_extra_columns(scenario):
    table = create_logs(0)[["click", "view", "market"]]
    table["indices"] = [[index % 7, 7 + index % 11] for index in range(len(table))]
    options = ReadOptions(
        label_column="click", extra_label_columns=("view",), attribute_columns=("market",)
    )
    scenario.import_tables([table], options)
    scenario.import_tables(
        [table.query("market == 'de'")], ReadOptions(label_column="view"), "-own"
    )
    version = scenario.require_equal_jobs("view", "market=de")
    metrics = scenario.client.evaluate_version(scenario.name, scenario.name, where="market=de")
    assert metrics["objective"] == pytest.approx(version.primal, abs=1e-9)
    paths = scenario.write_files([table.assign(view=table["view"].where(table["market"] == "de"))])
    metrics = evaluate_files(paths, scenario.client.download_model(scenario.name))
    assert metrics["objective"] == pytest.approx(version.primal, abs=1e-9)
    with pytest.raises(ConflictError, match=r"label_column='click', but .* label_column='view'"):
        scenario.train_model(warm_start=True)


def test_added_columns_are_missing_until_an_overwrite(scenario, caplog):
    client, name = scenario.client, scenario.name
    tables = [create_logs(0), create_logs(1)]
    paths = scenario.write_files(tables)
    plain = replace(COMMON, label_column="click", ignore_columns=("conversion", "view"))
    client.import_files(name, paths[:1], plain)
    scenario.train_model()
    copy = scenario.write_files(tables[:1], "csv")
    assert len(client.import_files(name, paths + copy, SHARED).partitions) == 2
    scenario.train_model(warm_start=True)

    def count_rows():
        client.train_model(f"{name}-view", name, label_column="view", where="market=us")
        return client.download_model(f"{name}-view").metadata.row_count

    counts = [(table.market == "us").sum() for table in tables]
    assert count_rows() == counts[1]
    assert "1 of 2 partitions" in caplog.text
    assert len(client.import_files(name, paths, overwrite=True).partitions) == 2
    assert count_rows() == sum(counts)
    assert not client.import_files(name, paths, overwrite=True).added


def test_overwrite_stores_late_conversions(scenario):
    table = create_logs(0)
    (path,) = scenario.write_files([table])
    scenario.client.import_files(scenario.name, path, SHARED)
    table.loc[table.click.idxmin(), "conversion"] = 1
    table.to_parquet(path)
    with pytest.raises(ConflictError):
        scenario.client.import_files(scenario.name, path)
    assert len(scenario.client.import_files(scenario.name, path, overwrite=True).partitions) == 1
    scenario.train_model(label_column="conversion")
    metadata = scenario.client.download_model(scenario.name).metadata
    assert metadata.row_count == table.conversion.count()


def test_rows_with_and_without_extra_columns_do_not_count_twice(scenario):
    tables = [create_logs(0)]
    scenario.import_tables(tables)
    plain = replace(COMMON, label_column="click", ignore_columns=("conversion", "view"))
    scenario.import_tables(tables, plain, "-own")
    with pytest.raises(InvalidInputError, match="count twice"):
        scenario.client.train_model(scenario.name, [scenario.name, f"{scenario.name}-own"])


@pytest.mark.parametrize(
    "changes",
    [
        {"numeric_columns": ("price", "view")},
        {"categorical_columns": ("view",)},
        {"crosses": (("view", "site"),)},
        {"weight_column": "view"},
        {"offset_column": "view"},
        {"label_column": "view"},
    ],
)
def test_extra_label_has_no_other_role(scenario, changes):
    with pytest.raises(InvalidInputError, match=r"extra label.*'view'|'view'.*extra label"):
        scenario.import_tables([create_logs(0)], replace(SHARED, **changes))


def test_labels_never_become_features(scenario):
    client, name = scenario.client, scenario.name
    scenario.import_tables([create_logs(0)], replace(SHARED, feature_columns=("click-price",)))
    scenario.import_tables([create_logs(1)], ReadOptions(feature_columns=("view", "market-price")))
    scenario.import_tables([create_logs(2).drop(columns="view")], ReadOptions())
    expected = {("market",), ("slot",), ("site",), ("price",)}
    assert client.get_dataset(name).specification.hashing.list_features() == expected
    with pytest.raises(
        InvalidInputError, match="'slot' cannot be both an extra label and a feature"
    ):
        scenario.import_tables([create_logs(3)], ReadOptions(extra_label_columns=("slot",)))

    scenario.import_tables([create_logs(0)], dataset="-all")
    client.train_model(name, f"{name}-all", label_column="view")
    options = dualgap.create_job_options(name, (), warm_start=True)
    client.submit_job(options, scenario.write_files([create_logs(4)]))
    assert client.wait_for_job(options.job_id).state == "certified"
    hashing = client.download_model(name).metadata.specification.hashing
    assert (hashing.label_column, hashing.list_features()) == ("view", {*expected, ("weight",)})


@pytest.mark.parametrize(
    ("column", "cell", "message"),
    [
        ("view", "maybe", r"line 9: column 'view' has 'maybe'"),
        ("view", "inf", r"line 9: column 'view' has the label inf"),
        ("market", "x" * 256, r"line 9: attribute column 'market' has over 255 bytes"),
    ],
)
def test_invalid_cell_is_an_invalid_row(scenario, column, cell, message):
    table = create_logs(0).astype({column: object})
    table.loc[7, column] = cell
    with pytest.raises(InvalidInputError, match=message):
        scenario.import_tables([table], suffix="csv")
    result = scenario.import_tables([table], replace(SHARED, max_invalid_rows=1), suffix="csv")
    assert result.partitions[0].summary.row_count == len(table) - 1


def test_admission_counts_the_selected_part_of_a_referenced_block(scenario):
    client, table = scenario.client, create_logs(0)
    scenario.import_tables([table])
    partitions = client.read_trained_partitions(scenario.train_model(where="slot=0"))
    blocks = client._run_coroutine(read_blocks(client._connection.blobs, partitions))
    block_table = create_block_table(blocks)
    fraction = block_table.resident_byte_counts.sum() / block_table.byte_counts.sum()
    assert fraction == pytest.approx((table.slot == 0).mean(), abs=0.02)


def test_one_scan_serves_concurrent_selections(scenario, shared_cluster):
    """Their rows and blocks are those of separate scans, whichever filters share the scan."""
    client, name = scenario.client, scenario.name
    scenario.import_tables([create_logs(0, (0, 1)), create_logs(1)], negative_sampling_rate=0.5)

    def select_partitions(suffix, index):
        label, where, _ = SELECTIONS[index]
        with dualgap.Client(shared_cluster.urls) as own_client:
            model = f"{name}-{suffix}-{index}"
            version = own_client.train_model(model, name, label_column=label, where=where, gap=0.01)
        assert client.audit_version(model, "certified").is_match
        return [
            (part.block_list, part.summary.row_count, part.summary.label_weights)
            for part in client.read_trained_partitions(version)
        ]

    indices = range(len(SELECTIONS))
    with ThreadPoolExecutor(len(indices)) as executor:
        actual = list(executor.map(partial(select_partitions, "together"), indices))
    assert actual == [select_partitions("alone", index) for index in indices]
