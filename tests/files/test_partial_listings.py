"""An object that a listing omits has not been removed."""

import json

import pytest

from dualgap.protocol.file_paths import find_relative_name
from tests.files.object_stores import bucket as bucket
from tests.files.object_stores import run_on_cluster as run_on_cluster
from tests.ingest.support import format_rows


@pytest.mark.parametrize("named_path", ["s3://logs/", "s3://logs"])
def test_object_is_inside_the_root_of_its_bucket(named_path):
    assert find_relative_name("s3://logs/day/hour", {named_path}).lstrip("/") == "day/hour"
    assert find_relative_name("s3://logs-2/hour", {named_path}) is None


@pytest.mark.parametrize("options", ["", "--on-workers --missing delete"])
def test_replacement_deletes_only_the_partitions_of_absent_objects(
    bucket, run_on_cluster, unique_name, monkeypatch, options
):
    command = f"import s3://logs/ads/{unique_name} --dataset {unique_name} --replace {options}"
    objects = {f"{unique_name}/hour-{count}": format_rows(count) for count in (10, 20)}
    bucket.put_objects(objects)
    run_on_cluster(command)
    monkeypatch.setattr(bucket, "unlisted_key", key := f"{unique_name}/hour-10")
    assert "the listing of its directory has omitted it" in run_on_cluster(command, 4)
    assert json.loads(run_on_cluster(f"dataset show {unique_name}"))["row_count"] == 30
    bucket.client.delete_object(Bucket="logs", Key=f"ads/{key}")
    assert json.loads(run_on_cluster(command))["row_count"] == 20
