"""Datasets that mirror a table, and the jobs on them."""

import json
import shutil
import sys

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from msgspec.structs import replace

from dualgap import ReadOptions
from dualgap.cli.main import main
from dualgap.client.datasets import partition_repair
from dualgap.client.datasets.local_sources import LocalFiles
from dualgap.errors import ConflictError, InvalidInputError, PermissionDeniedError
from dualgap.lake.tables import list_table
from dualgap.runtime.concurrency import run_blocking
from tests.lake.support import (
    add_delete_file,
    add_deletion_vector,
    commit_actions,
    create_iceberg_table,
    create_rows,
    list_actions,
    require_rows,
)


@pytest.fixture
def path(shared_import_directory, unique_name):
    path = shared_import_directory / unique_name
    write_deltalake(path, create_rows(0), configuration={"delta.enableDeletionVectors": "true"})
    return path


def test_second_snapshot_and_other_rows_need_replace(shared_client, unique_name, path, tmp_path):
    def require_conflict(location, **options):
        with pytest.raises(ConflictError, match="pass --replace"):
            shared_client.import_files(unique_name, location, **options)

    pq.write_table(create_rows(0), file := tmp_path / "rows.parquet")
    shared_client.import_files(unique_name, file)
    require_conflict(path)
    assert len(shared_client.import_files(unique_name, path, replace=True).deleted) == 1
    assert len(shared_client.import_files(unique_name, path).skipped) == 1
    write_deltalake(path, create_rows(100), mode="append")
    require_conflict(path)
    require_conflict(file)
    result = shared_client.import_files(unique_name, path, replace=True, dry_run=True)
    assert (len(result.added), shared_client.get_dataset(unique_name).snapshot.snapshot_id) == (
        1,
        0,
    )
    shared_client.import_files(unique_name, file, replace=True)
    assert shared_client.get_dataset(unique_name).snapshot is None
    require_rows(shared_client, unique_name, create_rows(0))


def test_misuse_is_refused(shared_client, unique_name, path, tmp_path):
    pq.write_table(create_rows(0), file := tmp_path / "rows.parquet")
    for paths, options, message in [
        (path, {"append": True}, "do not apply to a table"),
        (path, {"overwrite": True}, "do not apply to a table"),
        (file, {"snapshot": 0}, "--snapshot needs exactly one"),
        ([path, file], {}, "as their only FILE"),
        (next(path.glob("*.parquet")), {}, "as their only FILE"),
    ]:
        with pytest.raises(InvalidInputError, match=message):
            shared_client.import_files(unique_name, paths, **options)
    write_deltalake(path, create_rows(100), mode="append")
    first, _ = shared_client.import_files(unique_name, path).partitions
    with pytest.raises(ConflictError, match="cannot be deleted singly"):
        shared_client.delete_partitions(unique_name, keep_last=1, dry_run=True)
    with pytest.raises(ConflictError, match="cannot be deleted singly"):
        shared_client.delete_dataset(unique_name, [first.identity])
    shared_client.import_files(f"{unique_name}-old", path, snapshot=0)
    with pytest.raises(InvalidInputError, match="rows of one table would count twice"):
        shared_client.train_model(unique_name, [unique_name, f"{unique_name}-old"])


def test_absent_library_is_named(path, monkeypatch):
    monkeypatch.delitem(sys.modules, "dualgap.lake.delta", raising=False)
    monkeypatch.setitem(sys.modules, "deltalake", None)
    with pytest.raises(InvalidInputError, match=r"pip install 'dualgap\[delta\]'"):
        list_table(path, None)


