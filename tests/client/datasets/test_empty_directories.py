"""An import that names the directory of an hour without rows."""

import pytest

from dualgap.errors import InvalidInputError
from dualgap.files.listing import list_partition_files


@pytest.fixture
def directories(tmp_path):
    paths = [tmp_path / "hour-0", tmp_path / "hour-1"]
    for path in paths:
        path.mkdir()
    (paths[0] / "part.libsvm").write_text("1 1:1\n0 2:1\n")
    return paths


def count_rows(client, name):
    return sum(partition.summary.row_count for partition in client.get_dataset(name).partitions)


@pytest.mark.parametrize("file_name", ["part.libsvm", "_SUCCESS"])
def test_directory_without_rows_adds_none(shared_client, unique_name, directories, file_name):
    (directories[1] / file_name).touch()
    for _ in range(2):
        shared_client.import_files(unique_name, directories)
        assert count_rows(shared_client, unique_name) == 2


def test_empty_directory_is_refused_if_the_files_must_be_complete(
    shared_client, unique_name, directories, tmp_path
):
    (path := tmp_path / "earlier.libsvm").write_text("1 3:1\n")
    shared_client.import_files(unique_name, path)
    with pytest.raises(InvalidInputError, match="hour-1: the directory contains no data files"):
        shared_client.import_files(unique_name, directories, replace=True)
    assert count_rows(shared_client, unique_name) == 1
    with pytest.raises(InvalidInputError, match="no data files"):
        list_partition_files(directories)
