"""Submissions of the same files share a temporary dataset only if they read the same rows."""

from unittest import mock

import pytest

from dualgap import ReadOptions, create_job_options
from dualgap.client.datasets import submissions
from dualgap.errors import InvalidInputError
from dualgap.protocol.api import DeleteDataset


@pytest.fixture
def train_file(shared_client, unique_name, tmp_path):
    def train_file(read_options, job_id=None):
        options = create_job_options(unique_name, (), job_id, l2=1.0)
        shared_client.submit_job(options, path, read_options)
        shared_client.wait_for_job(options.job_id)
        model = shared_client.download_model(unique_name)
        return model.metadata.row_count, len(model.weights)

    path = tmp_path / "rows.libsvm"
    path.write_text("0 0:1\n1 1:1\n1 9:1\n")
    return train_file


@pytest.mark.parametrize(("feature_count", "row_count"), [(5, 2), (20, 3)])
def test_leftover_dataset_with_other_read_options_is_not_used(
    train_file, unique_name, feature_count, row_count
):
    read_options = ReadOptions(feature_count=feature_count, max_invalid_rows=3 - row_count)
    with mock.patch.object(submissions, "delete_if_present"):  # As if the client was killed.
        for _ in range(2):
            assert train_file(read_options, unique_name) == (row_count, feature_count)
    assert train_file(ReadOptions()) == (3, 10)


def test_dataset_is_imported_again_after_another_submission_deleted_it(train_file, monkeypatch):
    import_sources = submissions.import_sources

    async def import_and_delete(connection, dataset, *arguments, **options):
        monkeypatch.setattr(submissions, "import_sources", import_sources)
        await import_sources(connection, dataset, *arguments, **options)
        await connection.send_write(DeleteDataset(dataset))

    monkeypatch.setattr(submissions, "import_sources", import_and_delete)
    assert train_file(ReadOptions()) == (3, 10)


def test_file_with_more_rows_than_its_stored_partition_is_refused(
    shared_client, unique_name, tmp_path
):
    (path := tmp_path / "rows.libsvm").write_text("0 0:1\n1 1:1\n1 9:1\n")
    shared_client.import_files(unique_name, path, ReadOptions(feature_count=5, max_invalid_rows=1))
    with pytest.raises(InvalidInputError, match="has only some of its rows"):
        shared_client.submit_job(create_job_options(unique_name, unique_name), path)
