"""The work of an import's planning, which must not prevent the renewal of its lease."""

import asyncio
import cProfile
import itertools
import pstats
import threading
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from dualgap import ReadOptions
from dualgap.client import imports
from dualgap.client.connection import Connection
from dualgap.client.stored_copies import StoredCopies
from dualgap.ingest.rotated_names import RotationIndex
from dualgap.protocol import duplicates
from dualgap.protocol.api import OpenImport
from dualgap.protocol.duplicates import number_copies
from tests.client.problems import create_problem


def require_linear_call_count(function):
    def count_calls(file_count):
        profile = cProfile.Profile()
        profile.runcall(function, file_count)
        return pstats.Stats(profile).total_calls

    assert count_calls(800) < 6 * count_calls(200)


def test_search_among_equal_file_names_is_linear():
    def find_all_names(file_count):
        paths = [(index, f"logs/hour={index}/shard=0/part-0.csv") for index in range(file_count)]
        names = RotationIndex(paths)
        for index, path in paths:
            assert list(names.find_former_names(path)) == [(index, "part-0.csv")]

    require_linear_call_count(find_all_names)


def test_former_name_may_have_more_or_fewer_directories():
    paths = ["/data/a/b/log", "log", "c/b/log", "b/log.1", "a/b/log", "a/log", "a/b/log.2"]
    names = RotationIndex(enumerate(paths))
    assert [index for index, _ in names.find_former_names("a/b/log.2.gz")] == [0, 1, 3, 4, 6]


def test_numbering_of_identical_files_is_linear(shared_client, unique_name, monkeypatch):
    def generate_numbers():  # The profiler counts each step of a generator as a call.
        yield from itertools.count()

    monkeypatch.setattr(duplicates, "itertools", SimpleNamespace(count=generate_numbers))
    (partition,) = shared_client.import_matrix(unique_name, *create_problem()).added
    partition = replace(partition, rows_identity="digest")

    def number_all_copies(file_count):
        numbered = number_copies([partition] * file_count, [])
        assert numbered[-1].rows_identity == f"digest-{file_count - 1}"

    require_linear_call_count(number_all_copies)


@pytest.mark.parametrize("function_name", ["add_prefixes", "list_copy_prefixes", "plan_changes"])
def test_lease_is_renewed_during_planning(shared_client, unique_name, monkeypatch, function_name):
    function, send_read = getattr(imports, function_name), Connection.send_read
    renewal = threading.Event()

    async def record_renewal(connection, request, *arguments):
        if isinstance(request, OpenImport):
            renewal.set()
        return await send_read(connection, request, *arguments)

    def call_after_renewal(*arguments):
        renewal.clear()
        assert renewal.wait(20)
        return function(*arguments)

    monkeypatch.setattr(imports, "RENEWAL_SECONDS", 0.05)
    monkeypatch.setattr(imports, function_name, call_after_renewal)
    monkeypatch.setattr(Connection, "send_read", record_renewal)
    assert shared_client.import_matrix(unique_name, *create_problem()).added


def test_search_for_equal_rows_yields_to_the_event_loop(shared_client, unique_name, tmp_path):
    (path := tmp_path / "rows.csv").write_text("label,price\n0,1.5\n1,2.5\n")
    options = ReadOptions(hashing_version=1, numeric_transform="log", feature_count=64)
    (partition,) = shared_client.import_files(unique_name, path, options).added
    copies = StoredCopies(None, shared_client.get_dataset(unique_name), [], {}, [])

    async def search_beside_renewal():
        asyncio.get_running_loop().call_soon((renewal := asyncio.Event()).set)
        assert await copies.inherit_rows_digest(partition) == partition
        assert renewal.is_set()

    asyncio.run(search_beside_renewal())
