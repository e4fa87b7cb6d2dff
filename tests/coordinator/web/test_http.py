"""The HTTP API on real processes."""

import io

import numpy as np
import pytest
import xxhash

from dualgap import Client, LocalCluster
from dualgap.cluster.certificates import create_certificates
from dualgap.transport.calls import Access
from dualgap.transport.tls import load_tls
from tests.client.problems import compute_objective, create_problem
from tests.coordinator.web.helpers import (
    CERTIFIED_JOB,
    CERTIFIED_MODEL,
    DATASET,
    ENDLESS_JOB_FIELDS,
    get_json,
    send_request,
    train_certified_model,
)
from tests.helpers import wait_until

VERSIONS_PATH = f"/v1/models/{CERTIFIED_MODEL}/versions"
VALID_FIELDS = {"model": "refused", "dataset": DATASET}


def test_every_coordinator_returns_the_version_for_every_selector(cluster, certified_version):
    for url in cluster.urls:
        for selector in ("latest", "certified", certified_version.version):
            response = send_request("GET", f"{url}{VERSIONS_PATH}/{selector}")
            version = response.parse_json()
            assert response.headers["Cache-Control"] == "no-store"
            assert (version["model"], version["job"]) == (CERTIFIED_MODEL, CERTIFIED_JOB)
            assert version["version"] == certified_version.version
            assert version["round"] == certified_version.round
            assert version["certified"] is True
            assert version["primal"] - version["dual"] <= version["gap"] <= 1e-6
            assert version["round_deadline_seconds"] >= 1
            assert version["included_workers"] in (1, 2)


def test_weights_redirect_to_each_server_and_match_the_certificate(
    cluster, client, url, certified_version
):
    redirects = [send_request("GET", f"{url}{VERSIONS_PATH}/certified/weights") for _ in range(2)]
    assert [redirect.status for redirect in redirects] == [307, 307]
    path = f"{VERSIONS_PATH}/{certified_version.version}/weights"
    path += f"?cluster_tag={client._connection.network.cluster_tag}"
    locations = {redirect.headers["Location"] for redirect in redirects}
    assert locations == {node.url + path for node in cluster.nodes if node.role == "server"}
    matrix, labels = create_problem()
    for location in locations:
        response = send_request("GET", location)
        assert response.headers["ETag"] == f'"{xxhash.xxh3_128_hexdigest(response.body)}"'
        model = np.load(io.BytesIO(response.body), allow_pickle=False)
        objective = compute_objective(
            matrix, labels, model["weights"], model["intercept"], "logistic", 0, 1 / len(labels)
        )
        assert certified_version.dual <= objective <= certified_version.primal


@pytest.mark.parametrize(
    ("method", "path", "expected_status"),
    [
        ("GET", "/v1/models/unknown/versions/latest", 404),
        ("GET", "/v1/models/unknown/versions/1/weights", 404),
        *(("GET", f"{VERSIONS_PATH}/{text}", 404) for text in (0, -1, 10**6, 10**30, "newest")),
        ("GET", f"{VERSIONS_PATH}/1000000/weights", 404),
        ("GET", "/v1/jobs/unknown", 404),
        ("DELETE", "/v1/jobs/unknown", 404),
        ("GET", "/dashboard/routes.py", 404),
        ("DELETE", f"{VERSIONS_PATH}/latest", 405),
        *(
            ("GET", f"/v1/jobs/{CERTIFIED_JOB}?after_round={text}", 400)
            for text in (-1, "x", 10**30)
        ),
    ],
)
def test_an_invalid_path_has_a_json_error(url, method, path, expected_status):
    assert send_request(method, url + path).parse_json(expected_status).keys() == {"error", "type"}


