"""Extra labels and attributes on the command line and over HTTP."""

import json
import urllib.error
import urllib.request

import pytest


@pytest.fixture
def run_on_logs(run_on_cluster, tmp_path, unique_name):
    rows = [
        f"{row % 2},{row // 2 % 2 if row % 2 else ''},{['de', 'fr', 'us'][row % 3]},s{row % 7}"
        for row in range(600)
    ]
    (tmp_path / "logs.csv").write_text("\n".join(["label,sale,market,site", *rows, ""]))

    def run_command(command, exit_status=0):
        return run_on_cluster(command.replace("NAME", unique_name), exit_status)

    run_command(
        "import logs.csv --dataset NAME --extra-label-columns sale --attribute-columns market"
    )
    return run_command


def test_train_and_evaluate_a_selection(run_on_logs):
    selection = "--dataset NAME --model NAME --where market=de,fr --json"
    trained = run_on_logs(f"train {selection} --label-column sale").fields
    metrics = run_on_logs(f"evaluate {selection} --group-by market").fields
    assert metrics["objective"] == pytest.approx(trained["primal"])
    assert {item["group"]: item["row_count"] for item in metrics["groups"]} == {
        "de": 100,
        "fr": 100,
    }
    assert run_on_logs(f"evaluate {selection} --label-column label").fields["row_count"] == 400
    assert run_on_logs(f"evaluate {selection} --where market=fr,us").fields["row_count"] == 100


def test_evaluation_of_files_skips_rows_without_the_extra_label(run_on_logs, tmp_path):
    trained = run_on_logs("train --dataset NAME --model NAME --label-column sale --json").fields
    run_on_logs("export --model NAME --output model.npz")
    metrics = run_on_logs("evaluate logs.csv --weights model.npz --group-by market --json").fields
    assert (metrics["row_count"], metrics["objective"]) == (300, pytest.approx(trained["primal"]))
    assert [item["row_count"] for item in metrics["groups"]] == [100] * 3
    (tmp_path / "empty.csv").write_text("label,sale,market,site\n,,de,s1\n")
    assert "no row" in run_on_logs("evaluate empty.csv --model NAME", 2).stderr
    run_on_logs("train --dataset NAME --model NAME-first")
    assert "'label' has no value" in run_on_logs("evaluate empty.csv --model NAME-first", 2).stderr


def test_train_on_files_and_a_dataset_selects_an_extra_label(run_on_logs, tmp_path):
    (tmp_path / "new.csv").write_text("label,sale,market,site\n1,1,de,s9\n0,,de,s9\n")
    options = "--model NAME --json"
    trained = run_on_logs(f"train new.csv --dataset NAME --label-column Sale {options}").fields
    metrics = run_on_logs(f"evaluate logs.csv new.csv {options}").fields
    assert (metrics["row_count"], metrics["objective"]) == (301, pytest.approx(trained["primal"]))


def test_client_explains_like_the_command(run_on_logs, shared_client, unique_name):
    run_on_logs("train --dataset NAME --model NAME --label-column sale")
    expected = run_on_logs("explain logs.csv --model NAME --top 3 --json").fields["features"]
    assert len(expected) == 3
    assert shared_client.explain_version(unique_name, "logs.csv", top=3) == expected


def test_train_on_files_with_conditions(run_on_logs):
    options = "logs.csv --model NAME --where market=de --json"
    trained = run_on_logs(f"train {options} --ignore-columns sale").fields
    metrics = run_on_logs(f"evaluate {options}").fields
    assert (metrics["row_count"], metrics["objective"]) == (200, pytest.approx(trained["primal"]))


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ("--label-column sales", "has no label column 'sales', only label, sale"),
        ("--where site=s1", "has no attribute column 'site' for --where (it has market)"),
        ("--where market=gb", "has no row with --where market=gb"),
        ("--where market", "is not COLUMN=VALUE"),
        ("--where market=de --where market=fr", "allows no value of column 'market'"),
    ],
)
def test_invalid_selection_has_status_2(run_on_logs, options, message):
    run_on_logs("train --dataset NAME --model NAME")
    for command in ("train", "evaluate"):
        assert message in run_on_logs(f"{command} --dataset NAME --model NAME {options}", 2).stderr


def test_empty_group_column_is_refused(run_on_logs):
    run_on_logs("train --dataset NAME --model NAME")
    for source in ("--dataset NAME", "logs.csv"):
        assert (
            "'' for --group-by"
            in run_on_logs(f"evaluate {source} --model NAME --group-by=", 2).stderr
        )


@pytest.mark.parametrize("source", ["--dataset NAME", "logs.csv --ignore-columns sale"])
def test_train_names_a_value_without_rows(run_on_logs, caplog, source):
    result = run_on_logs(f"train {source} --model NAME --where market=de,lu --json")
    assert result.fields["unmatched_values"] == {"market": ["lu"]}
    assert "--where market=lu" in caplog.text


def test_selection_over_http(run_on_logs, shared_cluster, shared_client, unique_name):
    def post_job(where):
        fields = {"model": unique_name, "dataset": unique_name, "label_column": "sale"}
        body, headers = json.dumps(fields | {"where": where}), {"Content-Type": "application/json"}
        request = urllib.request.Request(f"{shared_cluster.url}/v1/jobs", body.encode(), headers)
        with urllib.request.urlopen(request) as response:
            return json.load(response)

    with pytest.raises(urllib.error.HTTPError, match="400") as error:
        post_job({"market": "gb"})
    error.value.close()
    job = post_job({"market": ["fr", "de"]})
    assert job["options"]["where"] == {"market": ["de", "fr"]}
    assert shared_client.wait_for_job(job["id"]).state == "certified"
    assert shared_client.download_model(unique_name).metadata.row_count == 200
