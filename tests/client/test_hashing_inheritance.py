"""A new table dataset works with the datasets and models that release 0.2.0 has stored."""

import pytest

from dualgap import ReadOptions, create_job_options
from dualgap.ingest.source_columns import unify_descriptions
from dualgap.ingest.source_files import describe_file

PREVIOUS_DEFAULTS = ReadOptions(hashing_version=2)


@pytest.fixture
def write_table(shared_import_directory, unique_name):
    """No other test's dataset has the default column."""

    def write_file(name, column=unique_name):
        path = shared_import_directory / f"{unique_name}-{name}.csv"
        path.write_text(f"label,{column}\n" + f"1,a\n0,b\n1,{name}\n0,a\n" * 20)
        return path

    return write_file


def get_hashing_version(client, dataset):
    return client.get_dataset(dataset).specification.hashing.version


@pytest.mark.parametrize("on_workers", [False, True])
def test_new_dataset_trains_with_a_stored_one(shared_client, unique_name, write_table, on_workers):
    datasets, path = [f"{unique_name}-old", f"{unique_name}-new"], write_table("new")
    shared_client.import_files(datasets[0], write_table("old"), PREVIOUS_DEFAULTS)
    shared_client.import_files(datasets[1], path, on_workers=on_workers)
    assert shared_client.train_model(unique_name, datasets).certified


def test_new_dataset_fits_a_model_whose_dataset_was_deleted(
    shared_client, unique_name, write_table
):
    shared_client.import_files(unique_name, write_table("old"), PREVIOUS_DEFAULTS)
    shared_client.train_model(unique_name, unique_name)
    shared_client.delete_dataset(unique_name)
    shared_client.import_files(unique_name, write_table("new"))
    assert shared_client.evaluate_version(unique_name, unique_name)["auc"] > 0.5
    assert shared_client.train_model(unique_name, unique_name, warm_start=True).certified


@pytest.mark.parametrize("create_files", [str, lambda path: iter([path])], ids=["path", "iterator"])
def test_model_of_new_files_fits_a_stored_holdout(
    shared_client, unique_name, write_table, create_files
):
    shared_client.import_files(unique_name, write_table("old"), PREVIOUS_DEFAULTS)
    files = create_files(write_table("new"))
    shared_client.submit_job(create_job_options(unique_name, (), unique_name), files)
    shared_client.wait_for_job(unique_name)
    assert shared_client.evaluate_version(unique_name, unique_name)["auc"] > 0.5


def test_other_columns_and_a_stated_version_end_the_inheritance(
    shared_client, unique_name, write_table
):
    def import_table(name, column=unique_name, **options):
        dataset = f"{unique_name}-{name}"
        shared_client.import_files(dataset, write_table(name, column), ReadOptions(**options))
        return get_hashing_version(shared_client, dataset)

    assert import_table("old", hashing_version=2) == 2
    assert import_table("unrelated", f"{unique_name}-other") == 4
    assert import_table("related") == 2
    assert import_table("stated", hashing_version=3) == 3
    assert import_table("later") == 3


def test_parser_receives_the_version_of_the_description(write_table):
    """A worker of release 0.2.0 would apply its own default to a file that another described."""
    description = describe_file(write_table("new"), "new.csv", ReadOptions())
    assert unify_descriptions([description], ReadOptions())[1].hashing_version == 4
