"""A mock GCS, Azure and S3 endpoint on loopback, whose objects and faults a test sets."""

import gzip
import json
import multiprocessing
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from multiprocessing.managers import BaseManager, NamespaceProxy
from urllib.parse import parse_qs, unquote, urlsplit

import pytest

from tests.files.object_stores import FILES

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


class ServerManager(BaseManager):
    """Runs the endpoints in another process, because pyarrow holds the GIL in a GCS request."""


ServerManager.register("start_server", start_server, NamespaceProxy)


@pytest.fixture(scope="module")
def server_manager():
    with ServerManager(ctx=multiprocessing.get_context("spawn")) as manager:
        yield manager
