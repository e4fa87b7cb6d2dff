from types import SimpleNamespace

import pytest

from dualgap.client.worker_volumes import WorkerVolumes
from dualgap.protocol.import_planning import SourceFile
from dualgap.protocol.records import Partition
from dualgap.protocol.worker_operations import FileListing


def create_file(name):
    return SourceFile(name, 1, f"fingerprint of {name}")


def create_partition(name, **fields):
    return Partition(name, name, "block list", SimpleNamespace(row_count=1), 1, **fields)


def create_listing(**devices):
    files = tuple(map(create_file, devices))
    return FileListing(files, (), files, devices)


def import_listing(listing, workers):
    volumes = WorkerVolumes([], {"a": listing})
    return [
        create_partition(
            file.name,
            workers=workers,
            fingerprint=file.fingerprint,
            volume_id=volumes.assign_volume_id(file, "a"),
        )
        for file in listing.files
    ]


@pytest.mark.parametrize("workers", [("a",), ("a", "removed"), ()])
def test_loss_of_one_of_two_mounts_is_recognized(workers):
    stored = import_listing(create_listing(rotated=1, remaining=1, lost=2), workers)
    volumes = WorkerVolumes(stored, {"a": create_listing(remaining=7, new=2)})
    assert volumes.list_replaceable(stored, {"new"}) == stored[:2]


def test_equal_name_on_another_worker_is_no_evidence():
    stored = import_listing(create_listing(log=1), ("a",))
    volumes = WorkerVolumes(stored, {"a": FileListing(), "b": create_listing(log=1)})
    assert not volumes.list_replaceable(stored, {"log"})


@pytest.mark.parametrize(
    ("listing", "expected"),
    [(create_listing(second=1), True), (create_listing(new=1), False), (FileListing(), False)],
)
def test_partition_of_release_0_1_0_needs_every_worker(listing, expected):
    stored = [create_partition(name) for name in ("rotated", "first", "second")]
    volumes = WorkerVolumes(stored, {"a": create_listing(first=1), "b": listing})
    assert bool(volumes.list_replaceable(stored[:1], {"first", *listing.devices})) == expected


def test_volume_of_a_concurrent_import_is_not_overwritten():
    added = import_listing(create_listing(log=1), ("a",))
    volumes = WorkerVolumes([], {"a": FileListing(), "b": create_listing(other=1)})
    assert not volumes.list_replaceable(added, {"other"})
