"""`promote --if-newer` releases no older rows, and does not undo a rollback."""

import numpy as np
import pyarrow as pa
import pytest

from dualgap import ReadOptions
from dualgap.cli.main import main
from tests.known_issues import KnownIssueError, mark_known_issue

START_TIME = np.datetime64("2026-01-05T00", "s")


@pytest.fixture
def train_model(shared_client, unique_name):
    """Return a new staging model for each call, so that no retention links the calls."""
    names = (f"{unique_name}-{index}" for index in range(100))

    def train_model(*hours, row_count=40, step=1, resolution=None):
        name = next(names)
        for hour in hours:
            columns = {
                "label": np.arange(row_count) % 2,
                "user": [f"{hour}/{index}" for index in range(row_count)],
                "time": np.full(row_count, START_TIME + 3600 * hour),
            }
            options = ReadOptions(
                time_column="time", time_resolution=resolution, feature_count=1024
            )
            shared_client.import_table(
                name,
                pa.table(columns).take(list(range(row_count))[::step]),
                options,
                name=f"hour-{hour}",
            )
        shared_client.train_model(name, name)
        return name

    return train_model


@pytest.fixture
def is_released(shared_client, unique_name):
    def is_released(source):
        version = shared_client.promote_version(unique_name, source, if_newer=True)
        assert version == shared_client.get_version(unique_name)
        return version.job == shared_client.get_version(source).job

    return is_released


def test_older_rows_are_not_released_last(train_model, is_released):
    assert is_released(train_model(1, 2))
    assert not is_released(train_model(0, 1))
    assert is_released(train_model(1, 2, row_count=41))
    assert is_released(train_model(1, 2))


def test_rollback_holds_until_there_are_newer_rows(
    shared_cluster, shared_client, unique_name, train_model, is_released, capsys
):
    first, second, bad = train_model(0), train_model(0, 1), train_model(1, 2)
    assert all(map(is_released, (first, second, bad)))
    for source in [first, second] * 4:
        rollback = shared_client.promote_version(unique_name, source)
    shared_client.delete_model(bad)
    shared_client.delete_dataset(bad)
    repeated = train_model(1, 2)
    command = f"promote --model {unique_name} --from {repeated}:certified --if-newer"
    assert main([*command.split(), "--cluster", shared_cluster.url]) == 0
    assert "has no newer rows" in capsys.readouterr().err
    assert not is_released(train_model(2))
    assert not is_released(train_model(1, row_count=41))
    assert not is_released(train_model(1, 2, step=-1))
    assert not is_released(train_model(-1, 0, 1, 2))
    assert shared_client.get_version(unique_name) == rollback
    assert is_released(train_model(2, 3))


def test_rollback_holds_if_no_promotion_had_the_option(
    shared_client, unique_name, train_model, is_released
):
    good, bad = train_model(0), train_model(0, 1)
    for source in good, bad, good:
        shared_client.promote_version(unique_name, source)
    assert not is_released(bad)
    assert is_released(train_model(0, 1, row_count=41))


def test_released_rows_of_a_wrong_clock_block_only_rows_before_their_release(
    train_model, is_released
):
    current_hour = int((np.datetime64("now") - START_TIME) // np.timedelta64(1, "h"))
    assert is_released(train_model(current_hour + 1000))
    assert not is_released(train_model(current_hour - 1))
    assert is_released(train_model(current_hour + 2))


def test_local_times_ahead_of_utc_keep_their_order(train_model, is_released):
    current_hour = int((np.datetime64("now") - START_TIME) // np.timedelta64(1, "h"))
    assert is_released(train_model(current_hour + 7))
    assert not is_released(train_model(current_hour + 4))


def test_coarser_interval_that_contains_the_released_one_is_not_older(train_model, is_released):
    assert is_released(train_model(5))
    assert is_released(train_model(5, 6, resolution="24h"))


def test_rollback_by_deletion_and_load_holds(
    shared_client, unique_name, train_model, is_released, tmp_path
):
    good, bad = train_model(0), train_model(0, 1)
    assert is_released(good) and is_released(bad)
    shared_client.export_model(good, tmp_path / "good.npz")
    shared_client.delete_model(unique_name)
    shared_client.upload_model(unique_name, tmp_path / "good.npz")
    assert not is_released(bad)
    assert is_released(train_model(1, 2))


def test_unselected_rows_end_no_rollback(shared_client, unique_name, is_released):
    def train_market(name, *markets, prefix="user"):
        columns = {
            "label": np.arange(len(markets)) % 2,
            "user": [f"{prefix}-{index}" for index in range(len(markets))],
            "market": markets,
        }
        options = ReadOptions(attribute_columns=("market",), feature_count=1024)
        shared_client.import_table(name := f"{unique_name}-{name}", pa.table(columns), options)
        shared_client.train_model(name, name, where={"market": "pl"})
        return name

    markets = ["pl", "pl", "us"] * 20
    first = train_market("first", *markets[:30])
    assert is_released(first) and is_released(train_market("bad", *markets))
    shared_client.promote_version(unique_name, first)
    assert not is_released(train_market("other", *markets, "us"))
    assert is_released(train_market("corrected", *markets, prefix="id"))


@mark_known_issue("unselected-rows-undo-a-rollback")
def test_corrected_numbers_of_a_selection_end_a_rollback(shared_client, unique_name, is_released):
    def train_market(name, row_count, price):
        columns = {
            "label": np.arange(row_count) % 2,
            "price": [9.5] + [price] * (row_count - 1),
            "market": ["pl"] * (row_count - 1) + ["us"],
        }
        options = ReadOptions(attribute_columns=("market",), feature_count=1024)
        shared_client.import_table(name := f"{unique_name}-{name}", pa.table(columns), options)
        shared_client.train_model(name, name, where={"market": "pl"})
        return name

    first = train_market("first", 20, 0.5)
    assert is_released(first) and is_released(train_market("bad", 40, 0.5))
    shared_client.promote_version(unique_name, first)
    if not is_released(train_market("corrected", 40, 1.5)):
        raise KnownIssueError("the rollback holds")
