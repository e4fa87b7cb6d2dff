"""Local imitations of S3, GCS and Azure."""

import contextlib
import gzip
import json
import os
import re
import subprocess
import threading
from datetime import timedelta
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import boto3
import pandas as pd
import pytest
from moto.server import ThreadedMotoServer
from pyarrow import fs

from dualgap.cli.main import main
from dualgap.formats.readers import list_partition_files
from tests.formats.comparison import read_file
from tests.helpers import DUALGAP_COMMAND

CREDENTIAL, REGION = "dummy", "us-east-1"
CONTENT = b"1 1:1\n0 2:1\n"
FILES = {
    "part": CONTENT,
    "part.gz": gzip.compress(CONTENT),
    "part.csv": b"label,site\n1,a\n0,b\n",
    "part.parquet": pd.DataFrame({"label": [0, 1], "site": "a"}).to_parquet(),
}


class Bucket:
    def __init__(self, address, directory):
        self.query = f"?endpoint_override={address}&scheme=http&region={REGION}"
        self.directory = directory
        self.environment = {
            name: value
            for name, value in os.environ.items()
            if not name.startswith("AWS_") and not name.lower().endswith("_proxy")
        } | {
            "AWS_ACCESS_KEY_ID": CREDENTIAL,
            "AWS_SECRET_ACCESS_KEY": CREDENTIAL,
            "AWS_DEFAULT_REGION": REGION,
            "AWS_ENDPOINT_URL": f"http://{address}",
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_CONFIG_FILE": os.devnull,
            "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
        }

    def put_objects(self, objects):
        for key, content in objects.items():
            self.client.put_object(Bucket="logs", Key=f"ads/{key}", Body=content)

    def run_command(self, command_line, exit_status=0):
        """An argument that starts with s3:// gets the endpoint."""
        arguments = [word + self.query * word.startswith("s3://") for word in command_line.split()]
        result = subprocess.run(
            [*DUALGAP_COMMAND, *arguments],
            cwd=self.directory,
            env=self.environment,
            capture_output=True,
            text=True,
        )
        assert result.returncode == exit_status, result.stderr
        return result.stderr if exit_status else result.stdout


def write_input(directory):
    frame = pd.DataFrame({"label": [0, 1] * 30, "price": 0.5, "site": ["a/b", "c d", "e"] * 20})
    # Fixed names, because moto keeps its objects if this process sets the fixture up again.
    frame.to_parquet(directory / "table", partition_cols=["site"], basename_template="{i}.parquet")
    (directory / "table/_SUCCESS").touch()
    frame.to_csv(directory / "table/rest.csv.gz", index=False)
    for file_format in ("npz", "libsvm", "parquet"):
        options = ["--rows=200", "--features=300", "--partitions=2", f"--format={file_format}"]
        assert main(["generate", str(directory / file_format), *options]) == 0
    (directory / "delta/_delta_log").mkdir(parents=True)
    for name in ("_delta_log/0.json", "part"):
        (directory / "delta" / name).write_text("{}")


@pytest.fixture(scope="module")
def bucket(tmp_path_factory):
    """The prefix s3://logs/ads holds a copy of the local directory ads.

    requests has the method and the path of each request. Listings omit the key unlisted_key.
    A GET of a key that ends with one of unavailable_suffixes gets the status 503.
    """
    directory = tmp_path_factory.mktemp("bucket")
    (directory / "ads").mkdir()
    write_input(directory / "ads")
    server = ThreadedMotoServer("127.0.0.1", 0, verbose=False)
    server.start()
    bucket = Bucket("{}:{}".format(*server.get_host_and_port()), directory)
    bucket.requests, bucket.unlisted_key, serve_request = [], "", server._server.app
    bucket.unavailable_suffixes = ()

    def record_request(request, start_response):
        method, path = request["REQUEST_METHOD"], request["PATH_INFO"]
        bucket.requests.append((method, path))
        if method == "GET" and path.endswith(bucket.unavailable_suffixes):
            start_response("503 Service Unavailable", [("Content-Type", "application/xml")])
            return [b"<Error><Code>SlowDown</Code></Error>"]
        if not (bucket.unlisted_key and "list-type" in request["QUERY_STRING"]):
            return serve_request(request, start_response)
        body = b"".join(serve_request(request, start_response))
        entry = rb"<Contents>\s*<Key>ads/%s</Key>.*?</Contents>" % bucket.unlisted_key.encode()
        return [re.sub(entry, lambda match: b" " * len(match[0]), body, flags=re.DOTALL)]

    server._server.app = record_request
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(os, "environ", bucket.environment)
        client = boto3.Session(CREDENTIAL, CREDENTIAL, region_name=REGION).client(
            "s3", endpoint_url=bucket.environment["AWS_ENDPOINT_URL"]
        )
        client.create_bucket(Bucket="logs")
        bucket.client = client
        for path in filter(os.path.isfile, directory.rglob("*")):
            key = str(path.relative_to(directory))
            client.put_object(Bucket="logs", Key=key, Body=path.read_bytes())
    yield bucket
    server.stop()


@pytest.fixture(scope="module")
def run_on_cluster(bucket):
    options = "--directory cluster --workers 2 --metadata sqlite --import-directory s3://logs/ads"
    urls = json.loads(bucket.run_command(f"cluster start {options} --json"))["urls"]
    yield lambda line, status=0: bucket.run_command(f"{line} --cluster {urls[0]} --json", status)
    bucket.run_command("cluster stop --directory cluster")


def create_file_system(scheme, address, protocol, retry_seconds=0.1):
    if scheme == "gs":
        return fs.GcsFileSystem(
            anonymous=True,
            scheme=protocol,
            endpoint_override=address,
            retry_time_limit=timedelta(seconds=retry_seconds),
        )
    return fs.AzureFileSystem(
        "account",
        account_key="ZHVtbXk=",
        blob_storage_authority=address,
        dfs_storage_authority=address,
        blob_storage_scheme=protocol,
        dfs_storage_scheme=protocol,
    )


class StatusHandler(BaseHTTPRequestHandler):
    def send_status(self):
        self.server.access_keys += re.findall(r"Credential=(\w+)/", str(self.headers))
        self.send_response_only(self.server.status)
        self.send_header("Content-Length", "0")
        self.end_headers()

    do_GET = do_HEAD = send_status


@contextlib.contextmanager
def run_endpoint(directory, status, tls=None):
    """Yield a bucket whose requests all get status, and the list of their access keys."""
    with ThreadingHTTPServer(("127.0.0.1", 0), StatusHandler) as server:
        server.status, server.access_keys = status, []
        bucket = Bucket(f"127.0.0.1:{server.server_port}", directory)
        if tls:
            server.socket = tls.wrap_socket(server.socket, server_side=True)
            bucket.query = bucket.query.replace("scheme=http", "scheme=https")
        threading.Thread(target=server.serve_forever).start()
        try:
            yield bucket, server.access_keys
        finally:
            server.shutdown()


def count_rows(uri):
    return [read_file(path).row_count for path in list_partition_files([uri])]
