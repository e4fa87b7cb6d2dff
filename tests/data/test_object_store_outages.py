"""Outages of GCS and Azure, from a mock endpoint on loopback that answers with HTTP status 503."""

from datetime import timedelta
from urllib.parse import parse_qs

import pytest
from pyarrow import fs

from dualgap.data import locations
from dualgap.data.listing import list_partition_files
from dualgap.errors import InvalidInputError, UnavailableError
from tests.cli.test_object_store_access import run_endpoint


def create_file_system(scheme, address):
    if scheme == "gs":
        return fs.GcsFileSystem(
            anonymous=True,
            scheme="http",
            endpoint_override=address,
            retry_time_limit=timedelta(seconds=0.1),
        )
    return fs.AzureFileSystem(
        "account",
        account_key="ZHVtbXk=",
        blob_storage_authority=address,
        dfs_storage_authority=address,
        blob_storage_scheme="http",
        dfs_storage_scheme="http",
    )


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="only S3 errors are classified")
@pytest.mark.parametrize("scheme", ["gs", "abfs"])
def test_gcs_or_azure_outage_has_exit_status_4(tmp_path, monkeypatch, scheme):
    with run_endpoint(tmp_path, 503) as (bucket, _):
        (address,) = parse_qs(bucket.query.removeprefix("?"))["endpoint_override"]
        file_system = create_file_system(scheme, address)
        monkeypatch.setattr(locations, "_open_file_system", lambda *_: (file_system, "logs"))
        with pytest.raises(UnavailableError) as error:
            list_partition_files([f"{scheme}://logs/part"])
    assert error.value.exit_status == 4
