"""Credentials, authorities and outages of an S3 endpoint on loopback that has no objects."""

import socket
import ssl
import subprocess
import sys

import pytest

from dualgap.cluster.certificates import create_certificates
from dualgap.errors import DualgapError, InvalidInputError
from dualgap.formats.readers import list_partition_files
from dualgap.ingest.parser_pool import ListFiles, ParserPool
from dualgap.transport.tls import AUTHORITY_FILE, load_tls
from tests.files.object_stores import Bucket, run_endpoint
from tests.transport.echo_service import run_on_uvloop

RENEWING_PROGRAM = """
import contextlib, os, sys
from dualgap import Client
from dualgap.errors import InvalidInputError

for os.environ["AWS_ACCESS_KEY_ID"] in "first", "second":
    with Client(sys.argv[1]) as client, contextlib.suppress(InvalidInputError):
        client.import_files("absent", sys.argv[2])
"""


def test_each_import_uses_the_current_credentials(tmp_path, shared_cluster):
    with run_endpoint(tmp_path, 404) as (bucket, access_keys):
        uri = f"s3://logs/part{bucket.query}"
        command = sys.executable, "-c", RENEWING_PROGRAM, shared_cluster.url, uri
        subprocess.run(command, env=bucket.environment, check=True)
    assert list(dict.fromkeys(access_keys)) == ["first", "second"]


def test_parsers_trust_the_authorities_of_ssl_cert_file(tmp_path, shared_cluster):
    create_certificates(tmp_path)
    tls = load_tls(tmp_path).server
    tls.verify_mode = ssl.CERT_NONE
    command = f"import s3://logs/part --dataset absent --cluster {shared_cluster.url}"
    with run_endpoint(tmp_path, 404, tls) as (bucket, _):
        assert "certificate" in bucket.run_command(command, 2)
        bucket.environment["SSL_CERT_FILE"] = str(tmp_path / AUTHORITY_FILE)
        assert "No such file" in bucket.run_command(command, 2)


@pytest.mark.parametrize(
    ("status", "exit_status"), [(403, 2), (500, 4), (502, 4), (503, 4), (None, 4)]
)
def test_outage_has_exit_status_4(tmp_path, shared_cluster, status, exit_status):
    """With status=None the endpoint refuses connections."""
    with run_endpoint(tmp_path, status) as (bucket, _), socket.socket() as reservation:
        if status is None:
            reservation.bind(("127.0.0.1", 0))
            bucket = Bucket(f"127.0.0.1:{reservation.getsockname()[1]}", tmp_path)
        options = f"--dataset absent --cluster {shared_cluster.url}"
        assert "s3://logs/part" in bucket.run_command(
            f"import s3://logs/part {options}", exit_status
        )


@run_on_uvloop
async def test_exit_of_a_parser_omits_the_query():
    connection, remote = socket.socketpair()
    connection.setblocking(False)
    remote.close()
    with pytest.raises(DualgapError, match=r"s3://logs/part$"):
        await ParserPool(1, lambda: connection).collect_replies(
            ListFiles([b"s3://logs/part?sig=x"])
        )


def test_unknown_scheme_omits_the_query():
    with pytest.raises(InvalidInputError) as error:
        list_partition_files(["unknown://logs/part?sig=token"])
    assert "token" not in str(error.value)