def test_versions_record_their_snapshots(shared_cluster, shared_client, unique_name, path, capsys):
    def run_command(command_line):
        assert main([*command_line.split(), "--cluster", shared_cluster.url, "--json"]) == 0
        return json.loads(capsys.readouterr().out)

    write_deltalake(path, create_rows(100), mode="append")
    for number in (0, 1):
        fields = run_command(f"import {path} --dataset {unique_name} --replace --snapshot {number}")
        assert (fields["table"], fields["snapshot"]) == (str(path), number)
        run_command(f"train --dataset {unique_name} --model {unique_name} --warm-start")
        (snapshot,) = run_command(f"version show --model {unique_name}")["snapshots"]
        assert snapshot == {
            "table_format": "delta",
            "location": str(path),
            "table_id": DeltaTable(path).metadata().id,
            "snapshot_id": number,
        }
    assert run_command(f"dataset show {unique_name}")["snapshot"] == 1
    run_command(f"audit --model {unique_name}")
    run_command(f"train {path} --model {unique_name}-direct")
    promoted = shared_client.promote_version(f"{unique_name}-served", f"{unique_name}-direct")
    assert promoted.snapshots == shared_client.get_version(unique_name).snapshots


@pytest.mark.parametrize("on_workers", [False, True])
def test_window_labels_and_attributes_apply(shared_client, unique_name, path, on_workers):
    def create_hour(hour):
        rows = create_rows(100 * hour, hour=hour)
        rows = rows.append_column("conversion", pc.bit_wise_and(rows["id"], 1))
        rows = rows.append_column("dt", pa.array(["2026-01-01"] * len(rows)))
        return rows.append_column("hour", pa.array([hour] * len(rows))).drop_columns("time")

    def import_table(options, **arguments):
        return shared_client.import_files(
            unique_name, path, options, on_workers=on_workers, **arguments
        )

    shutil.rmtree(path)
    options = ReadOptions(time_column="dt", ignore_columns=("conversion",))
    for hour in range(4):
        write_deltalake(path, create_hour(hour), mode="append", partition_by=["dt", "hour"])
        result = import_table(options, replace=True, window="2h")
        assert (len(result.added), result.expired_file_count) == (1, max(0, hour - 1))
    for file in path.glob("*/hour=[01]/*"):  # Expired files are not read again.
        file.unlink()
    assert import_table(options).min_interval == result.min_interval
    shutil.rmtree(path)
    hours = pa.concat_tables(map(create_hour, (2, 3)))
    write_deltalake(path, hours, partition_by=["dt", "hour"])
    import_table(options, replace=True)
    options = replace(options, extra_label_columns=("conversion",), attribute_columns=("market",))
    assert len(import_table(options).added) == 2
    require_rows(shared_client, unique_name, hours, replace(options, time_column="dt,hour"))
    version = shared_client.train_model(
        unique_name,
        unique_name,
        label_column="conversion",
        where="market=03,a/b %20=",
        half_life="1h",
    )
    assert version.certified
    assert version.snapshots == (shared_client.get_dataset(unique_name).snapshot,)


@pytest.mark.parametrize("on_workers", [False, True])
def test_unchanged_file_is_read_only_to_restore_its_partition(
    shared_client, unique_name, path, monkeypatch, on_workers
):
    async def report_damage(_, partitions, needs_confirmation):
        return [(part, None) for part in partitions]

    def import_table():
        return shared_client.import_files(unique_name, path, on_workers=on_workers, replace=True)

    import_table()
    (file,) = path.glob("*.parquet")
    file.rename(hidden := path / "hidden")
    assert len(import_table().skipped) == 1
    hidden.rename(file)
    monkeypatch.setattr(partition_repair, "find_damaged_partitions", report_damage)
    assert len(import_table().restored) == 1
    require_rows(shared_client, unique_name, create_rows(0))


def test_slower_import_does_not_restore_an_earlier_snapshot(
    shared_cluster, shared_client, unique_name, path, monkeypatch
):
    async def describe_before_other_import(*arguments):
        await describe_files(*arguments)
        monkeypatch.undo()
        write_deltalake(path, create_rows(100), mode="overwrite")
        command = f"import {path} --dataset {unique_name} --cluster {shared_cluster.url}"
        assert await run_blocking(main, command.split()) == 0

    describe_files = LocalFiles.describe_files
    monkeypatch.setattr(LocalFiles, "describe_files", describe_before_other_import)
    assert shared_client.import_files(unique_name, path, replace=True).snapshot.snapshot_id == 1
    require_rows(shared_client, unique_name, create_rows(100))


