"""Reads through URIs of the mock GCS, Azure and S3 endpoints on loopback."""

import gzip
import io
import multiprocessing
import subprocess
import sys
from pathlib import Path

import numpy as np
import pandas as pd
import pytest

from dualgap import load_model, predict_files
from dualgap.errors import InvalidInputError, UnavailableError
from dualgap.files.listing import list_partition_files
from dualgap.files.locations import parse_location
from dualgap.files.remote_file import HIDDEN_S3_STATUS_MESSAGE, iterate_with_retries
from dualgap.formats import parquet
from dualgap.ingest.source_files import describe_file
from dualgap.schema.specification import ReadOptions
from dualgap.worker.file_listing import create_listing
from tests.files.object_server import server_manager as server_manager
from tests.files.object_stores import CONTENT, FILES, Bucket, count_rows
from tests.formats.comparison import assert_rows_equal, read_file

URIS = {
    "s3": "s3://logs/{name}?scheme=http&endpoint_override={address}&region=us-east-1",
    "gs": "gs://anonymous@logs/{name}?scheme=http&endpoint_override={address}&retry_limit_seconds=2",
    "abfs": "abfs://account@{address}/logs/{name}?enable_tls=false&credential_kind=anonymous",
}


@pytest.fixture
def server(server_manager, monkeypatch):
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "dummy")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "dummy")
    return server_manager.start_server()


def format_uri(server, scheme, name):
    return URIS[scheme].format(name=name, address=server.address)


def create_archive(row_count):
    stream, labels = io.BytesIO(), np.arange(row_count) % 2
    arrays = {"data": np.ones(row_count), "indices": labels, "indptr": np.arange(row_count + 1)}
    np.savez(stream, **arrays, shape=[row_count, 2], labels=labels)
    return stream.getvalue()


@pytest.mark.parametrize("scheme", ["gs", "abfs"])
@pytest.mark.parametrize("name", [*FILES, "part.npz"])
def test_object_is_read_like_a_local_file(server, tmp_path, scheme, name):
    server.objects = FILES | {"part.npz": create_archive(2)}
    (tmp_path / name).write_bytes(server.objects[name])
    uri = format_uri(server, scheme, name)
    expected = describe_file(tmp_path / name, name, ReadOptions()).content_digest
    assert describe_file(parse_location(uri), name, ReadOptions()).content_digest == expected
    assert count_rows(uri) == [2]


@pytest.mark.parametrize("markers", [[], ["day/", "day/a/", "day/b/c/"], ["day", "day/a", "day/b"]])
def test_gcs_prefix_is_read_recursively(server, markers):
    names = ["day/a/1", "day/a/2", "day/b/c/3", "day/d", "day/d/5", "day/_temporary/6", "days/7"]
    objects = {name: CONTENT * count for count, name in enumerate(names, 1)}
    server.objects = objects | dict.fromkeys(markers, b"")
    assert count_rows(format_uri(server, "gs", "day")) == [2, 4, 6, 8, 10]


@pytest.mark.parametrize(
    ("name", "message"), [("day/_delta_log/0.json", "Delta Lake"), ("day//part", "have an empty")]
)
def test_unreadable_gcs_layout_is_refused(server, name, message):
    server.objects = {"day/part": CONTENT, name: CONTENT}
    with pytest.raises(InvalidInputError, match=message):
        list_partition_files([format_uri(server, "gs", "day")])


@pytest.mark.parametrize(("status", "error"), [(503, UnavailableError), (403, InvalidInputError)])
def test_failed_gcs_listing_is_not_a_missing_prefix(server, status, error):
    server.objects, server.listing_status = {"day/part": CONTENT}, status
    with pytest.raises(error, match="google::cloud::Status"):
        list_partition_files([format_uri(server, "gs", "day")])
    directory = parse_location(format_uri(server, "gs", ""))
    with pytest.raises(error, match="google::cloud::Status"):
        create_listing(directory, ("day",))
    server.listing_status = 200
    listing = create_listing(directory, ("day", "absent"))
    assert ([file.resolved for file in listing.files], listing.empty_paths) == (
        ["day/part"],
        ("absent",),
    )


@pytest.mark.parametrize("scheme", URIS)
def test_scoring_refuses_an_object_that_is_replaced_meanwhile(server, tmp_path, scheme):
    (tmp_path / "part").write_bytes(CONTENT)
    Bucket(server.address, tmp_path).run_command("train part --output model.npz")
    model, uri = load_model(tmp_path / "model.npz"), format_uri(server, scheme, "part")
    server.listing_status = 403
    assert sum(map(len, predict_files(uri, model))) == 2
    predictions = predict_files(uri, model)
    next(predictions)
    server.generation = 2
    with pytest.raises(InvalidInputError, match="was modified while it was read"):
        list(predictions)


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
@pytest.mark.parametrize("scheme", ["s3", "gs"])
def test_forked_child_opens_its_own_connection(server, scheme):
    uri = format_uri(server, scheme, "part")
    parse_location(uri).stat()
    parent_ports, server.client_ports = server.client_ports, set()
    child = multiprocessing.get_context("fork").Process(target=parse_location(uri).stat)
    child.start()
    child.join()
    assert child.exitcode == 0
    assert server.client_ports
    assert not server.client_ports & parent_ports


def require_fork_refusal(uri):
    for _ in range(2):
        with pytest.raises(InvalidInputError, match=r"forked .* 'spawn'"):
            count_rows(uri)


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_forked_child_refuses_the_azure_connections_of_its_parent(server):
    uri = format_uri(server, "abfs", "part")
    assert count_rows(uri) == [2]
    server.client_ports = set()
    child = multiprocessing.get_context("fork").Process(target=require_fork_refusal, args=[uri])
    child.start()
    child.join()
    assert (child.exitcode, server.client_ports) == (0, set())
    assert count_rows(uri) == [2]


