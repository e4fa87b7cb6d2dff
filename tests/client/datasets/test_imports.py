import asyncio
import math
import shutil

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from dualgap import ReadOptions, create_job_options
from dualgap.client.datasets import import_lease, local_sources
from dualgap.client.session.connection import Connection
from dualgap.errors import ConflictError, InvalidInputError, PermissionDeniedError, UnavailableError
from dualgap.ingest import file_parts, segments
from dualgap.ingest.import_planning import SourceDescription, plan_partitions
from dualgap.protocol import api
from dualgap.schema.specification import FeatureSpecification
from tests.client.primal_bounds import require_tight_primal
from tests.client.problems import create_problem, write_partitions


def count_rows(client, dataset):
    return [partition.summary.row_count for partition in client.get_dataset(dataset).partitions]


@pytest.mark.parametrize(
    ("row_counts", "expected_partitions", "expected_block_counts"),
    [
        ([18 * 10**6, 4 * 10**6] * 200, None, [400, 400]),
        ([10**7], 400, [400]),
        ([10**7] * 1000, None, [160]),
        ([10**6, 10**5] * 20, None, [1024, 223]),
        ([10**4] * 400, None, [39]),
        ([6400], None, [214]),
        ([3], None, [1]),
    ],
)
def test_block_count(row_counts, expected_partitions, expected_block_counts):
    sources = [
        SourceDescription("file", str(index), FeatureSpecification(), row_count, 0)
        for index, row_count in enumerate(row_counts)
    ]
    plans = plan_partitions(sources, [], 1.0, expected_partitions, write_sequence=0)
    sizes = [plan.rows_per_block for plan in plans.values()]
    counts = [math.ceil(rows / size) for rows, size in zip(row_counts, sizes, strict=True)]
    assert counts[: len(expected_block_counts)] == pytest.approx(expected_block_counts, rel=0.01)


def test_known_files_are_skipped_without_parsing(shared_client, tmp_path, unique_name, monkeypatch):
    first, second = write_partitions(tmp_path, 2)
    shutil.copy(first, tmp_path / "identical")
    assert len(shared_client.import_files(unique_name, [tmp_path, first]).added) == 2
    second.rename(tmp_path / "renamed")
    monkeypatch.setattr(local_sources, "write_file", None)
    result = shared_client.import_files(unique_name, tmp_path, ReadOptions(index_base=0))
    assert (len(result.added), len(result.skipped)) == (0, 2)
    with pytest.raises(ConflictError, match="negative_sampling_rate"):
        shared_client.import_files(unique_name, first, negative_sampling_rate=0.5)
    with pytest.raises(InvalidInputError, match="index_base"):
        shared_client.import_files(unique_name, first, ReadOptions(index_base=1))
    assert count_rows(shared_client, unique_name) == [200] * 2


@pytest.mark.parametrize("option", ["label_column", "weight_column"])
def test_sparse_file_with_another_target_column_is_new(
    shared_client, tmp_path, unique_name, option
):
    table = pa.table({"indices": [[0], [1]], "label": [0, 1], "other": [3, 1]})
    pq.write_table(table, tmp_path / "rows.parquet")
    (first,) = shared_client.import_files(unique_name, tmp_path).added
    options = ReadOptions(**{option: "other"})
    result = shared_client.import_files(unique_name, tmp_path, options, replace=True)
    assert result.deleted == (first,) and result.added[0].summary != first.summary
    assert shared_client.import_files(unique_name, tmp_path, options).skipped == result.added


def test_invalid_file_changes_nothing(shared_client, tmp_path, unique_name):
    paths = write_partitions(tmp_path, 3)
    shared_client.import_files(unique_name, paths[0])
    paths[2].write_text(paths[2].read_text() + "1 3:nan\n")
    with pytest.raises(InvalidInputError, match=r"part-2\.libsvm, line 201"):
        shared_client.import_files(unique_name, paths)
    assert count_rows(shared_client, unique_name) == [200]


