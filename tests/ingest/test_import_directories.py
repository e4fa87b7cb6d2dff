"""Equal paths name one file only in one import directory, whichever workers list it."""

import contextlib

import pytest

from dualgap.client.datasets import worker_listings, worker_sources
from dualgap.errors import ConflictError, InvalidInputError
from dualgap.protocol.import_decision import ImportRules, decide_import
from dualgap.protocol.records import FilePath
from tests.files.object_stores import bucket as bucket
from tests.helpers import wait_until
from tests.ingest.memory_partitions import MemoryPartitions
from tests.ingest.support import (
    format_rows,
    omit_workers,
    start_worker_disks,
    write_content,
    write_rows,
)
from tests.ingest.uri_workers import uri_workers as uri_workers
from tests.known_issues import KnownIssueError, mark_known_issue

OVERWRITE = {"replace": False, "overwrite": True}


def test_overwrite_keeps_the_partition_of_another_uri(uri_workers, bucket):
    bucket.put_objects({"second/logs/hour-1": format_rows(6)})
    assert uri_workers.import_files(**OVERWRITE) == [5, 6, 7]
    with omit_workers("c"):
        assert uri_workers.import_files(**OVERWRITE) == [5, 6, 7]
    bucket.client.delete_object(Bucket="logs", Key="ads/second/logs/hour-1")
    assert uri_workers.import_files(**OVERWRITE) == [5, 6, 7]
    bucket.put_objects({"first/logs/hour-1": format_rows(4)})
    assert uri_workers.import_files(**OVERWRITE) == [4, 6, 7]


def test_object_that_is_replaced_between_listings_is_refused(uri_workers, bucket, monkeypatch):
    async def list_around_replacement(connection, workers, *arguments):
        first, others = ([x for x in workers if (x.node_id == "a") == y] for y in (True, False))
        earlier = await fetch_listings(connection, first, *arguments)
        bucket.put_objects({"first/logs/hour-1": format_rows(6)})
        return earlier + await fetch_listings(connection, others, *arguments)

    def has_read_key():
        uri_workers.import_files(**OVERWRITE)
        return uri_workers.client.get_dataset("logs").partitions[0].paths[0].read_key

    wait_until(has_read_key)
    fetch_listings = worker_listings._fetch_listings
    with monkeypatch.context() as patch:
        patch.setattr(worker_listings, "_fetch_listings", list_around_replacement)
        with pytest.raises(InvalidInputError, match="hour-1 was modified during the import"):
            uri_workers.import_files(**OVERWRITE)
    assert uri_workers.import_files(**OVERWRITE) == [6, 7]


@pytest.mark.parametrize("row_count", [0, 3])
def test_copies_on_many_workers_are_not_the_file_of_another_worker(disks, monkeypatch, row_count):
    monkeypatch.setattr(worker_sources, "MAX_RECORDED_WORKERS", 1)
    path = write_rows(disks / "a/logs/hour-1", 5)
    write_rows(disks / "a/logs/hour-2", 7)
    for node_id in "bc":
        write_rows(disks / node_id / "logs/hour-1", row_count)
    expected = disks.import_files(**OVERWRITE)
    path.unlink()
    assert disks.import_files(**OVERWRITE) == expected
    assert 5 in expected


def test_correction_follows_the_directory_to_other_workers(tmp_path):
    with start_worker_disks(tmp_path) as disks:
        disks.start_worker("d", "a")
        disks.start_worker("e", "a")
        disks.start_worker("f", "b")
        write_rows(disks / "a/logs/shared", 5)
        write_rows(disks / "b/logs/local", 7)
        with omit_workers("e", "f"):
            assert disks.import_files(**OVERWRITE) == [5, 7]
        with omit_workers("a", "b", "d"):
            write_rows(disks / "a/logs/shared", 6)
            with pytest.raises(ConflictError, match="pass --overwrite"):
                disks.import_files("logs/shared", replace=False)
            assert disks.import_files("logs/shared", **OVERWRITE) == [6, 7]

            # A machine that was started from the same image would have the same directory_key.
            write_rows(disks / "b/logs/local", 8)
            with pytest.raises(ConflictError, match="the same --import-directory"):
                disks.import_files(**OVERWRITE)
            identity = disks.client.get_dataset("logs").partitions[0].identity
            disks.client.delete_partitions("logs", selectors=[identity])
            assert disks.import_files(**OVERWRITE) == [6, 8]


def test_shared_file_has_the_directory_key_of_each_mount(disks, monkeypatch):
    """A hard link has the fingerprint of its target, like a second mount of a file system."""

    def write_shared_file(row_count):
        path = write_rows(disks / "a/logs/hour-1", row_count)
        (disks / "b/logs/hour-1").unlink(missing_ok=True)
        (disks / "b/logs/hour-1").hardlink_to(path)

    monkeypatch.setattr(worker_sources, "MAX_RECORDED_WORKERS", 0)
    write_shared_file(5)
    assert disks.import_files(**OVERWRITE) == [5]
    write_shared_file(6)
    with omit_workers("a"):
        assert disks.import_files(**OVERWRITE) == [6]


@mark_known_issue("path-in-another-import-directory")
@pytest.mark.parametrize("changed_count", [10, 200])
def test_correction_on_a_disk_that_returns_under_other_names_is_not_added(disks, changed_count):
    write_rows(disks / "a/logs/hour-1", 200)
    assert disks.import_files(**OVERWRITE) == [200]
    lines = format_rows(200).splitlines(True)[changed_count:]
    lines += format_rows(changed_count + 1).splitlines(True)
    write_content(disks / "b/logs/hour-1", b"".join(reversed(lines)))
    with omit_workers("a"), contextlib.suppress(ConflictError):
        disks.import_files(**OVERWRITE)
    if len(row_counts := disks.list_row_counts()) > 1:
        raise KnownIssueError(f"row_counts={row_counts}")


@mark_known_issue("path-in-another-import-directory")
def test_overwrite_keeps_the_partition_of_another_shared_file_system():
    """Both have one mount path and root inode, and so one directory_key."""
    store = MemoryPartitions()
    stored, file = (
        store.write_partition(
            "hour-1",
            range(start, start + 50),
            paths=(FilePath("hour-1", (), node_ids, str(start), directory_key=1, is_shared=True),),
        )
        for start, node_ids in ((0, ("a", "b")), (50, ("c", "d")))
    )
    with contextlib.suppress(ConflictError):
        if decide_import([stored], [file], (), (), ImportRules(overwrite=True)).deleted:
            raise KnownIssueError("the partition of the workers a and b is deleted")
