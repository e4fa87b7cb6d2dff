"""Workers parse the first parts of a new table while they hash it, with the same result."""

import asyncio

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from dualgap import ReadOptions
from dualgap.client.datasets.worker_scheduler import WorkerScheduler
from dualgap.errors import InvalidInputError
from dualgap.formats.parquet import MIN_PART_ROW_COUNT
from dualgap.operations.import_requests import HashWorkerFile, ImportWorkerFile, ImportWorkerPart

OPTIONS = ReadOptions(label_column="label")


def write_table(path, invalid_row=-1):
    """It has two parts, and two chunks to hash."""
    rows = np.arange(MIN_PART_ROW_COUNT + 1000)
    users, ads = np.random.default_rng(0).integers(0, 2**62, (2, len(rows)))
    labels = pa.array(rows % 2, mask=rows == invalid_row)
    table = pa.table({"label": labels, "user": users, "ad": ads})
    pq.write_table(table, path, row_group_size=2**17)
    return path


@pytest.fixture
def events(monkeypatch):
    """Record the index of each part, and each hash. After "wait", a hash waits for part 0."""

    async def record_request(self, workers, request):
        if isinstance(request, ImportWorkerPart):
            events.append(request.part_index)
        if isinstance(request, HashWorkerFile):
            for _ in range(600 if "wait" in events else 0):
                if 0 in events:
                    break
                await asyncio.sleep(0.1)
            events.append("hash")
        return await run_operation(self, workers, request)

    events, run_operation = [], WorkerScheduler.run_on_first_worker
    monkeypatch.setattr(WorkerScheduler, "run_on_first_worker", record_request)
    return events


def import_logs(disks):
    return disks.client.import_files(disks.dataset, "logs", OPTIONS, on_workers=True)


def test_first_part_precedes_the_hash_and_a_moved_file_is_not_parsed(disks, events):
    path = write_table(disks / "a/logs/rows.parquet")
    events.append("wait")
    (remote,) = import_logs(disks).added
    assert events == ["wait", 0, "hash", 1]
    (local,) = disks.client.import_files(f"{disks.dataset}-local", path, OPTIONS).added
    assert (local.identity, local.block_list) == (remote.identity, remote.block_list)
    events.clear()
    path.rename(path.with_name("moved.parquet"))
    assert not import_logs(disks).added and events == ["hash"]


def test_parts_of_a_wrong_guess_are_not_stored(disks):
    """The copy changes the guessed block size."""
    path = write_table(disks / "a/logs/rows.parquet")
    path.with_name("rows2.parquet").write_bytes(path.read_bytes())
    (remote,) = import_logs(disks).added
    (local,) = disks.client.import_files(f"{disks.dataset}-local", path, OPTIONS).added
    assert local.block_list == remote.block_list


def test_invalid_row_of_a_prefetched_part_fails_the_import(disks):
    write_table(disks / "a/logs/rows.parquet", invalid_row=400_000)
    with pytest.raises(InvalidInputError, match="row 400001:"):
        import_logs(disks)


def test_idle_worker_repeats_the_shared_file_of_a_slow_one(disks, monkeypatch):
    """The first request for the second file is delayed."""

    async def delay_request(self, workers, request):
        if isinstance(request, ImportWorkerFile) and request.file.name.endswith("1.csv"):
            node_ids.append(workers[0].node_id)
            if len(node_ids) == 1:
                await asyncio.sleep(60)
        return await run_operation(self, workers, request)

    node_ids, run_operation = [], WorkerScheduler.run_on_first_worker
    monkeypatch.setattr(WorkerScheduler, "run_on_first_worker", delay_request)
    for index in range(2):
        (path := disks / f"a/logs/{index}.csv").write_text(f"label,ad\n0,x{index}\n1,y{index}\n")
        (disks / f"b/logs/{index}.csv").hardlink_to(path)
    assert len(import_logs(disks).added) == 2
    assert len(set(node_ids)) == 2