@pytest.mark.parametrize(
    ("body", "expected_status", "expected_text"),
    [
        (b"", 400, "invalid job"),
        (b'{"model": "caf\xe9"}', 400, "invalid job"),
        pytest.param(b'{"model": ' + b"[" * 100_000, 400, "invalid job", id="nested"),
        pytest.param(b" " * (2**20 + 1), 413, "size", id="oversized"),
        ([], 400, "object"),
        ({"dataset": DATASET}, 400, "model"),
        ({"model": "refused"}, 400, "datasets"),
        ({"model": "refused", "datasets": []}, 400, "dataset"),
        (VALID_FIELDS | {"datasets": [DATASET]}, 400, "not both"),
        (VALID_FIELDS | {"id": "a", "job_id": "b"}, 400, "not both"),
        (VALID_FIELDS | {"id": "a/b"}, 400, "job id"),
        (VALID_FIELDS | {"model": "<b>"}, 400, "model"),
        (VALID_FIELDS | {"validation_dataset": ""}, 400, "validation dataset ''"),
        (VALID_FIELDS | {"lambda": 1}, 400, "lambda"),
        (VALID_FIELDS | {"loss": "huber"}, 400, "loss"),
        (VALID_FIELDS | {"gap": 0}, 400, "gap"),
        (VALID_FIELDS | {"l1": 0, "l2": 0}, 400, "l2"),
        (VALID_FIELDS | {"l2": "ten"}, 400, "l2"),
        (VALID_FIELDS | {"features": 2}, 400, "features"),
        (VALID_FIELDS | {"max_rounds": 10**30}, 400, "max_rounds"),
        (VALID_FIELDS | {"dataset": "unknown"}, 404, "unknown"),
        (VALID_FIELDS | {"expected_partitions": 24}, 409, "expected_partitions"),
    ],
)
def test_an_invalid_job_is_refused_with_its_cause(url, body, expected_status, expected_text):
    error = send_request("POST", f"{url}/v1/jobs", body).parse_json(expected_status)
    assert expected_text in error["error"]
    assert "refused" not in [job["model"] for job in get_json(f"{url}/v1/jobs")["jobs"]]


@pytest.mark.parametrize(
    ("headers", "expected_status"),
    [
        ({"Origin": "https://example.com"}, 403),
        ({"Host": "example.com"}, 403),
        ({"Content-Type": "text/plain"}, 415),
    ],
)
def test_a_page_from_another_site_cannot_submit(url, headers, expected_status):
    send_request("POST", f"{url}/v1/jobs", VALID_FIELDS, headers).parse_json(expected_status)


@pytest.mark.parametrize("encoding", ["gzip", "deflate"])
def test_a_body_that_cannot_be_decompressed_is_refused(url, encoding):
    response = send_request("POST", f"{url}/v1/jobs", VALID_FIELDS, {"Content-Encoding": encoding})
    assert response.status == 400


def test_a_list_of_penalties_is_selected_and_its_version_pinned(url, client, unique_name):
    client.import_matrix(unique_name, *create_problem(seed=1))
    body = {"id": unique_name, "model": unique_name, "dataset": DATASET, "priority": 2}
    body |= {"l2": ["1/n", 10], "validation_dataset": unique_name}
    send_request("POST", f"{url}/v1/jobs", body).parse_json()
    client.wait_for_job(unique_name)
    job = get_json(f"{url}/v1/jobs/{unique_name}")
    assert job["candidates"][0]["holdout_loss"] > job["candidates"][1]["holdout_loss"]
    assert send_request("POST", f"{url}/v1/jobs", job["options"]).parse_json() == job
    version_url = f"{url}/v1/models/{unique_name}/versions/1"
    for method, expected in ("PUT", True), ("DELETE", False):
        assert send_request(method, f"{version_url}/pin").parse_json()["pinned"] == expected
        assert get_json(version_url)["pinned"] == expected


def test_a_repeated_submission_attaches_to_the_job(cluster, url, unique_name):
    fields = {"model": unique_name, "l2": "10/n"}
    bodies = [
        fields | {"id": unique_name, "dataset": DATASET},
        fields | {"job_id": unique_name, "datasets": [DATASET]},
    ]
    first, second = (
        send_request("POST", f"{coordinator_url}/v1/jobs", body).parse_json()
        for coordinator_url, body in zip(cluster.urls, bodies, strict=True)
    )
    assert first["submitted_at"] == second["submitted_at"]
    job_url = f"{url}/v1/jobs/{unique_name}"
    wait_until(lambda: get_json(job_url)["state"] == "certified")
    expected = get_json(job_url)
    assert send_request("POST", f"{url}/v1/jobs", expected["options"]).parse_json() == expected
    assert send_request("DELETE", job_url).parse_json() == expected
    assert [job["model"] for job in get_json(f"{url}/v1/jobs")["jobs"]].count(unique_name) == 1
    error = send_request("POST", f"{url}/v1/jobs", bodies[0] | {"l2": 0.5}).parse_json(409)
    assert "l2" in error["error"]


def test_a_running_job_excludes_others_until_it_is_cancelled(url, running_job):
    body = {"model": running_job, "dataset": DATASET, "max_rounds": 2, "gap": 1e-12}
    assert running_job in send_request("POST", f"{url}/v1/jobs", body).parse_json(409)["error"]
    assert get_json(f"{url}/v1/models/{running_job}/versions/latest")["certified"] is False
    get_json(f"{url}/v1/models/{running_job}/versions/certified", 404)
    for _ in range(2):
        job = send_request("DELETE", f"{url}/v1/jobs/{running_job}").parse_json()
        assert (job["state"], job["reason"]) == ("cancelled", "cancelled by a user")
    generated_id = send_request("POST", f"{url}/v1/jobs", body).parse_json()["id"]
    wait_until(lambda: get_json(f"{url}/v1/jobs/{generated_id}")["state"] == "failed")
    assert "max_rounds=2" in get_json(f"{url}/v1/jobs/{generated_id}")["reason"]