def test_delta_table_object_stands_for_its_loaded_version(shared_client, unique_name, path):
    table = DeltaTable(path.rename(path.with_name(f"{unique_name} clicks")))
    write_deltalake(table, create_rows(100), mode="append")
    assert shared_client.import_table(unique_name, table).snapshot.snapshot_id == 1
    table.load_as_version(0)
    shared_client.import_table(unique_name, table, replace=True)
    require_rows(shared_client, unique_name, create_rows(0))


def test_workers_and_client_store_the_same_partitions(shared_client, unique_name, path):
    add_deletion_vector(path, [1, 2])
    table = create_iceberg_table(path.with_name(f"{unique_name}-iceberg"), create_rows(0).schema)
    table.append(create_rows(0))
    add_delete_file(table, {next(iter(table.scan().plan_files())).file.file_path: [1, 2]})
    for name in (unique_name, table.metadata_location.removeprefix(f"{path.parent.as_uri()}/")):
        shared_client.import_files(unique_name, name, on_workers=True, replace=True)
        require_rows(shared_client, unique_name, create_rows(0).take([0, *range(3, 60)]))
        assert len(shared_client.import_files(unique_name, path.parent / name).skipped) == 1


def test_workers_refuse_files_outside_their_directory(shared_client, unique_name, path, tmp_path):
    add = list_actions(path, "add")[0]
    shutil.copy(path / add["path"], outside := tmp_path / "outside.parquet")
    commit_actions(path, {"add": add | {"path": outside.as_uri()}})
    with pytest.raises(PermissionDeniedError, match="outside the import directory"):
        shared_client.import_files(unique_name, path, on_workers=True)
    assert len(shared_client.import_files(unique_name, path).added) == 2


def test_workers_must_have_one_table(disks):
    write_deltalake(disks / "a/logs/table", create_rows(0))
    shutil.copytree(disks / "a/logs/table", disks / "b/logs/table")
    write_deltalake(disks / "b/logs/table", create_rows(100), mode="append")
    assert disks.import_files("logs/table", snapshot=0) == [60]
    write_deltalake(disks / "c/logs/table", create_rows(200))
    with pytest.raises(InvalidInputError, match="the workers have different tables"):
        disks.import_files("logs/table")


@pytest.mark.parametrize("on_workers", [False, True])
def test_new_feature_is_read_from_the_files_that_have_it(
    shared_client, unique_name, path, on_workers
):
    def mirror_table(columns, crosses=()):
        options = ReadOptions(feature_columns=columns, crosses=crosses)
        location = unique_name if on_workers else path
        result = shared_client.import_files(
            unique_name, location, options, on_workers=on_workers, replace=True
        )
        require_rows(shared_client, unique_name, pa.table(DeltaTable(path).scan()), options)
        return len(result.added), len(result.skipped), len(result.deleted)

    shutil.rmtree(path)
    write_deltalake(path, create_rows(0, 2).slice(1), partition_by="market")
    rows = create_rows(100, 1).append_column("Device", pa.array(["a"]))
    write_deltalake(path, rows, mode="append", schema_mode="merge")
    assert mirror_table(("id",)) == (2, 0, 0)
    assert mirror_table(("id", "device")) == (1, 1, 1)
    assert mirror_table(("id", "device", "user")) == (2, 0, 2)
    assert mirror_table(columns := ("id", "device", "user", "market")) == (2, 0, 2)
    assert mirror_table(columns, (("id", "device"),)) == (1, 1, 1)
    assert mirror_table(columns, (("id", "device"),)) == (0, 2, 0)
