"""The options and the output of event time on the command line and over HTTP."""

import json
import urllib.error
import urllib.request

import pytest


def write_hours(path, hours):
    path.parent.mkdir(exist_ok=True)
    rows = [
        f"{row % 2},2026-01-01 {hour:02}:{row:02},s{row % 3}-{hour}"
        for hour in hours
        for row in range(50)
    ]
    path.write_text("\n".join(["label,ts,site", *rows, ""]))


def test_window_and_half_life(run_on_cluster, shared_client, shared_cluster, tmp_path, unique_name):
    def run_command(command, exit_status=0):
        return run_on_cluster(command.replace("NAME", unique_name), exit_status)

    def get_weight_sum():
        return shared_client.download_model(unique_name).metadata.weight_sum

    def post_job(half_life):
        fields = {"model": unique_name, "dataset": unique_name, "half_life": half_life}
        headers = {"Content-Type": "application/json"}
        url, body = f"{shared_cluster.url}/v1/jobs", json.dumps(fields).encode()
        with urllib.request.urlopen(urllib.request.Request(url, body, headers)) as response:
            return json.load(response)

    for index, hours in enumerate([[0], [1, 2], [3]]):
        write_hours(tmp_path / "logs" / f"{index}.csv", hours)
    assert "such as 72h" in run_command("import logs --dataset NAME --window 2", 2).stderr
    fields = run_command("import logs --dataset NAME --time-column ts --window 2h --json").fields
    expected = {
        "partition_count": 2,
        "row_count": 100,
        "expired_row_count": 50,
        "future_row_count": 0,
        "first_interval": "2026-01-01T02:00:00Z",
        "newest_interval": "2026-01-01T03:00:00Z",
    }
    assert fields.items() >= (expected | {"expired_file_count": 1}).items()
    shown = run_command("dataset show NAME --json").fields
    assert shown.items() >= expected.items()
    assert shown["partitions"][0]["first_interval"] == "2026-01-01T01:00:00Z"
    assert "2026-01-01T03:00:00Z" in run_command("dataset list").stdout

    run_command("train --dataset NAME --model NAME --half-life 30m")
    assert get_weight_sum() == 50 + 50 / 4
    job = post_job("1h")
    assert job["options"]["half_life"] == "1h"
    assert shared_client.wait_for_job(job["id"]).state == "certified"
    assert get_weight_sum() == 50 + 50 / 2
    with pytest.raises(urllib.error.HTTPError, match="400"):
        post_job("1 month")
    assert "such as 72h" in run_command("train --dataset NAME --half-life 3y", 2).stderr

    run_command("train logs --model NAME --time-column ts --time-resolution 2h --half-life 2h")
    assert get_weight_sum() == 100 + 100 / 2
    assert (
        run_command("evaluate logs --model NAME --time-column ts --json").fields["row_count"] == 200
    )
