"""An import that names the directory of an hour without rows."""

import re

import pytest

from dualgap.errors import InvalidInputError


@pytest.fixture
def directories(tmp_path):
    paths = [tmp_path / "hour-0", tmp_path / "hour-1"]
    for path in paths:
        path.mkdir()
    (paths[0] / "part.libsvm").write_text("1 1:1\n0 2:1\n")
    return paths


def count_rows(client, name):
    return sum(partition.summary.row_count for partition in client.get_dataset(name).partitions)


@pytest.mark.parametrize("replace", [False, True])
@pytest.mark.parametrize("file_name", ["part.libsvm", "_SUCCESS"])
def test_directory_without_rows_adds_none(
    shared_client, unique_name, directories, file_name, replace
):
    (directories[1] / file_name).touch()
    for _ in range(2):
        shared_client.import_files(unique_name, directories, replace=replace)
        assert count_rows(shared_client, unique_name) == 2


def test_replacement_keeps_the_rows_of_an_emptied_directory(
    shared_client, unique_name, directories
):
    (path := directories[1] / "part.libsvm").write_text("1 3:1\n")
    shared_client.import_files(unique_name, directories)
    path.unlink()
    shared_client.import_files(unique_name, directories)
    with pytest.raises(InvalidInputError, match=re.escape(f"{directories[1]}: ") + ".* omit that"):
        shared_client.import_files(unique_name, directories, replace=True)
    assert count_rows(shared_client, unique_name) == 3
    shared_client.import_files(unique_name, directories[:1], replace=True)
    assert count_rows(shared_client, unique_name) == 2
