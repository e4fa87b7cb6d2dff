"""A failed upload is classified as a failed download is."""

import os
import socket

import pytest

from dualgap.errors import InvalidInputError, UnavailableError
from dualgap.files.locations import parse_location
from tests.files.object_stores import Bucket
from tests.files.object_stores import bucket as bucket


def write_object(bucket, uri, monkeypatch):
    for name in os.environ.keys() - bucket.environment.keys():
        monkeypatch.delenv(name)
    for name, value in bucket.environment.items():
        monkeypatch.setenv(name, value)
    with parse_location(uri + bucket.query).open_output() as stream:
        stream.write(b"weights")


def test_unreachable_store_is_an_outage(tmp_path, monkeypatch):
    with socket.socket() as reserved_socket:
        reserved_socket.bind(("127.0.0.1", 0))
        bucket = Bucket(f"127.0.0.1:{reserved_socket.getsockname()[1]}", tmp_path)
        with pytest.raises(UnavailableError, match=r"model\.npz: cannot write"):
            write_object(bucket, "s3://logs/model.npz", monkeypatch)


def test_absent_bucket_is_invalid_input(bucket, monkeypatch):
    with pytest.raises(InvalidInputError, match=r"model\.npz: cannot write"):
        write_object(bucket, "s3://absent/model.npz", monkeypatch)
