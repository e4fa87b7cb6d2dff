"""URIs that name one object of a mock GCS, Azure or S3 endpoint on loopback."""

import gzip
import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from multiprocessing.managers import NamespaceProxy
from types import SimpleNamespace
from urllib.parse import parse_qs, unquote, urlsplit

import pytest
from pyarrow import fs

from dualgap.errors import DualgapError, InvalidInputError, UnavailableError
from dualgap.files import locations
from dualgap.files.listing import list_partition_files
from tests.files.object_stores import (
    CONTENT,
    FILES,
    Bucket,
    ServerManager,
    count_rows,
    create_file_system,
)
from tests.files.object_stores import server_manager as server_manager

SLOW_DOWN_DOCUMENT = b"<Error><Code>SlowDown</Code><HostId>%s</HostId></Error>" % (b"x" * 300)
HTTP_DATE = "Mon, 01 Jan 2024 00:00:00 GMT"
HEADERS = {
    "Last-Modified": HTTP_DATE,
    "x-ms-creation-time": HTTP_DATE,
    "x-ms-blob-type": "BlockBlob",
    "x-ms-server-encrypted": "false",
    "x-ms-owner": "user",
    "x-ms-group": "user",
    "x-ms-permissions": "r--------",
    "x-ms-acl": "user::r--",
}


class ObjectHandler(BaseHTTPRequestHandler):
    """The Azure account has a hierarchical namespace. An S3 listing starts with an empty page."""

    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def send_body(self, status, body, headers=None):
        self.send_response_only(status)
        defaults = HEADERS | {"Content-Length": len(body), "ETag": f'"{self.server.generation}"'}
        for name, value in (defaults | (headers or {})).items():
            self.send_header(name, value)
        self.end_headers()
        if self.command == "GET":
            self.wfile.write(body)

    def describe_object(self, name):
        size = len(self.server.objects[name])
        item = {"name": name, "bucket": "logs", "size": size, "generation": self.server.generation}
        return item | ({"contentEncoding": "gzip"} if self.server.is_transcoding else {})

    def send_s3_listing(self, query):
        prefix, entries = query["prefix"][0], {}
        for name in sorted(name for name in self.server.objects if name.startswith(prefix)):
            child, separator, _ = name.removeprefix(prefix).partition("/")
            size = len(self.server.objects[name])
            entries[child, separator] = (
                f"<CommonPrefixes><Prefix>{prefix}{child}/</Prefix></CommonPrefixes>"
                if separator
                else f"<Contents><Key>{name}</Key><Size>{size}</Size></Contents>"
            )
        page = "".join(entries.values())
        if "continuation-token" not in query:
            page = "<IsTruncated>true</IsTruncated><NextContinuationToken>2</NextContinuationToken>"
        self.send_body(200, f"<ListBucketResult>{page}</ListBucketResult>".encode())

    def send_listing(self, query):
        if self.server.listing_status != 200:
            return self.send_body(self.server.listing_status, b"")
        if "list-type" in query:
            return self.send_s3_listing(query)
        if "directory" in query:  # Azure lists a file as its own child.
            entry = {"name": query["directory"][0], "lastModified": HTTP_DATE, "contentLength": "1"}
            listing = {"paths": [dict.fromkeys(["owner", "group", "permissions"], "") | entry]}
        else:
            prefix, items, prefixes = query["prefix"][0], [], set()
            for name in sorted(name for name in self.server.objects if name.startswith(prefix)):
                child, separator, remainder = name.removeprefix(prefix).partition("/")
                if separator and "delimiter" in query:
                    prefixes.add(f"{prefix}{child}/")
                if not (remainder and "delimiter" in query):
                    items.append(self.describe_object(name))
            listing = {"items": items, "prefixes": sorted(prefixes)}
        return self.send_body(200, json.dumps(listing).encode())

    def send_content(self, content):
        byte_range = self.headers["x-ms-range"] or self.headers["Range"] or "bytes=0-"
        first, last = byte_range.removeprefix("bytes=").split("-")
        start, stop = int(first), min(len(content), int(last or len(content)) + 1)
        body = content[start:stop]
        if self.headers["Range"] and not body:
            return self.send_body(416, b"")
        headers = {"Content-Range": f"bytes {start}-{stop - 1}/{len(content)}"}
        self.server.download_count += 1
        if self.server.download_count in self.server.throttled_downloads:
            return self.send_body(503, SLOW_DOWN_DOCUMENT)
        if self.server.download_count < self.server.first_failed_download:
            return self.send_body(206, body, headers if body else None)
        if self.server.download_count == self.server.truncated_download:
            self.close_connection = True
            return self.send_body(206, body[:6], headers | {"Content-Length": len(body)})
        return self.send_body(self.server.failure_status, b"")

    def handle_request(self):
        self.server.client_ports.add(self.client_address[1])
        url = urlsplit(self.path)
        query = parse_qs(url.query)
        name = unquote(url.path).partition("/logs/")[2].removeprefix("o/")
        if query.get("prefix", [name])[0].startswith(self.server.unavailable_prefixes):
            self.send_body(503, b"")
        elif "prefix" in query or "directory" in query:
            self.send_listing(query)
        elif name not in self.server.objects:
            self.send_body(200 if url.path.rstrip("/").endswith("/logs") else 404, b"")
        elif "/o/" in url.path and "alt" not in query:
            self.send_body(200, json.dumps(self.describe_object(name)).encode())
        elif self.command == "HEAD":
            self.send_body(200, self.server.objects[name])
        elif self.server.is_transcoding:
            self.send_body(200, gzip.decompress(self.server.objects[name]))
        else:
            self.send_content(self.server.objects[name])

    do_GET = do_HEAD = handle_request


