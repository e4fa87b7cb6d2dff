"""Tables and unchanged files on an S3 server on loopback."""

import json
import time
from unittest import mock

import pytest
from deltalake import write_deltalake
from pyiceberg.catalog.sql import SqlCatalog

from dualgap import ReadOptions
from dualgap.files.locations import parse_location
from dualgap.ingest import source_files
from dualgap.ingest.source_files import MIN_OBJECT_AGE_SECONDS, describe_file
from tests.files.object_stores import CREDENTIAL, REGION
from tests.files.object_stores import bucket as bucket
from tests.files.object_stores import run_on_cluster as run_on_cluster
from tests.ingest.support import format_rows
from tests.lake.support import add_delete_file, add_deletion_vector, create_rows


@pytest.fixture(params=["", "--on-workers"])
def import_prefix(bucket, run_on_cluster, unique_name, request):
    option = request.param

    def import_prefix(options="", status=0, uri=f"s3://logs/ads/{unique_name}"):
        """Return the row count, and the names of the objects that were requested."""
        bucket.requests.clear()
        command = f"import {uri} --dataset {unique_name} {option} {options}"
        output = run_on_cluster(command, status)
        names = {path.rpartition("/")[2] for _, path in bucket.requests}
        return output if status else json.loads(output)["row_count"], names

    return import_prefix


def select_data_files(names):
    return {name for name in names if name.endswith(".parquet")}


@pytest.fixture
def upload_table(bucket, unique_name, tmp_path):
    def upload_table():
        files = (file for file in tmp_path.rglob("*") if file.is_file())
        bucket.put_objects(
            {f"{unique_name}/{file.relative_to(tmp_path)}": file.read_bytes() for file in files}
        )

    return upload_table


def test_outage_in_a_delta_log_is_no_invalid_input(
    bucket, import_prefix, upload_table, unique_name, tmp_path, monkeypatch
):
    write_deltalake(tmp_path, create_rows(0))
    upload_table()
    with monkeypatch.context() as patch:
        patch.setattr(bucket, "unavailable_suffixes", (".json",))
        assert "cannot read" in import_prefix(status=4)[0]
    assert import_prefix(uri=f"s3://logs/ads/{unique_name}/_delta_log")[0] == 60


def test_delta_table_is_mirrored(import_prefix, upload_table, tmp_path):
    configuration = {"delta.enableDeletionVectors": "true"}
    write_deltalake(tmp_path, create_rows(0), partition_by="market", configuration=configuration)
    upload_table()
    row_count, names = import_prefix()
    assert (row_count, len(select_data_files(names))) == (60, 4)
    assert not select_data_files(import_prefix()[1])
    add_deletion_vector(tmp_path, [1, 2])
    upload_table()
    row_count, names = import_prefix("--replace")
    assert (row_count, len(select_data_files(names))) == (58, 1)
    assert import_prefix("--replace --snapshot 0")[0] == 60


def test_iceberg_table_is_mirrored(bucket, import_prefix, unique_name, tmp_path):
    properties = {"s3.endpoint": bucket.environment["AWS_ENDPOINT_URL"], "s3.region": REGION}
    properties |= {"s3.access-key-id": CREDENTIAL, "s3.secret-access-key": CREDENTIAL}
    catalog = SqlCatalog("test", uri=f"sqlite:///{tmp_path}/catalog", **properties)
    catalog.create_namespace("logs")
    location = f"s3a://logs/ads/{unique_name}"
    table = catalog.create_table("logs.clicks", create_rows(0).schema, location)
    table.append(create_rows(0))
    add_delete_file(table, {next(iter(table.scan().plan_files())).file.file_path: [1, 2]})
    assert table.metadata_location.rpartition("/")[2] in import_prefix("", 2)[0]
    assert import_prefix(f"--snapshot {table.current_snapshot().snapshot_id}")[0] == 58
    assert not select_data_files(import_prefix(uri=table.metadata_location)[1])
    table.append(create_rows(100))
    row_count, names = import_prefix("--replace", uri=table.metadata_location)
    assert (row_count, len(select_data_files(names))) == (118, 1)


def test_unchanged_objects_are_only_listed(bucket, import_prefix, unique_name):
    def put_rows(name, content):
        bucket.put_objects({f"{unique_name}/{name}": content})

    put_rows("part-1", format_rows(5))
    put_rows("part-2", b"1 7:1\n0 8:1\n")
    time.sleep(MIN_OBJECT_AGE_SECONDS)
    assert import_prefix()[0] == 7
    put_rows("part-3", format_rows(9))
    row_count, names = import_prefix()
    assert (row_count, {name for name in names if "part" in name}) == (16, {"part-3"})
    assert "does not apply" in import_prefix("--label-column click", 2)[0]
    put_rows("part-2", b"0 7:1\n1 8:1\n")
    assert "--overwrite" in import_prefix("", 2)[0]


def test_object_that_could_change_within_its_second_is_read_again(bucket, monkeypatch):
    for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_EC2_METADATA_DISABLED"):
        monkeypatch.setenv(name, bucket.environment[name])
    bucket.put_objects({"recent": format_rows(5)})
    path = parse_location(f"s3://logs/ads/recent{bucket.query}")
    for age, has_key in ((1.5, False), (MIN_OBJECT_AGE_SECONDS, True)):
        clock = mock.Mock(**{"time.return_value": path.stat().st_mtime + age})
        monkeypatch.setattr(source_files, "time", clock)
        assert bool(describe_file(path, "", ReadOptions()).read_key) == has_key