def test_a_job_has_its_history_from_after_round(url, certified_version):
    job = get_json(f"{url}/v1/jobs/{CERTIFIED_JOB}")
    assert (job["state"], job["version"]) == ("certified", certified_version.version)
    assert job["gap_history"][-1]["gap"] == job["gap"] == certified_version.gap
    assert [item["round"] for item in job["round_history"]] == list(range(1, job["rounds"] + 1))
    gaps = [item["version"]["gap"] for item in job["round_history"] if item["version"]]
    assert [entry["gap"] for entry in job["gap_history"]] == [
        gap for gap in gaps if gap is not None
    ]
    entries = list(job["gap_history"])
    if certified_version.next_manifest:  # The certified version has replaced its pass's base.
        del entries[-2]
    for entry in (item for item in entries if item["version"] > job["version"] - 3):
        assert get_json(f"{url}{VERSIONS_PATH}/{entry['version']}")["gap"] == entry["gap"]
    suffix = get_json(f"{url}/v1/jobs/{CERTIFIED_JOB}?after_round=2")
    assert suffix["round_history"] == job["round_history"][2:]


def test_the_status_lists_every_node(cluster, url):
    status = get_json(f"{url}/v1/status")
    roles = {node["node_id"]: node["role"] for node in status["nodes"]}
    assert roles == {node.node_id: node.role for node in cluster.nodes}
    assert roles[status["leader"]] == "coordinator"


def test_unretained_and_deleted_versions_are_410(url, client, unique_name):
    body = {"id": unique_name, "model": unique_name, **ENDLESS_JOB_FIELDS}
    # Unlike those of textbook CoCoA+, these models do not diverge, so they become versions.
    body |= {"method": "anchored", "loss": "hinge", "l2": "0.07/n", "gap": 1e-12, "max_rounds": 60}
    send_request("POST", f"{url}/v1/jobs", body).parse_json()
    assert client.wait_for_job(unique_name).round_count == 60
    versions_url = f"{url}/v1/models/{unique_name}/versions"

    def get_statuses(version):
        paths = (str(version), f"{version}/weights")
        return [send_request("GET", f"{versions_url}/{path}").status for path in paths]

    assert all(get_statuses(version) == [410, 410] for version in range(1, 10))
    latest = client.get_version(unique_name, "latest").version
    location = send_request("GET", f"{versions_url}/{latest}/weights").headers["Location"]
    assert send_request("GET", location).status == 200  # The server now caches the file.
    client.delete_model(unique_name)
    client.promote_version(unique_name, CERTIFIED_MODEL)
    assert [*get_statuses(latest), send_request("GET", location).status] == [410] * 3


def test_a_reader_credential_reads_everything_and_changes_nothing(tmp_path):
    directories = create_certificates(tmp_path / "tls")
    reader = load_tls(directories[Access.READER]).client
    operator = load_tls(directories[Access.OPERATOR]).client
    with (
        LocalCluster.start(None, 1, tls_directory=directories[Access.NODE]) as cluster,
        Client(cluster.urls, tls_directory=directories[Access.OPERATOR]) as client,
    ):
        train_certified_model(client)
        url, body = cluster.url, {"id": "next", "model": CERTIFIED_MODEL, **ENDLESS_JOB_FIELDS}
        send_request("POST", f"{url}/v1/jobs", body, tls=reader).parse_json(403)
        send_request("GET", f"{url}/v1/jobs/next", tls=reader).parse_json(404)
        send_request("POST", f"{url}/v1/jobs", body, tls=operator).parse_json()
        send_request("DELETE", f"{url}/v1/jobs/next", tls=reader).parse_json(403)
        assert client.get_job("next").job.is_active
        for path in ("", "dashboard/state", "metrics", "v1/status", "v1/jobs", "v1/jobs/next"):
            assert send_request("GET", f"{url}/{path}", tls=reader).status == 200
        redirect = send_request("GET", f"{url}{VERSIONS_PATH}/certified/weights", tls=reader)
        assert redirect.headers["Location"].startswith("https://")
        assert send_request("GET", redirect.headers["Location"], tls=reader).status == 200
        job = send_request("DELETE", f"{url}/v1/jobs/next", tls=operator).parse_json()
        assert job["state"] == "cancelled"
