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
