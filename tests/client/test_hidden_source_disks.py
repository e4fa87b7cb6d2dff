"""An import records a lost disk for the files of other disks that it cannot list."""

import shutil
from contextlib import contextmanager
from types import SimpleNamespace

import psutil
import pytest

from dualgap.client import worker_sources
from dualgap.protocol.worker_operations import ListWorkerFiles
from dualgap.worker.file_listing import create_listing
from tests.ingest.support import write_rows


@pytest.fixture
def mount_points(disks, monkeypatch):
    """Return the mount table of worker a, whose listings run in this process."""
    run_operation = worker_sources.run_operation
    paths = [disks / "a/logs/first"]

    async def run_listing_locally(network, workers, request, timeout):
        if isinstance(request, ListWorkerFiles) and request.node_id == "a":
            return create_listing(disks / "a", request, "incarnation")
        return await run_operation(network, workers, request, timeout)

    def list_mounts(all):
        return [SimpleNamespace(mountpoint=str(path)) for path in paths]

    monkeypatch.setattr(worker_sources, "run_operation", run_listing_locally)
    monkeypatch.setattr(psutil, "disk_partitions", list_mounts)
    return paths


@contextmanager
def unmount_first_disk(disks, mount_points):
    path = mount_points.pop(0)
    unmounted = path.rename(disks / "a/unmounted")
    yield
    mount_points.insert(0, unmounted.rename(path))


@contextmanager
def omit_first_worker(disks, mount_points):
    list_workers = worker_sources._list_workers

    async def list_other_workers(connection):
        return [worker for worker in await list_workers(connection) if worker.node_id != "a"]

    with pytest.MonkeyPatch.context() as patches:
        patches.setattr(worker_sources, "_list_workers", list_other_workers)
        yield


def import_initial_files(disks):
    paths = [write_rows(disks / f"a/logs/first/hour-{count}", count) for count in (1, 2, 3)]
    write_rows(disks / "c/logs/other", 9)
    assert disks.import_files() == [1, 2, 3, 9]
    return paths


@pytest.mark.parametrize("hide_disk", [unmount_first_disk, omit_first_worker])
@pytest.mark.parametrize("is_loss_later", [False, True])
def test_file_that_moved_from_a_hidden_disk_to_a_lost_worker_disk_is_kept(
    disks, mount_points, hide_disk, is_loss_later
):
    paths = import_initial_files(disks)
    shutil.move(paths[0], disks / "b/archived")
    with hide_disk(disks, mount_points):
        if is_loss_later:
            assert disks.import_files() == [1, 2, 3, 9]
        disks.replace_disk("b")
        assert disks.import_files() == [1, 2, 3, 9]
    assert disks.import_files() == [1, 2, 3, 9]
    paths[1].unlink()
    assert disks.import_files() == [1, 3, 9]


@pytest.mark.parametrize("hide_disk", [unmount_first_disk, omit_first_worker])
def test_file_that_moved_from_a_hidden_disk_to_a_lost_mount_is_kept(disks, mount_points, hide_disk):
    mount_points.append(target := write_rows(disks / "a/logs/second/other", 8).parent)
    paths = [write_rows(mount_points[0] / f"hour-{count}", count) for count in (1, 2)]
    write_rows(disks / "c/logs/other", 9)
    assert disks.import_files() == [1, 2, 8, 9]
    shutil.move(paths[0], target)
    shutil.rmtree(target)
    target.mkdir()
    with hide_disk(disks, mount_points):
        assert disks.import_files() == [1, 2, 8, 9]
    assert disks.import_files() == [1, 2, 8, 9]


@pytest.mark.parametrize("hide_disk", [unmount_first_disk, omit_first_worker])
def test_window_slides_after_only_its_own_disk_was_hidden(disks, mount_points, hide_disk):
    paths = import_initial_files(disks)
    paths[0].unlink()
    with hide_disk(disks, mount_points):
        assert disks.import_files() == disks.import_files() == [1, 2, 3, 9]
    assert disks.import_files() == [2, 3, 9]


@pytest.mark.parametrize("hide_disk", [unmount_first_disk, omit_first_worker])
def test_file_that_grew_on_a_hidden_disk_counts_once(disks, mount_points, hide_disk):
    paths = import_initial_files(disks)
    with hide_disk(disks, mount_points):
        disks.replace_disk("b")
        assert disks.import_files() == [1, 2, 3, 9]
    with paths[2].open("a") as file:
        file.write("1 7:7\n")
    assert disks.import_files() == [1, 2, 4, 9]
