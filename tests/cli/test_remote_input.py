"""Input from an S3 server on loopback.

The commands run as processes with dummy credentials, an explicit endpoint and no metadata service,
so that they contact no other address.
"""

import json
import subprocess
import sys

import pytest

from dualgap.errors import InvalidInputError
from dualgap.files.locations import format_location, parse_location
from tests.files.object_stores import bucket as bucket
from tests.files.object_stores import run_on_cluster as run_on_cluster
from tests.ingest.support import format_rows


@pytest.mark.parametrize("name", ["table", "npz", "libsvm", "parquet"])
def test_remote_files_are_the_same_partitions_as_local_ones(run_on_cluster, name):
    fields = json.loads(run_on_cluster(f"import s3://logs/ads/{name} --dataset {name}"))
    assert fields["added_row_count"] == (120 if name == "table" else 200)
    assert "endpoint_override" not in run_on_cluster(f"dataset show {name}")
    run_on_cluster(f"import s3://logs/ads/{name} --on-workers --dataset workers-{name}")
    for dataset in (name, f"workers-{name}"):
        local_fields = json.loads(run_on_cluster(f"import ads/{name} --dataset {dataset}"))
        assert local_fields["skipped_partition_count"] == fields["added_partition_count"]
        assert local_fields["row_count"] == fields["added_row_count"]


def test_export_writes_to_a_uri(bucket, run_on_cluster):
    run_on_cluster("import ads/libsvm --dataset exported")
    run_on_cluster("train --dataset exported --model exported")
    names = [f"model.{suffix}" for suffix in ("npz", "parquet", "sparse")]
    for name in names:
        run_on_cluster(f"export --model exported --output s3://logs/models/{name}")
        run_on_cluster(f"export --model exported --output exported-{name}")
        content = bucket.client.get_object(Bucket="logs", Key=f"models/{name}")["Body"].read()
        assert content == (bucket.directory / f"exported-{name}").read_bytes()
    listing = bucket.client.list_objects_v2(Bucket="logs", Prefix="models/")["Contents"]
    assert [item["Key"] for item in listing if item["Size"]] == [f"models/{name}" for name in names]
    message = run_on_cluster("export --model exported --output s3://absent/model.sparse", 2)
    assert "s3://absent/model.sparse: cannot write" in message
    assert "endpoint_override" not in message


INTERRUPTED_PROGRAM = """
import sys
from dualgap.files.locations import parse_location

with parse_location(sys.argv[1]).open_output() as stream:
    stream.write(b"partial")
    sys.exit(7)
"""


def test_interrupted_output_keeps_the_previous_object(bucket):
    bucket.put_objects({"interrupted/model": b"previous"})
    uri = f"s3://logs/ads/interrupted/model{bucket.query}"
    command = sys.executable, "-c", INTERRUPTED_PROGRAM, uri
    assert subprocess.run(command, env=bucket.environment).returncode == 7
    listing = bucket.client.list_objects_v2(Bucket="logs", Prefix="ads/interrupted/")["Contents"]
    assert [item["Size"] for item in listing if item["Size"]] == [len(b"previous")]


def test_remote_files_train_and_score(bucket):
    bucket.run_command("train s3://logs/ads/table --features 999 --workers 1")
    for command in ("predict", "evaluate"):
        expected = bucket.run_command(f"{command} ads/table --weights model.npz")
        assert bucket.run_command(f"{command} s3://logs/ads/table --weights model.npz") == expected


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ("s3://logs/absent", "s3://logs/absent: cannot read: No such file"),
        ("s3://logs/ads/delta/part", "Delta Lake"),
        ("absent --on-workers", "no worker has files"),
        ("s3://other/ads --on-workers", "outside the import directory"),
        ("s3://logs/ads/../other --on-workers", "outside the import directory"),
        ("/ads/../other --on-workers", "outside the import directory"),
    ],
)
def test_unusable_location_is_refused(run_on_cluster, arguments, message):
    assert message in run_on_cluster(f"import {arguments} --dataset refused", 2)


