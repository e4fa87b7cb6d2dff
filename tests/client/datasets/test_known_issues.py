"""An import that names the directory of an hour without rows."""

import pytest

from dualgap.errors import InvalidInputError
from tests.known_issues import KnownIssueError, mark_known_issue


@pytest.mark.parametrize(
    "file_name",
    [
        "part.libsvm",
        pytest.param("_SUCCESS", marks=mark_known_issue("empty-directory-stops-imports")),
    ],
)
def test_directory_without_rows_adds_none(shared_client, unique_name, tmp_path, file_name):
    directories = [tmp_path / "hour-0", tmp_path / "hour-1"]
    for directory in directories:
        directory.mkdir()
    (directories[0] / "part.libsvm").write_text("1 1:1\n0 2:1\n")
    (directories[1] / file_name).touch()
    try:
        shared_client.import_files(unique_name, directories)
    except InvalidInputError as error:
        assert "no data files" in str(error)
        raise KnownIssueError(str(error)) from error
    partitions = shared_client.get_dataset(unique_name).partitions
    assert sum(partition.summary.row_count for partition in partitions) == 2
