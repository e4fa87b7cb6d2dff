"""Datasets, jobs and evaluations keep hashing versions and column types apart."""

import pytest

from dualgap import ReadOptions, predict_row
from dualgap.errors import ConflictError


@pytest.fixture
def import_cells(shared_client, shared_import_directory, unique_name):
    """Import one file for each pair of a positive and a negative row's cell."""

    def import_files(name, *pairs, on_workers=False, **options):
        dataset, paths = f"{unique_name}-{name}", []
        for positive, negative in pairs:
            paths.append(shared_import_directory / f"{dataset}-{positive}.csv")
            paths[-1].write_text("label,site,id\n" + f"1,a,{positive}\n0,a,{negative}\n" * 20)
        shared_client.import_files(dataset, paths, ReadOptions(**options), on_workers=on_workers)
        return dataset

    return import_files


@pytest.mark.parametrize("on_workers", [False, True])
def test_last_file_decides_the_type_of_all(shared_client, import_cells, tmp_path, on_workers):
    dataset = import_cells("ids", ("7.0", "7"), ("x", "007"), on_workers=on_workers)
    shared_client.train_model(dataset, dataset)
    model = shared_client.download_model(dataset)
    assert model.metadata.specification.get_column_types()["id"] == "string"
    predictions = [predict_row({"site": "a", "id": cell}, model) for cell in ("7.0", "7", "007")]
    assert predictions[0] > 0.8 > 0.2 > max(predictions[1:])


@pytest.mark.parametrize("on_workers", [False, True])
def test_new_integer_column_is_reported_once(import_cells, caplog, on_workers):
    import_cells("stated", (7, 8), on_workers=on_workers, categorical_columns="id")
    assert "integer columns" not in caplog.text
    import_cells("ids", (1, 2), (3, 4), on_workers=on_workers)
    import_cells("ids", (5, 6), on_workers=on_workers)
    assert caplog.text.count("--numeric-columns columns='id'") == 1


def test_warning_lists_only_integer_columns_that_are_inferred(
    shared_client, unique_name, tmp_path, caplog
):
    (path := tmp_path / "a.csv").write_text("label,click,n,id,skip,unstated\n1,1,1,1,1,1\n")
    options = ReadOptions(categorical_columns=("id", "n"), ignore_columns=("skip", "click"))
    shared_client.import_files(unique_name, path, options)
    assert caplog.text.endswith("columns='unstated'\n")


def test_conflicting_types_are_refused(shared_client, import_cells):
    integers, strings = import_cells("integers", (7, 8)), import_cells("strings", ("x", "007"))
    message = "column 'id' has the type string, expected integer"
    with pytest.raises(ConflictError, match=message):
        shared_client.train_model(integers, [integers, strings])
    shared_client.train_model(integers, integers)
    with pytest.raises(ConflictError, match=message):
        shared_client.evaluate_version(integers, strings)
    with pytest.raises(ConflictError, match=message):
        shared_client.train_model(integers, strings, warm_start=True)
    stated = import_cells("stated", (7, 8), string_columns="id")
    assert shared_client.train_model(strings, [stated, strings]).certified


def test_column_without_values_is_trained_once_it_has_some(shared_client, import_cells):
    dataset = import_cells("ids", ("", ""))
    shared_client.train_model(dataset, dataset)
    import_cells("ids", ("7.0", "8.0"))
    assert shared_client.train_model(dataset, dataset, warm_start=True).certified
    assert predict_row({"site": "a", "id": 7}, shared_client.download_model(dataset)) > 0.8


def test_only_a_new_dataset_gets_the_newest_hashing_version(shared_client, import_cells):
    old = import_cells("old", ("x", "y"), hashing_version=3)
    import_cells("old", ("z", "y"))
    assert shared_client.get_dataset(old).specification.hashing.version == 3
    with pytest.raises(ConflictError, match="--hashing-version is 4, expected 3"):
        shared_client.train_model(old, [old, import_cells("new", ("u", "y"))])
    stated = import_cells("stated", ("u", "y"), hashing_version=3)
    assert shared_client.train_model(old, [old, stated]).certified


@pytest.mark.parametrize("on_workers", [False, True])
def test_column_without_values_becomes_numeric(shared_client, import_cells, on_workers):
    empty = import_cells("empty", ("", ""), on_workers=on_workers)
    dataset = import_cells("prices", ("", ""), on_workers=on_workers)
    shared_client.train_model(dataset, dataset)
    for _ in range(2):
        import_cells("prices", ("", ""), ("2.5", "-0.5"), on_workers=on_workers)
    assert len(shared_client.get_dataset(dataset).partitions) == 2
    assert shared_client.train_model(dataset, dataset, warm_start=True).certified
    assert predict_row({"site": "a", "id": 9.5}, shared_client.download_model(dataset)) > 0.9
    assert shared_client.evaluate_version(dataset, empty)["row_count"] == 40


def test_refusal_names_the_option_that_resolves_it(shared_client, import_cells):
    dataset = import_cells("versions", ("17", "x"))
    with pytest.raises(ConflictError, match=r"with --categorical-columns id$"):
        import_cells("versions", ("17.1", "17.10"))
    import_cells("versions", ("17.1", "17.10"), categorical_columns="id")
    prices = import_cells("prices", ("0.5", "1.5"))
    with pytest.raises(ConflictError, match=r"with --numeric-columns id$"):
        shared_client.train_model(dataset, [prices, import_cells("whole", ("1", "2"))])
    old = import_cells("old", ("x", "y"), hashing_version=3)
    with pytest.raises(ConflictError, match=r"new dataset, with --hashing-version 3$"):
        shared_client.train_model(old, [old, dataset])
