"""A command reads the dataset's record once, unless another command changes it."""

from unittest.mock import AsyncMock, Mock

import pytest

from dualgap import Client
from dualgap.client.datasets import dataset_reader
from tests.ingest.support import write_rows


@pytest.fixture
def spies(monkeypatch):
    """Count the records from servers, and those from coordinators."""
    decode = Mock(wraps=dataset_reader.decode_dataset)
    find = AsyncMock(wraps=dataset_reader.find_dataset)
    monkeypatch.setattr(dataset_reader, "decode_dataset", decode)
    monkeypatch.setattr(dataset_reader, "find_dataset", find)
    return decode, find


def test_import_reads_an_unchanged_record_once(shared_client, unique_name, tmp_path, spies):
    for row_count in (5, 6):
        shared_client.import_files(unique_name, write_rows(tmp_path / str(row_count), row_count))
    assert [spy.call_count for spy in spies] == [1, 0]


def test_coordinator_supplies_a_record_that_no_server_sends(
    shared_client, unique_name, tmp_path, spies, monkeypatch
):
    shared_client.import_files(unique_name, write_rows(tmp_path / "first", 5))
    monkeypatch.setattr(dataset_reader, "READ_TIMEOUT", 0.0)
    result = shared_client.import_files(unique_name, write_rows(tmp_path / "second", 6))
    assert [part.summary.row_count for part in result.partitions] == [5, 6]
    assert [spy.call_count for spy in spies] == [0, 2]


def test_deletion_reads_the_record_from_a_server(shared_client, unique_name, tmp_path, spies):
    paths = [write_rows(tmp_path / str(row_count), row_count) for row_count in (5, 6)]
    shared_client.import_files(unique_name, paths)
    with Client(shared_client._cluster) as client:
        (kept,) = client.delete_partitions(unique_name, keep_last=1).kept
    assert kept.summary.row_count == 6 and [spy.call_count for spy in spies] == [1, 0]
