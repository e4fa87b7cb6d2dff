"""The first import after a loss records it, even if its listing cannot prove a removal."""

import shutil

import pytest

from dualgap.client import worker_sources
from dualgap.protocol.worker_operations import ListWorkerFiles
from dualgap.worker import file_listing
from tests.client.test_rotation_during_listing import replace_hidden_file_during_scans
from tests.client.worker_disks import write_rows


@pytest.fixture
def paths(disks, monkeypatch):
    """Import four logs of worker a, whose listings run in this process."""
    run_operation = worker_sources.run_operation

    async def run_listing_locally(network, workers, request, timeout):
        if isinstance(request, ListWorkerFiles) and request.node_id == "a":
            return file_listing.create_listing(disks / "a", request, "incarnation")
        return await run_operation(network, workers, request, timeout)

    monkeypatch.setattr(worker_sources, "run_operation", run_listing_locally)
    paths = [write_rows(disks / f"a/logs/hour-{count}", count) for count in (1, 2, 3, 4)]
    assert disks.import_files() == [1, 2, 3, 4]
    return paths


def restore_without_last_file(disks, paths):
    paths[-1].unlink()
    for path in paths[:-1]:
        shutil.copy2(path, disks / "backup").replace(path)


def move_last_file_to_lost_disk(disks, paths):
    shutil.move(paths[-1], disks / "b/logs")
    disks.replace_disk("b")


@pytest.mark.parametrize("lose_file", [restore_without_last_file, move_last_file_to_lost_disk])
@pytest.mark.parametrize("withhold_removals", [replace_hidden_file_during_scans])
def test_lost_file_is_kept_after_a_listing_without_proof(
    disks, paths, monkeypatch, lose_file, withhold_removals
):
    lose_file(disks, paths)
    with monkeypatch.context() as patches:
        withhold_removals(patches, disks / "a/logs")
        assert disks.import_files() == [1, 2, 3, 4]
    assert disks.import_files() == [1, 2, 3, 4]
