"""Outages of GCS and Azure, from mock endpoints and closed ports on loopback."""

import socket
from urllib.parse import parse_qs

import pytest

from dualgap.cluster.certificates import create_certificates
from dualgap.errors import DualgapError
from dualgap.files import locations
from dualgap.files.listing import list_partition_files
from dualgap.transport.tls import load_tls
from tests.files.object_stores import create_file_system, run_endpoint


def get_exit_status(monkeypatch, scheme, address, protocol="http"):
    file_system = create_file_system(scheme, address, protocol)
    monkeypatch.setattr(locations, "_open_file_system", lambda *_: (file_system, "logs"))
    with pytest.raises(DualgapError) as error:
        list_partition_files([f"{scheme}://logs/part"])
    return error.value.exit_status


def get_address(bucket):
    return parse_qs(bucket.query.removeprefix("?"))["endpoint_override"][0]


@pytest.mark.parametrize("scheme", ["gs", "abfs"])
@pytest.mark.parametrize(("status", "expected"), [(403, 2), (429, 4), (503, 4), (504, 4)])
def test_gcs_or_azure_outage_has_exit_status_4(tmp_path, monkeypatch, scheme, status, expected):
    with run_endpoint(tmp_path, status) as (bucket, _):
        assert get_exit_status(monkeypatch, scheme, get_address(bucket)) == expected


@pytest.mark.parametrize("scheme", ["gs", "abfs"])
def test_refused_connection_has_exit_status_4(monkeypatch, scheme):
    with socket.socket() as reservation:
        reservation.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{reservation.getsockname()[1]}"
        assert get_exit_status(monkeypatch, scheme, address) == 4


@pytest.mark.parametrize("scheme", ["gs", "abfs"])
def test_untrusted_certificate_has_exit_status_2(tmp_path, monkeypatch, scheme):
    create_certificates(tmp_path)
    with run_endpoint(tmp_path, 503, load_tls(tmp_path).server) as (bucket, _):
        assert get_exit_status(monkeypatch, scheme, get_address(bucket), "https") == 2