def test_file_modified_during_import_is_refused(shared_client, tmp_path, unique_name, monkeypatch):
    (path,) = write_partitions(tmp_path, 1)

    async def append_and_write(*arguments):
        path.write_text(path.read_text() + "1 3:1\n")
        return await file_parts.write_file(*arguments)

    monkeypatch.setattr(local_sources, "write_file", append_and_write)
    with pytest.raises(InvalidInputError, match="modified"):
        shared_client.import_files(unique_name, path)
    assert unique_name not in shared_client.list_datasets()


def test_rows_in_many_segments_are_trained(shared_client, unique_name, monkeypatch):
    monkeypatch.setattr(segments, "MAX_SEGMENT_BYTES", 10_000)
    monkeypatch.setattr(segments, "RUN_ROW_COUNT", 150)
    matrix, labels = create_problem(3000)
    shared_client.import_matrix(unique_name, matrix, labels)
    version = shared_client.train_model(unique_name, unique_name, l2=np.float64(0.01))
    model = shared_client.download_model(unique_name)
    losses = np.logaddexp(0, (1 - 2 * labels) * (matrix @ model.weights + model.intercept))
    require_tight_primal(shared_client, version, losses.mean() + model.penalty, 1e-8)


def test_expired_lease_repeats_writes(shared_client, tmp_path, unique_name, monkeypatch):
    send_read, write_count, has_expired = Connection.send_read, 0, False

    async def expire_first_lease(connection, request, *arguments):
        nonlocal has_expired
        reply = await send_read(connection, request, *arguments)
        is_renewal = isinstance(request, api.OpenImport) and request.write_sequence is not None
        if is_renewal and write_count == 1 and not has_expired:
            has_expired = True
            return replace(reply, write_sequence=reply.write_sequence + 1)
        return reply

    async def stall_first_write(*arguments):
        nonlocal write_count
        write_count += 1
        if write_count == 1:
            await asyncio.Event().wait()
        return await file_parts.write_file(*arguments)

    monkeypatch.setattr(import_lease, "RENEWAL_SECONDS", 0.01)
    monkeypatch.setattr(Connection, "send_read", expire_first_lease)
    monkeypatch.setattr(local_sources, "write_file", stall_first_write)
    shared_client.import_files(unique_name, write_partitions(tmp_path, 1))
    assert write_count == 2 and count_rows(shared_client, unique_name) == [200]


def test_next_submission_deletes_abandoned_dataset(shared_client, tmp_path, unique_name):
    first, second = write_partitions(tmp_path, 2)
    names, send_write = shared_client.list_datasets().keys(), Connection.send_write

    async def fail_after_import(connection, request):
        reply = await send_write(connection, request)
        if isinstance(request, api.AddPartitions):
            raise UnavailableError("the client stops after its import")
        return reply

    with pytest.MonkeyPatch.context() as patch, pytest.raises(UnavailableError):
        patch.setattr(Connection, "send_write", fail_after_import)
        shared_client.submit_job(create_job_options(unique_name, []), first)
    assert len(shared_client.list_datasets().keys() - names) == 1
    shared_client.submit_job(create_job_options(unique_name, [], unique_name), second)
    assert shared_client.list_datasets().keys() == names
    assert shared_client.wait_for_job(unique_name).state == "certified"


def test_workers_import_shared_files_once(shared_client, shared_import_directory, unique_name):
    paths = write_partitions(shared_import_directory / unique_name, 5)
    added = shared_client.import_files(unique_name, unique_name, on_workers=True).added
    assert [part.name for part in added] == [f"{unique_name}/{path.name}" for path in paths]
    for on_workers in (True, False):
        assert not shared_client.import_files(unique_name, paths, on_workers=on_workers).added
    shared_client.train_model(unique_name, unique_name)
    assert shared_client.download_model(unique_name).metadata.row_count == 1000

    paths[0].write_text("1 1:1\n0 x\n")
    with pytest.raises(InvalidInputError, match=r"worker-\d: .*part-0\.libsvm, line 2"):
        shared_client.import_files(unique_name, unique_name, on_workers=True)
    with pytest.raises(InvalidInputError, match="no worker has files at 'missing'"):
        shared_client.import_files(unique_name, [paths[1], "missing"], on_workers=True)


