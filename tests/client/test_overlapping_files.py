"""A job on files and datasets never counts the first rows of a log twice."""

import pytest

from dualgap import create_job_options
from dualgap.errors import InvalidInputError
from tests.client.test_grown_files import write_lines
from tests.client.worker_disks import write_rows


@pytest.fixture
def count_trained_rows(shared_client, tmp_path, unique_name):
    def count_trained_rows(files):
        options = create_job_options(unique_name, unique_name, l2=1.0)
        shared_client.submit_job(options, files)
        shared_client.wait_for_job(options.job_id)
        return shared_client.download_model(unique_name).metadata.row_count

    shared_client.import_files(unique_name, write_lines(tmp_path / "log", 600))
    return count_trained_rows


@pytest.mark.parametrize(("name", "row_count"), [("log", 900), ("log.1.gz", 900), ("log", 300)])
def test_other_version_of_a_stored_file_is_refused(
    shared_client, count_trained_rows, tmp_path, unique_name, name, row_count
):
    (tmp_path / "log").unlink()
    path = write_lines(tmp_path / name, row_count)
    with pytest.raises(InvalidInputError, match="would count twice; import the file"):
        count_trained_rows(path)
    shared_client.import_files(unique_name, path)
    assert count_trained_rows(()) == max(600, row_count)


def test_equal_and_unrelated_files_are_accepted(count_trained_rows, tmp_path):
    assert count_trained_rows(write_lines(tmp_path / "log.gz", 600)) == 600
    assert count_trained_rows(write_rows(tmp_path / "log", 700)) == 1300
