"""A replacement on workers deletes a partition only if its owner has removed the file."""

import gzip
import os
import shlex
import shutil
from types import SimpleNamespace

import psutil
import pytest

from dualgap import Client
from dualgap.cli.main import main
from dualgap.client import worker_volumes
from dualgap.errors import UnavailableError
from dualgap.protocol import file_origins
from dualgap.protocol.worker_operations import ListWorkerFiles
from dualgap.worker.file_listing import create_listing
from dualgap.worker.volume_markers import MARKER_NAME
from tests.ingest.support import start_worker_disks, write_rows


def test_window_of_one_file_slides(disks):
    for hour in range(1, 4):
        (disks / f"a/logs/hour-{hour - 1}").unlink(missing_ok=True)
        write_rows(disks / f"a/logs/hour-{hour}", hour)
        assert disks.import_files() == [hour]


@pytest.mark.parametrize("path", ["day-{}", "."])
def test_window_of_one_directory_slides(disks, path):
    for day in range(1, 4):
        shutil.rmtree(disks / f"a/day-{day - 1}", ignore_errors=True)
        write_rows(disks / f"a/day-{day}/part-0", day)
        assert disks.import_files(path.format(day)) == [day]


@pytest.mark.parametrize("change_metadata", [os.utime, lambda path: path.chmod(0o750)])
def test_window_slides_after_metadata_changes(disks, change_metadata):
    write_rows(disks / "a/logs/hour-1", 1)
    for hour in range(2, 5):
        for path in (disks / "a").rglob("*"):
            change_metadata(path)
        (disks / f"a/logs/hour-{hour - 2}").unlink(missing_ok=True)
        write_rows(disks / f"a/logs/hour-{hour}", hour)
        assert disks.import_files() == [hour - 1, hour]


def test_new_disk_with_the_same_names_deletes_nothing(disks, capsys):
    write_rows(disks / "a/logs/part-0", 1)
    disks.import_files()
    disks.replace_disk("a")
    for row_count in (2, 3):
        write_rows(disks / "a/logs/part-0", row_count)
        assert disks.import_files() == [1, row_count]
    cluster = "--cluster", disks.cluster.url
    main(["import", "logs", "--on-workers", "--replace", "--dataset", disks.dataset, *cluster])
    _, *arguments = shlex.split(capsys.readouterr().err.split("`")[1])
    assert main([*arguments, *cluster]) == 0
    assert disks.list_row_counts() == [3]


def test_incomplete_restore_with_the_marker_deletes_nothing(disks, tmp_path):
    for hour in (1, 2):
        write_rows(disks / f"a/hour-{hour}", hour)
    disks.import_files(".")
    backup = (disks / "a").rename(tmp_path / "backup")
    shutil.copytree(backup, disks / "a", ignore=shutil.ignore_patterns("hour-1"))
    assert disks.import_files(".") == disks.import_files(".") == [1, 2]


@pytest.mark.parametrize(
    ("logs", "restored", "path", "copy_function"),
    [
        ("logs", "logs", ".", shutil.copy),
        ("data/logs", "data/logs", "data/logs", shutil.copy),
        ("logs", ".", ".", os.link),
        (".", ".", ".", os.link),
    ],
)
def test_new_file_in_a_restored_directory_deletes_nothing(
    disks, tmp_path, logs, restored, path, copy_function
):
    restored, backup = disks / "a" / restored, tmp_path / "backup"
    for hour in range(1, 5):
        if hour == 2:
            shutil.copytree(restored, backup, copy_function=copy_function)
        if hour == 4:
            shutil.rmtree(restored)
            backup.rename(restored)
        write_rows(disks / "a" / logs / f"hour-{hour}", hour)
        assert disks.import_files(path) == list(range(1, hour + 1))
    (disks / "a" / logs / "hour-1").unlink()
    assert disks.import_files(path) == [2, 3, 4]


@pytest.mark.parametrize("copy_file", [shutil.copy, shutil.copy2])
def test_new_file_among_restored_files_deletes_nothing(disks, tmp_path, copy_file):
    paths = [write_rows(disks / f"a/logs/hour-{hour}", hour) for hour in (1, 2)]
    disks.import_files()
    os.replace(copy_file(paths[0], tmp_path), paths[0])
    paths[1].unlink()
    write_rows(disks / "a/logs/hour-3", 3)
    assert disks.import_files() == disks.import_files() == [1, 2, 3]