def test_workers_read_only_their_import_directory(
    shared_client, shared_import_directory, tmp_path, unique_name
):
    (outside,) = write_partitions(tmp_path, 1)
    for kind, target in (("file", outside), ("directory", tmp_path)):
        (shared_import_directory / unique_name / kind).mkdir(parents=True)
        (shared_import_directory / unique_name / kind / "link").symlink_to(target)
    relative = f"../{tmp_path.name}/{outside.name}"
    for path in (outside, relative, f"{unique_name}/file", f"{unique_name}/directory"):
        with pytest.raises(PermissionDeniedError, match="import directory"):
            shared_client.import_files(unique_name, path, on_workers=True)
    assert unique_name not in shared_client.list_datasets()


def test_replacement_moves_a_window_on_workers(
    shared_client, shared_import_directory, tmp_path, unique_name
):
    paths = write_partitions(shared_import_directory / unique_name, 5)

    def replace_with(window):
        result = shared_client.import_files(unique_name, window, on_workers=True, replace=True)
        return [part.name.rpartition("/")[2] for part in result.deleted]

    shared_client.import_matrix(unique_name, [[1, 0]], [1])
    shared_client.import_files(unique_name, write_partitions(tmp_path, 6)[-1])
    assert replace_with(paths[0]) == ["matrix", "part-5.libsvm"]
    for path in paths[1:3]:
        shared_client.import_files(unique_name, path, on_workers=True)
    paths[0].unlink()
    assert replace_with(paths[1:4]) == [paths[0].name]
    assert replace_with(paths[4]) == [path.name for path in paths[1:4]]


def test_replacement_without_rows_is_refused(shared_client, tmp_path, unique_name):
    shared_client.import_files(unique_name, write_partitions(tmp_path, 1))
    (tmp_path / "empty.libsvm").touch()
    with pytest.raises(InvalidInputError, match="no rows"):
        shared_client.import_files(unique_name, tmp_path / "empty.libsvm", replace=True)
    assert count_rows(shared_client, unique_name) == [200]


def test_replacement_imports_a_file_that_a_concurrent_one_deleted(
    shared_client, tmp_path, unique_name, monkeypatch
):
    paths = write_partitions(tmp_path, 2)
    shared_client.import_files(unique_name, paths)
    send_write = Connection.send_write

    async def send_after_other_replacement(connection, request):
        monkeypatch.undo()
        await asyncio.to_thread(shared_client.import_files, unique_name, paths[1], replace=True)
        return await send_write(connection, request)

    monkeypatch.setattr(Connection, "send_write", send_after_other_replacement)
    assert shared_client.import_files(unique_name, paths[0], replace=True).added
    partitions = shared_client.get_dataset(unique_name).partitions
    assert [partition.name for partition in partitions] == [str(paths[0])]


def test_nested_lists_and_single_identity_are_accepted(shared_client, unique_name):
    (first,) = shared_client.import_matrix(unique_name, [[1, 0, 0], [0, 2, 0]], [0, 1]).added
    (second,) = shared_client.import_matrix(unique_name, [[3, 0, 0]], [1]).added
    shared_client.delete_dataset(unique_name, first.identity)
    assert shared_client.get_dataset(unique_name).partitions == (second,)
    assert second.feature_count == 3


def test_only_the_small_files_among_many_are_not_announced():
    def list_addresses(row_counts):
        sources = [
            SourceDescription("rows", str(index), FeatureSpecification(), row_count, 0)
            for index, row_count in enumerate(row_counts)
        ]
        plans = plan_partitions(sources, [], 1.0, None, 0, "leader")
        return [plan.leader_address for plan in plans.values()]

    assert list_addresses([200] * 10) == ["leader"] * 10
    assert list_addresses([200] * 300 + [10**5]) == [""] * 300 + ["leader"]
