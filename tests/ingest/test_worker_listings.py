"""Which files workers list, and which of them are copies."""

import gzip

import pytest

from dualgap.cli.main import main
from dualgap.errors import PermissionDeniedError
from tests.ingest.support import write_rows


@pytest.mark.parametrize("imports_original", [False, True])
def test_separately_compressed_copies_count_once(disks, imports_original):
    paths = [write_rows(disks / node_id / "logs/hour-1", 5) for node_id in "ab"]
    if imports_original:
        disks.import_files()
    for index, path in enumerate(paths):
        path.with_suffix(".gz").write_bytes(gzip.compress(path.read_bytes(), mtime=index))
        path.unlink()
        assert disks.import_files() == [5]


@pytest.mark.parametrize("node_id", ["a", "b"])
def test_each_copy_names_its_partition(disks, node_id):
    for name, row_count in (("a/logs/copied", 1), ("b/logs/copied", 1), ("a/logs/other", 2)):
        write_rows(disks / name, row_count)
    disks.import_files()
    options = f"--partition {node_id}:logs/copied --cluster {disks.cluster.url}"
    assert main(f"dataset delete {disks.dataset} {options}".split()) == 0
    assert disks.list_row_counts() == [2]


@pytest.mark.parametrize(("name", "expected"), [("a:logs/local", [1, 3]), ("logs/local", [1])])
def test_equal_names_on_workers_are_distinct_partitions_unless_they_are_copies(
    disks, name, expected
):
    for node_id, row_count in (("a", 2), ("b", 3)):
        write_rows(disks / node_id / "logs/local", row_count)
        write_rows(disks / node_id / "logs/copied", 1)
    assert disks.import_files(replace=False) == [1, 2, 3]
    options = f"--partition {name} --cluster {disks.cluster.url}"
    assert main(f"dataset delete {disks.dataset} {options}".split()) == 0
    assert disks.list_row_counts() == expected


@pytest.mark.parametrize("on_workers", [False, True])
def test_link_does_not_name_a_partition(disks, on_workers):
    write_rows(disks / "b/logs/hour-1", 5)
    (disks / "a/logs/latest").symlink_to(write_rows(disks / "a/logs/hour-1", 5).name)
    path = "logs" if on_workers else disks / "a/logs"
    (partition,) = disks.client.import_files(disks.dataset, path, on_workers=on_workers).added
    assert partition.name.endswith("logs/hour-1")


def test_workers_without_data_files_are_no_error(disks):
    write_rows(disks / "a/logs/hour-1", 5)
    (disks / "b/logs/_SUCCESS").touch()
    (disks / "c/logs/day=1").mkdir()
    assert disks.import_files() == [5]


def test_linked_directory_outside_is_not_listed(disks, tmp_path):
    write_rows(tmp_path / "private", 5)
    (disks / "a/logs/link").symlink_to(tmp_path)
    with pytest.raises(PermissionDeniedError, match="'logs/link' is outside"):
        disks.import_files()


def test_worker_needs_no_working_directory(disks, tmp_path):
    disks.stop_worker("a")
    with pytest.MonkeyPatch.context() as patch:
        patch.chdir(tmp_path)
        disks.start_worker("a")
    tmp_path.rmdir()
    write_rows(disks / "a/logs/hour-1", 5)
    assert disks.import_files() == [5]