def test_partitions_are_kept_if_no_marker_can_be_written(disks):
    (disks / "a" / MARKER_NAME).mkdir()
    paths = [write_rows(disks / f"a/logs/hour-{hour}", hour) for hour in (1, 2)]
    disks.import_files()
    paths[0].unlink()
    assert disks.import_files() == [1, 2]


@pytest.mark.parametrize("content", [b"", b"\n", gzip.compress(b"", mtime=0)])
def test_truncated_file_keeps_its_partition(disks, content):
    paths = [write_rows(disks / f"a/logs/hour-{hour}", hour) for hour in (1, 2)]
    disks.import_files()
    paths[0].write_bytes(content)
    assert disks.import_files() == disks.import_files() == [1, 2]
    paths[0].unlink()
    assert disks.import_files() == [2]


@pytest.mark.parametrize("on_workers", [False, True])
def test_moved_file_is_lost_with_its_new_disk(disks, on_workers):
    paths = [write_rows(disks / f"a/logs/hour-{hour}", hour) for hour in (1, 2)]
    disks.client.import_files(disks.dataset, "logs" if on_workers else paths, on_workers=on_workers)
    shutil.move(paths[0], disks / "b/logs")
    disks.import_files(replace=False)
    disks.replace_disk("b")
    assert disks.import_files() == [1, 2]


def test_identical_file_does_not_stand_in_for_a_lost_one(disks):
    paths = [write_rows(disks / name, 1) for name in ("a/logs/hour-1", "b/logs/hour-2")]
    write_rows(disks / "b/logs/hour-3", 3)
    disks.import_files()
    disks.replace_disk("a")
    assert disks.import_files() == [1, 1, 3]
    paths[1].unlink()
    assert disks.import_files() == [1, 3]


def test_file_of_many_workers_is_not_replaced_by_a_local_one(disks, monkeypatch):
    for module in (file_origins, worker_volumes):
        monkeypatch.setattr(module, "MAX_RECORDED_WORKERS", 0)
    write_rows(disks / "a/logs/part-0", 1)
    write_rows(disks / "b/logs/part-0", 2)
    disks.import_files()
    shutil.rmtree(disks / "a/logs")
    assert disks.import_files() == [1, 2]


def test_unmounted_file_system_is_no_removal(tmp_path, monkeypatch):
    mounts = [SimpleNamespace(mountpoint=str(tmp_path / "logs/disk"))]
    monkeypatch.setattr(psutil, "disk_partitions", lambda all: mounts)
    path = write_rows(tmp_path / "logs/disk/part-0", 1)
    origins = create_listing(tmp_path, ListWorkerFiles("", ("logs",)), "").origins
    request = ListWorkerFiles("", ("logs",), None, origins)
    path.unlink()
    assert create_listing(tmp_path, request, "").removed_files == (origins[0].fingerprint,)
    mounts.clear()
    (path.parent / MARKER_NAME).unlink(missing_ok=True)
    assert not create_listing(tmp_path, request, "").removed_files


def test_restart_with_only_older_files_deletes_nothing(disks):
    paths = [write_rows(disks / f"a/logs/hour-{hour}", hour) for hour in (1, 2, 3)]
    disks.import_files()
    paths[2].unlink()
    assert disks.import_files() == [1, 2]
    disks.stop_worker("a")
    paths[1].unlink()
    disks.start_worker("a")
    assert disks.import_files() == [1, 2]
    paths[0].unlink()
    write_rows(disks / "a/logs/hour-4", 4)
    assert disks.import_files() == [2, 4]


def test_worker_with_the_address_and_disk_of_another(tmp_path):
    with start_worker_disks(tmp_path) as disks:
        paths = [write_rows(disks / f"a/logs/hour-{hour}", hour) for hour in (1, 2)]
        disks.import_files()
        disks.stop_worker("a")
        disks.start_worker("renamed", "a", disks.addresses["a"])
        with (
            Client(disks.cluster.urls, retry_timeout=3) as client,
            pytest.raises(UnavailableError, match="a: worker renamed has its address"),
        ):
            client.import_files("logs", "logs", on_workers=True)
        disks.client.drain_node("a")
        paths[0].unlink()
        assert disks.import_files() == [2]
