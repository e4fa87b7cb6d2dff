"""Which stored partition a worker's file at the same path corrects."""

import pytest
from msgspec.structs import replace

from dualgap.errors import ConflictError
from dualgap.protocol.import_decision import ImportRules, decide_import
from dualgap.protocol.records import FilePath
from tests.protocol.letter_files import create_file, format_rows

DIRECTORY_KEYS = {"a": 1, "b": 1, "c": 2}
REFUSED = None


def create_worker_file(rows, workers="", key=0, is_shared=False):
    path = FilePath("log", (), tuple(workers), rows, directory_key=key, is_shared=is_shared)
    return replace(create_file(f"log={rows}"), paths=(path,))


def import_rows(stored, files, **rules):
    try:
        result = decide_import(
            stored, files, (), (), ImportRules(**rules), directory_keys=DIRECTORY_KEYS
        )
    except ConflictError:
        return REFUSED
    return format_rows(result.partitions)


@pytest.mark.parametrize(
    ("stored", "listed", "expected_plain", "expected_overwrite"),
    [
        pytest.param(("a", 9), ("a", 1), REFUSED, "cd", id="new_disk_of_the_worker"),
        pytest.param(("a", 1), ("b", 1), "ab cd", "ab cd", id="answering_clone"),
        pytest.param(("x", 1), ("a", 1), "ab cd", REFUSED, id="former_clone_or_same_disk"),
        pytest.param(("x", 9), ("a", 1), "ab cd", "ab cd", id="disk_of_a_former_worker"),
        pytest.param(("a", 1), ("", 1, True), REFUSED, "cd", id="shared_since"),
        pytest.param(("c", 2), ("", 1, True), "ab cd", "ab cd", id="disk_and_uri"),
        pytest.param(("xy", 1, True), ("ab", 1, True), REFUSED, "cd", id="replaced_workers"),
        pytest.param(("", 2, True), ("", 1, True), "ab cd", "ab cd", id="two_uris"),
        pytest.param(("", 9, True), ("", 1, True), REFUSED, REFUSED, id="former_uri"),
        pytest.param(("",), ("", 1, True), REFUSED, "cd", id="0.4.0_uri"),
        pytest.param(("a",), ("a", 1), REFUSED, "cd", id="0.4.0_worker"),
        pytest.param(("x",), ("a", 1), "ab cd", "ab cd", id="0.4.0_former_worker"),
        pytest.param(("xy",), ("ab", 1, True), REFUSED, REFUSED, id="0.4.0_replaced_workers"),
    ],
)
def test_directory_decides_a_correction(stored, listed, expected_plain, expected_overwrite):
    before, files = [create_worker_file("ab", *stored)], [create_worker_file("cd", *listed)]
    assert import_rows(before, files) == expected_plain
    assert import_rows(before, files, overwrite=True) == expected_overwrite
    assert import_rows(before, files, append=True) == "ab cd"


@pytest.mark.parametrize("key", [0, 1], ids=["0.4.0", "colliding_keys"])
@pytest.mark.parametrize(
    ("listing", "expected"), [("ab", "ab cd"), ("ab ef", "ab ef"), ("ef", REFUSED)]
)
def test_one_file_does_not_overwrite_two_partitions_of_one_path(key, listing, expected):
    stored = [create_worker_file(rows, "", key, bool(key)) for rows in ("ab", "cd")]
    files = [create_worker_file(rows, "", 1, True) for rows in listing.split()]
    assert import_rows(stored, files, overwrite=True) == expected
