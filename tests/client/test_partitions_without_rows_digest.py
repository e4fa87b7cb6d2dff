"""Copies of a partition of release 0.1.0, which has only a digest of its file, count once."""

import gzip
import lzma

import pytest
from msgspec import structs

from dualgap.client.local_sources import LocalFiles
from dualgap.protocol.records import Partition
from tests.client.test_grown_files import LINES

FIRST_RELEASE_FIELD_COUNT = 6
CONTENT = b"".join(LINES[:600])
COMPRESSORS = {"": bytes, ".gz": gzip.compress, ".xz": lzma.compress}


@pytest.fixture
def import_content(shared_client, tmp_path, unique_name):
    """Return a function that imports into a dataset of log.gz, and lists the row counts."""
    write_file = LocalFiles._write_file

    async def write_like_first_release(*arguments):
        fields = structs.astuple(await write_file(*arguments))
        return Partition(*fields[:FIRST_RELEASE_FIELD_COUNT])

    def import_content(content, *names, **options):
        paths = [tmp_path / name for name in names]
        for path in paths:
            path.write_bytes(COMPRESSORS[path.suffix](content))
        shared_client.import_files(unique_name, paths, **options)
        partitions = shared_client.get_dataset(unique_name).partitions
        return [part.summary.row_count for part in partitions]

    (tmp_path / "log.gz").write_bytes(gzip.compress(CONTENT, compresslevel=1))
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(LocalFiles, "_write_file", write_like_first_release)
        shared_client.import_files(unique_name, tmp_path / "log.gz")
    return import_content


@pytest.mark.parametrize("name", ["log.gz", "log.xz", "log", "archive.xz"])
def test_recompressed_copy_counts_once(import_content, name):
    for replace in (False, False, True):
        assert import_content(CONTENT, name, replace=replace) == [600]


def test_equal_files_of_one_import_remain_distinct(import_content):
    for _ in range(2):
        assert import_content(CONTENT, "first.xz", "second.gz") == [600, 600]


def test_reordered_rows_are_new(import_content):
    assert import_content(b"".join(reversed(LINES[:600])), "log.gz") == [600, 600]


@pytest.mark.parametrize("name", ["log.gz", "log.xz"])
def test_grown_file_supersedes_its_partition(import_content, name):
    assert import_content(b"".join(LINES[:900]), name) == [900]