@pytest.mark.parametrize("path", ["s3://logs/ads/marked/day-1/", "marked/day-1 --on-workers"])
def test_directory_marker_is_no_file(bucket, run_on_cluster, unique_name, path):
    bucket.put_objects({"marked": b"", "marked/day-1": b"", "marked/day-1/part": format_rows(5)})
    for arguments in (path, path.replace("/day-1", "")):
        fields = json.loads(run_on_cluster(f"import {arguments} --dataset {unique_name}"))
        assert (fields["partition_count"], fields["row_count"]) == (1, 5)


@pytest.mark.parametrize("path", ["s3://logs/ads/shared/day-1", "shared/day-1 --on-workers"])
def test_object_does_not_hide_the_prefix_of_its_name(bucket, run_on_cluster, unique_name, path):
    bucket.put_objects({"shared/day-1": format_rows(2), "shared/day-1/part": format_rows(5)})
    for arguments in (path, path.replace("/day-1", "")):
        fields = json.loads(run_on_cluster(f"import {arguments} --dataset {unique_name}"))
        assert (fields["partition_count"], fields["row_count"]) == (2, 7)


@pytest.mark.parametrize("segment", ["", "."])
def test_key_with_an_unreadable_segment_is_refused(bucket, run_on_cluster, unique_name, segment):
    bucket.put_objects({f"{unique_name}/{name}": format_rows(5) for name in ("a", f"{segment}/b")})
    message = run_on_cluster(f"import s3://logs/ads/{unique_name} --dataset refused", 2)
    assert f"{unique_name}/{segment}/' have an empty" in message


def test_deleted_object_keeps_its_partition_until_a_deletion_is_stated(bucket, run_on_cluster):
    def count_rows(options):
        return json.loads(run_on_cluster(f"{command} {options}"))["row_count"]

    command = "import window --on-workers --replace --dataset window"
    bucket.put_objects({f"window/{count}": format_rows(count) for count in (1, 2)})
    assert count_rows("") == 3
    bucket.client.delete_object(Bucket="logs", Key="ads/window/1")
    bucket.put_objects({"window/3": format_rows(3)})
    assert "window/1" in run_on_cluster(command, 2)
    assert (count_rows("--missing keep"), count_rows("--missing delete")) == (6, 5)


OVERWRITING_PROGRAM = """
import sys
from dualgap.files import locations
from dualgap.schema import specification
from dualgap.ingest.source_files import describe_file, encode_file, inspect_file
from dualgap.ingest.import_planning import plan_partitions
from dualgap.rows.packed.dictionary import EMPTY_DICTIONARY

path, options = locations.parse_location(sys.argv[1]), specification.ReadOptions()
(plan,) = plan_partitions([describe_file(path, "part", options)], [], 1.0, None, 0).values()
file_system, key = path._locate()
with file_system.open_output_stream(key) as file:
    file.write(b"1 2:1")
path = locations.parse_location(sys.argv[1])  # As if both versions had one modification time.
list(encode_file(path, inspect_file(path, "part"), options, plan, EMPTY_DICTIONARY, 1))
"""


def test_object_overwritten_within_one_second_is_refused(bucket):
    bucket.put_objects({"overwritten": b"1 1:1"})
    command = sys.executable, "-c", OVERWRITING_PROGRAM, f"s3://logs/ads/overwritten{bucket.query}"
    result = subprocess.run(command, env=bucket.environment, capture_output=True, text=True)
    assert "was modified during the import" in result.stderr


def test_uris_are_parsed_without_connecting(tmp_path):
    assert parse_location(tmp_path.as_uri()) == tmp_path
    location = parse_location("s3://logs/ads?region=x") / "site=a%2Fb?"
    assert parse_location(format_location(location)) == location
    with pytest.raises(InvalidInputError, match="must not contain a password"):
        parse_location("s3://key:secret@logs/ads")
