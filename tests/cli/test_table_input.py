"""Table options through import, training and scoring on a cluster."""

from pathlib import Path

import numpy as np
import pytest

from dualgap import load_model, predict_row


@pytest.fixture(params=["", "--on-workers"])
def import_files(request, run_on_cluster, shared_import_directory, unique_name):
    """Return a function that writes files into a new directory and imports it."""

    def import_directory(directory_name, contents, options="", exit_status=0):
        directory = shared_import_directory / unique_name / directory_name
        for name, content in contents.items():
            (directory / name).parent.mkdir(parents=True, exist_ok=True)
            (directory / name).write_text(content)
        command = f"import {directory} --dataset {unique_name} {request.param} {options} --json"
        return run_on_cluster(command, exit_status)

    return import_directory


def test_one_import_resolves_roles_and_order(import_files, shared_client, unique_name):
    contents = {
        "hour=10/a": "label,price\n1,\n",
        "hour=9/a": "label,price\n0,0.5\n",
        "hour=2/a": "",
    }
    import_files("logs", contents | {"hour=11/a": contents["hour=10/a"]})
    dataset = shared_client.get_dataset(unique_name)
    hashing = dataset.specification.hashing
    assert (hashing.numeric_columns, hashing.categorical_columns) == (("price",), ("hour",))
    assert [Path(part.name).parent.name[5:] for part in dataset.partitions] == ["9", "10", "11"]
    assert [part.summary.nonzero_count for part in dataset.partitions] == [2, 1, 1]


def test_dataset_keeps_its_specification(import_files, shared_client, unique_name):
    contents = {"day=1/a": "label,n,flag\n1,3,True\n"}
    import_files("first", contents, "--hashing-version 1 --numeric-columns n --features 99")
    specification = shared_client.get_dataset(unique_name).specification
    assert specification.hashing.categorical_columns == ("flag",)
    fields = import_files("next", contents | {"day=2/a": "label,n,flag\n0,4,False\n"}).fields
    assert (fields["added_partition_count"], fields["skipped_partition_count"]) == (1, 1)
    assert shared_client.get_dataset(unique_name).specification == specification
    assert import_files("empty", {"a": ""}).fields["added_row_count"] == 0
    assert "is 2, expected 1" in import_files("first", {}, "--hashing-version 2", 2).stderr


def test_invalid_rows_are_limited_per_import(import_files, shared_client, unique_name):
    contents = {"a.svm": "1 1:1\n1 x\n", "b.svm": "x\n0 2:1\ny\n"}
    assert "--max-invalid-rows" in import_files("logs", contents, "--max-invalid-rows 2", 2).stderr
    assert unique_name not in shared_client.list_datasets()
    fields = import_files("logs", contents, "--max-invalid-rows 3").fields
    assert (fields["added_row_count"], fields["invalid_row_count"]) == (2, 3)


def test_cross_learns_an_interaction(run_on_cluster, unique_name):
    cells = np.random.default_rng(0).integers(0, 2, (400, 2))
    Path("a.csv").write_text("label,a,b\n" + "".join(f"{a ^ b},{a},{b}\n" for a, b in cells))
    run_on_cluster(f"train a.csv --cross a,b --features 999 --model {unique_name} --output m.npz")
    assert run_on_cluster("evaluate a.csv --weights m.npz --json").fields["auc"] == 1
    assert predict_row({"a": 1, "b": 0}, load_model("m.npz")) > 0.9


def test_offset_column_is_an_untransformed_base_margin(run_on_cluster, unique_name):
    # Both groups have a rate of 1/2, so the optimal intercept is the negated offset.
    Path("a.csv").write_text("label,price,base\n" + "1,.5,7.5\n0,.5,7.5\n1,2,7.5\n0,2,7.5\n" * 5)
    options = "--offset-column base --numeric-transform log --features 99 --gap 1e-9"
    run_on_cluster(f"train a.csv {options} --model {unique_name} --output m.npz")
    model = load_model("m.npz")
    assert model.intercept == pytest.approx(-7.5, abs=1e-3)
    assert predict_row({"price": 2, "base": 7.5 + np.log(3)}, model) == pytest.approx(0.75, 1e-3)
    assert run_on_cluster(f"audit --model {unique_name} --json").fields["match"]


def test_mixed_label_conventions_name_a_file_of_each(run_on_cluster, unique_name):
    Path("a.svm").write_text("1 1:1\n0 2:1\n")
    Path("b.svm").write_text("1 1:1\n-1 2:1\n")
    stderr = run_on_cluster(f"train a.svm b.svm --model {unique_name}", 2).stderr
    assert "a.svm has 0, 1" in stderr and "b.svm has -1, 1" in stderr


def test_warm_start_keeps_hashing_version_1(run_on_cluster, unique_name):
    Path("a.csv").write_text("label,flag\n1,True\n0,False\n")
    Path("b.csv").write_text("label,flag\n1,True\n0,False\n1,False\n")
    run_on_cluster(f"train a.csv --hashing-version 1 --features 99 --model {unique_name}")
    run_on_cluster(f"train b.csv --warm-start --model {unique_name} --output m.npz")
    assert load_model("m.npz").metadata.specification.hashing.version == 1