def test_forked_child_reads_from_azure_if_its_parent_has_not(server):
    program = """
import os, sys
from tests.files.object_stores import count_rows
assert count_rows(sys.argv[1]) == [2]
if process_id := os.fork():
    assert os.waitpid(process_id, 0)[1] == 0
assert count_rows(sys.argv[2]) == [2]
if not process_id:
    os._exit(0)
"""
    uris = [format_uri(server, scheme, "part") for scheme in ("gs", "abfs")]
    subprocess.run(
        [sys.executable, "-c", program, *uris], cwd=Path(__file__).parents[2], check=True
    )


def test_outage_while_opening_an_archive_is_not_invalid_input(server):
    server.objects, server.listing_status = {"part.npz": create_archive(2)}, 403
    # The first download detects the format, and the second reads the end of the archive.
    server.first_failed_download, server.failure_status = 2, 503
    with pytest.raises(UnavailableError):
        count_rows(format_uri(server, "s3", "part.npz"))


def test_transcoded_gcs_object_is_not_identified_by_its_first_bytes(server):
    server.objects, server.is_transcoding = {"part": gzip.compress(CONTENT * 100)}, True
    uri = format_uri(server, "gs", "part")
    assert count_rows(uri) == [200]
    with pytest.raises(InvalidInputError, match="Content-Encoding"):
        describe_file(parse_location(uri), "part", ReadOptions())


@pytest.mark.parametrize("scheme", ["s3", "gs"])
def test_outage_does_not_hide_the_table_log_of_a_parent(server, scheme):
    server.objects, server.listing_status = {"table/day=1/part": CONTENT}, 403
    uri = format_uri(server, scheme, "table/day=1/part")
    assert count_rows(uri) == [2]
    server.unavailable_prefixes = ("table/_delta_log",)
    with pytest.raises(UnavailableError):
        list_partition_files([uri])


def test_empty_first_page_does_not_hide_an_s3_prefix(server):
    server.objects = {"day/part": CONTENT, "table/part": CONTENT, "table/_delta_log/0.json": b"{}"}
    assert count_rows(format_uri(server, "s3", "day")) == [2]
    for name, message in [("table", "Delta"), ("table/part", "Delta"), ("absent", "No such file")]:
        with pytest.raises(InvalidInputError, match=message):
            count_rows(format_uri(server, "s3", name))


@pytest.mark.parametrize("name", [*FILES, "part.npz"])
def test_throttled_s3_read_of_any_length_is_retried(server, name):
    server.objects = FILES | {"part.npz": create_archive(2)}
    uri = format_uri(server, "s3", name)
    assert count_rows(uri) == [2]
    for number in range(1, server.download_count + 1):
        server.download_count, server.throttled_downloads = 0, [number]
        assert count_rows(uri) == [2], number


@pytest.mark.parametrize("max_whole_group_value_count", [0, 10**6])
def test_throttled_s3_read_of_a_column_chunk_is_retried(
    server, monkeypatch, max_whole_group_value_count
):
    """The file exceeds the 64 KiB that pyarrow reads with its footer."""
    monkeypatch.setattr(parquet, "MAX_WHOLE_GROUP_VALUE_COUNT", max_whole_group_value_count)
    frame = pd.DataFrame({"label": 1, "ignored": np.random.default_rng(0).random(20000), "x": 0.5})
    server.objects = {"part": frame.to_parquet(row_group_size=10000)}
    uri = format_uri(server, "s3", "part")
    expected = read_file(uri, ignore_columns=("ignored",))
    for number in range(1, server.download_count + 1):
        server.download_count, server.throttled_downloads = 0, [number]
        assert_rows_equal(read_file(uri, ignore_columns=("ignored",)), expected)


def test_retry_yields_each_item_once():
    errors = [OSError(HIDDEN_S3_STATUS_MESSAGE)]

    def read_items():
        yield 1
        if errors:
            raise errors.pop()
        yield 2

    assert list(iterate_with_retries(read_items)) == [1, 2]


def test_persistent_throttling_of_a_short_s3_read_is_an_outage(server):
    server.throttled_downloads = range(1000)
    with pytest.raises(UnavailableError):
        count_rows(format_uri(server, "s3", "part"))


def test_truncated_archive_is_not_reported_with_the_error_of_the_caller(tmp_path):
    (path := tmp_path / "part.npz").write_bytes(create_archive(2)[:-30])
    try:
        (tmp_path / "absent").read_bytes()
    except FileNotFoundError:
        with pytest.raises(InvalidInputError, match=r"part\.npz: cannot decode"):
            count_rows(path)


@pytest.mark.parametrize("name", ["day", "day/x"])
@pytest.mark.parametrize("has_child", [False, True])
def test_gcs_object_beside_its_directory_marker_is_read(server, name, has_child):
    children = {"day/x/y": CONTENT * 2} if has_child else {}
    server.objects = {"day/x": CONTENT, "day/x/": b""} | children
    assert count_rows(format_uri(server, "gs", name)) == [2, 4][: 1 + has_child]


@pytest.mark.parametrize("name", ["part.parquet", "part.npz"])
def test_transcoded_gcs_binary_file_is_refused_with_its_cause(server, name):
    content = (FILES | {"part.npz": create_archive(2)})[name]
    server.objects, server.is_transcoding = {name: gzip.compress(content)}, True
    with pytest.raises(InvalidInputError, match="Content-Encoding"):
        count_rows(format_uri(server, "gs", name))
