"""An evaluation holds no reference to its rows or weights, so they can be collected meanwhile."""

import asyncio
from functools import partial

import pytest

from dualgap import Client
from dualgap.client.models import evaluation
from dualgap.client.session.connection import Connection
from dualgap.errors import (
    CollectedError,
    MissingBlobError,
    NotFoundError,
    RetryTimeoutError,
    UnavailableError,
)
from dualgap.protocol.api import GetDataset
from tests.client.problems import create_problem


@pytest.fixture
def evaluate_after_change(shared_cluster, shared_client, unique_name, monkeypatch):
    """The first attempt runs change, and fails as it would after the garbage collection."""
    shared_client.import_matrix(unique_name, *create_problem())
    shared_client.train_model(unique_name, unique_name)
    evaluate_dataset = evaluation.evaluate_dataset

    def evaluate_after_change(change, error_type=MissingBlobError):
        async def fail_after_change(*arguments):
            monkeypatch.setattr(evaluation, "evaluate_dataset", evaluate_dataset)
            await asyncio.to_thread(change, other_client)
            raise error_type("no server stores blob")

        monkeypatch.setattr(evaluation, "evaluate_dataset", fail_after_change)
        return shared_client.evaluate_version(unique_name, unique_name)

    with Client(shared_cluster.url) as other_client:
        yield evaluate_after_change


@pytest.mark.parametrize("error_type", [MissingBlobError, UnavailableError, RetryTimeoutError])
def test_evaluation_restarts_on_replaced_rows(
    evaluate_after_change, shared_client, unique_name, error_type, monkeypatch
):
    """While a server is down, a collected blob is unavailable."""
    monkeypatch.setattr(evaluation, "CHANGE_CHECK_TIMEOUT", 60.0, raising=False)

    def replace_rows(client):
        matrix, labels = create_problem()
        client.delete_dataset(unique_name)
        client.import_matrix(unique_name, matrix[:100], labels[:100])

    metrics = evaluate_after_change(replace_rows, error_type)
    assert metrics == shared_client.evaluate_version(unique_name, unique_name)


def change_model_and_then_rows(client, name):
    client.train_model(name, name, l2=1.0)
    matrix, labels = create_problem()
    client.import_matrix(name, matrix[50:150], labels[50:150])


@pytest.mark.parametrize("error_type", [MissingBlobError, CollectedError])
def test_restarted_evaluation_uses_the_new_version(
    evaluate_after_change, shared_client, unique_name, error_type
):
    """A worker reports missing weights as a CollectedError."""
    change = partial(change_model_and_then_rows, name=unique_name)
    metrics = evaluate_after_change(change, error_type)
    assert metrics == shared_client.evaluate_version(unique_name, unique_name)


def test_version_and_dataset_are_read_from_one_state(
    shared_cluster, shared_client, unique_name, monkeypatch
):
    shared_client.import_matrix(unique_name, *create_problem())
    shared_client.train_model(unique_name, unique_name)
    send_read = Connection.send_read

    async def read_after_change(connection, request):
        if isinstance(request, GetDataset):
            monkeypatch.undo()
            await asyncio.to_thread(change_model_and_then_rows, other_client, unique_name)
        return await send_read(connection, request)

    with Client(shared_cluster.url) as other_client:
        monkeypatch.setattr(Connection, "send_read", read_after_change)
        metrics = shared_client.evaluate_version(unique_name, unique_name)
    assert metrics == shared_client.evaluate_version(unique_name, unique_name)


def test_evaluation_names_a_deleted_dataset(evaluate_after_change, unique_name):
    with pytest.raises(NotFoundError, match=unique_name):
        evaluate_after_change(lambda client: client.delete_dataset(unique_name))


def test_evaluation_names_a_deleted_version(evaluate_after_change, unique_name):
    with pytest.raises((CollectedError, NotFoundError), match=unique_name):
        evaluate_after_change(lambda client: client.delete_model(unique_name))


@pytest.mark.parametrize("error_type", [MissingBlobError, UnavailableError])
def test_evaluation_reports_lost_rows_of_an_unchanged_dataset(evaluate_after_change, error_type):
    with pytest.raises(error_type, match="no server stores blob"):
        evaluate_after_change(lambda client: None, error_type)