def start_server():
    server = ThreadingHTTPServer(("127.0.0.1", 0), ObjectHandler)
    server.address = f"127.0.0.1:{server.server_port}"
    server.objects, server.listing_status, server.download_count = FILES, 200, 0
    server.generation, server.client_ports, server.throttled_downloads = 1, set(), ()
    server.is_transcoding, server.unavailable_prefixes = False, ()
    server.first_failed_download = server.truncated_download = float("inf")
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server


ServerManager.register("start_server", start_server, NamespaceProxy)


@pytest.fixture
def server(server_manager, monkeypatch):
    server = server_manager.start_server()
    address = server.address

    def open_file_system(origin, *_):
        # The retry limit of GCS also applies before the first attempt.
        return create_file_system(urlsplit(origin).scheme, address, "http", 0.9), "logs"

    monkeypatch.setattr(locations, "_open_file_system", open_file_system)
    return server


@pytest.mark.parametrize("scheme", ["gs", "abfs"])
@pytest.mark.parametrize("listing_status", [200, 401, 403])
def test_named_object_is_read(server, scheme, listing_status):
    server.listing_status = listing_status
    assert count_rows(f"{scheme}://logs/part") == [2]


def test_named_s3_object_needs_no_listing_permission(server, tmp_path):
    server.listing_status = 403
    Bucket(server.address, tmp_path).run_command("train s3://logs/part --output model.npz")
    assert (tmp_path / "model.npz").exists()


def test_named_hdfs_file_is_not_listed(monkeypatch):
    def get_file_info(path):
        if isinstance(path, fs.FileSelector):
            raise OSError("base_dir is a file")  # As in HadoopFileSystem, errno is unset.
        return fs.FileInfo(path, fs.FileType.File if path == "/part" else fs.FileType.NotFound)

    file_system = SimpleNamespace(type_name="hdfs", get_file_info=get_file_info)
    monkeypatch.setattr(locations, "_open_file_system", lambda *_: (file_system, "/"))
    assert list(map(str, list_partition_files(["hdfs://logs/part"]))) == ["hdfs://logs/part"]


@pytest.mark.parametrize(("content", "expected"), [(CONTENT, [2, 4]), (b"", [4])])
def test_gcs_object_does_not_hide_its_prefix(server, content, expected):
    server.objects = {"part": content, "part/child": CONTENT * 2}
    assert count_rows("gs://logs/part") == expected


def test_failed_listing_does_not_hide_a_prefix(server):
    server.listing_status = 503
    with pytest.raises(UnavailableError):
        count_rows("gs://logs/part")
    server.listing_status, server.objects = 403, {"part": b"", "part/child": CONTENT}
    with pytest.raises(InvalidInputError, match="may be a directory marker"):
        count_rows("gs://logs/part")


@pytest.mark.parametrize(
    ("name", "status", "is_truncated", "expected"),
    [("part", 503, False, 4), ("part", 503, True, 4), *((name, 403, False, 2) for name in FILES)],
)
def test_failed_gcs_download_reports_its_cause(server, name, status, is_truncated, expected):
    assert count_rows(f"gs://logs/{name}") == [2]
    server.failure_status = status
    for number in range(1, server.download_count + 1):
        server.download_count, server.first_failed_download = 0, number
        server.truncated_download = number * is_truncated
        with pytest.raises(DualgapError, match="google::cloud::Status") as error:
            count_rows(f"gs://logs/{name}")
        assert error.value.exit_status == expected, (number, error.value)
