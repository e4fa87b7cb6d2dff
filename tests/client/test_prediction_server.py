"""`dualgap serve` and Client.serve_model."""

import contextlib
import http.client
import json
import os
import re
import shutil
import socket
import ssl
import subprocess
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from prometheus_client.parser import text_string_to_metric_families

from dualgap import Client, LocalCluster
from dualgap.client.prediction_server import MAX_ROW_COUNT
from dualgap.cluster.certificates import create_certificates
from dualgap.errors import InvalidInputError, NotFoundError
from dualgap.transport import listener
from dualgap.transport.http import MAX_REQUEST_BODY_SIZE
from tests.client.serving import create_rows, import_rows, train_version
from tests.helpers import DUALGAP_COMMAND, EXAMPLES, wait_until

ROWS = create_rows(30, seed=1)
FREE_ADDRESS = "127.0.0.1:0"


def send_request(url, body=None, headers=(), context=None):
    content = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
    headers = {"Content-Type": "application/json", **dict(headers)}
    try:
        response = urllib.request.urlopen(
            urllib.request.Request(url, content, headers), timeout=60, context=context
        )
    except urllib.error.HTTPError as error:
        response = error
    with response:
        return response.status, json.load(response)


def predict_rows(url, rows=ROWS, **options):
    return send_request(f"{url}/v1/predict", {"rows": rows}, **options)


def get_metric(url, name):
    with urllib.request.urlopen(f"{url}/metrics") as response:
        families = text_string_to_metric_families(response.read().decode())
    samples = {sample.name: sample.value for family in families for sample in family.samples}
    return samples[f"dualgap_serve_{name}"]


@pytest.fixture(scope="module")
def served_model(shared_client, tmp_path_factory):
    name = "served-model"
    # With this many features, the weights have no dense copy.
    import_rows(shared_client, name, tmp_path_factory.mktemp("rows"), 2**23)
    expected = train_version(shared_client, name, ROWS)
    with shared_client.serve_model(name, FREE_ADDRESS) as server:
        yield name, server.url, expected


def test_predictions_equal_those_of_predict_row(served_model):
    _, url, expected = served_model
    row_count = get_metric(url, "rows_total")
    reordered = [dict(reversed(row.items())) if row["tags"] else row for row in ROWS]
    assert predict_rows(url, reordered) == (200, expected)
    assert len(set(expected["predictions"])) == len(ROWS)
    assert predict_rows(url, []) == (200, expected | {"predictions": []})
    assert get_metric(url, "rows_total") == row_count + len(ROWS)
    assert get_metric(url, "version") == expected["version"]


@pytest.mark.parametrize(
    ("cells", "cause"),
    [
        ({"price": "cheap"}, "'price' has 'cheap'"),
        ({"price": [1]}, "'price'"),
        ({"price": {"a": 1}}, "'price'"),
        ({"price": 10**400}, "'price'"),
        ({"ad_id": 1.5}, "'ad_id' has the float"),
        ({"tags": 7}, "'tags'"),
        ({"device": "phone"}, "'device.os'"),
        ({"bias": None}, "'bias' has no value"),
        ({"city": "Oslo"}, "2 columns named 'city'"),
    ],
)
def test_invalid_row_is_refused_with_its_index(served_model, cells, cause):
    status, body = predict_rows(served_model[1], [*ROWS[:2], ROWS[2] | cells])
    assert status == 400
    assert body["error"].startswith("row index 2: ")
    assert cause in body["error"]


@pytest.mark.parametrize(
    ("body", "expected_status", "cause"),
    [
        (b'{"rows": [', 400, "truncated"),
        (b'{"rows": [{"a": "\xff"}]}', 400, "UTF-8"),
        (b'{"rows": [{"a": ' + b"[" * 100_000, 400, "recursion"),
        ({"rows": [ROWS[0], 7]}, 400, "rows[1]"),
        ({"rows": [{}]}, 400, "row index 0: table has 0 columns named 'bias'"),
        ({"rows": [{"bias": 0, "cty": "Oslo"}]}, 400, "the unknown key 'cty'"),
        (b'{"rows": [{"price": NaN}]}', 400, '"price": NaN}]}\'; JSON has no NaN'),
        ({"rows": [], "version": 1}, 400, "unknown field"),
        ({"rows": [{}] * (MAX_ROW_COUNT + 1)}, 413, f"the limit is {MAX_ROW_COUNT}"),
        (b" " * (MAX_REQUEST_BODY_SIZE + 1), 413, str(MAX_REQUEST_BODY_SIZE)),
    ],
    ids=lambda value: repr(value)[:20],
)
def test_invalid_request_is_refused(served_model, body, expected_status, cause):
    url = served_model[1]
    failure_count = get_metric(url, "failed_requests_total")
    status, response = send_request(f"{url}/v1/predict", body)
    assert status == expected_status
    assert cause in response["error"]
    assert get_metric(url, "failed_requests_total") == failure_count + 1


def test_access_without_tls(served_model, shared_client, monkeypatch):
    name, url, expected = served_model
    assert predict_rows(url, headers={"Origin": "https://example.com"})[0] == 403
    assert predict_rows(url, headers={"Host": "scorer.example.com"})[0] == 403
    with pytest.raises(InvalidInputError, match="not a loopback address"):
        shared_client.serve_model(name, "0.0.0.0:0")
    monkeypatch.setattr(listener, "find_peer_user_id", lambda _: os.geteuid() + 1)
    assert send_request(f"{url}/v1/ready")[0] == 403
    with shared_client.serve_model(name, FREE_ADDRESS, insecure=True) as server:
        assert predict_rows(server.url) == (200, expected)


def test_access_with_tls(tmp_path):
    create_certificates(tls := tmp_path / "tls")
    with (
        LocalCluster.start(None, 1, tls_directory=tls) as cluster,
        Client(cluster.urls, tls_directory=tls, retry_timeout=60) as client,
        Client(cluster.urls, tls_directory=tls / "reader", retry_timeout=60) as reader_client,
    ):
        import_rows(client, "clicks", tmp_path)
        expected = train_version(client, "clicks", ROWS)
        with client.serve_model("clicks", FREE_ADDRESS) as server:
            context = ssl.create_default_context(cafile=tls / "ca.pem")
            with pytest.raises(OSError):
                predict_rows(server.url, context=context)
            context.load_cert_chain(tls / "reader/certificate.pem", tls / "reader/key.pem")
            assert predict_rows(server.url, context=context) == (200, expected)
        with reader_client.serve_model("clicks", FREE_ADDRESS) as server:
            assert predict_rows(server.url) == (200, expected)
        with pytest.raises(InvalidInputError, match="needs the node credential"):
            reader_client.serve_model("clicks", "0.0.0.0:0")


def test_replaced_credentials_are_revoked(tmp_path):
    def open_connection(directory):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.load_cert_chain(directory / "reader/certificate.pem", directory / "reader/key.pem")
        return http.client.HTTPSConnection(server.url.removeprefix("https://"), context=context)

    def is_served(connection):
        try:
            connection.request("GET", "/v1/ready")
            return bool(connection.getresponse().read())
        except OSError:
            return False

    old, new, used = (tmp_path / name for name in ("old", "new", "used"))
    create_certificates(old)
    create_certificates(new)
    shutil.copytree(old, used)
    with (
        LocalCluster.start(None, 1, tls_directory=old) as cluster,
        Client(cluster.urls, tls_directory=used, retry_timeout=60) as client,
    ):
        import_rows(client, "clicks", tmp_path)
        train_version(client, "clicks", ROWS)
        with client.serve_model("clicks", FREE_ADDRESS) as server:
            connection = open_connection(old)
            assert is_served(connection) and not is_served(open_connection(new))
            late = open_connection(old)
            plain_socket = socket.create_connection((late.host, late.port))
            shutil.copytree(new, used, dirs_exist_ok=True)
            wait_until(lambda: is_served(open_connection(new)))
            with contextlib.suppress(OSError):
                late.sock = late._context.wrap_socket(plain_socket)
            assert not is_served(late)
            assert not is_served(connection) and not is_served(open_connection(old))


def test_model_without_raw_columns_is_refused(shared_client, unique_name, tmp_path):
    with pytest.raises(NotFoundError):
        shared_client.serve_model(unique_name, FREE_ADDRESS)
    import_rows(shared_client, unique_name, tmp_path)
    shared_client.train_model(unique_name, unique_name)
    with shared_client.serve_model(unique_name, FREE_ADDRESS) as server:
        shared_client.import_matrix(f"{unique_name}-matrix", np.eye(4), [0, 1, 0, 1])
        shared_client.train_model(unique_name, f"{unique_name}-matrix")
        wait_until(lambda: send_request(f"{server.url}/v1/ready")[0] == 503)
        assert predict_rows(server.url)[0] == 503
    with pytest.raises(InvalidInputError, match="trained on feature indices"):
        shared_client.serve_model(unique_name, FREE_ADDRESS)


def test_command_follows_versions_through_an_outage(tmp_path):
    with LocalCluster.start(None, 1) as cluster, Client(cluster.urls, retry_timeout=60) as client:
        import_rows(client, "clicks", tmp_path)
        first = train_version(client, "clicks", ROWS)
        options = "--model=clicks", f"--listen={FREE_ADDRESS}", "--retry-timeout=5", "--json"
        command = *DUALGAP_COMMAND, "serve", f"--cluster={cluster.url}", *options
        with (
            ThreadPoolExecutor(1) as executor,
            subprocess.Popen(command, stdout=subprocess.PIPE) as process,
        ):
            try:
                url, responses = json.loads(process.stdout.readline())["url"], []

                def record_response():
                    responses.append(predict_rows(url))
                    return responses[-1] != (200, first)

                change = executor.submit(wait_until, record_response, timeout=600)
                node_ids = [node.node_id for node in cluster.nodes]
                cluster.kill_nodes(node_ids)
                wait_until(lambda: get_metric(url, "refresh_failed"))
                names = re.findall(r"dualgap_serve_(\w+)", (EXAMPLES / "alerts.yml").read_text())
                assert names and all(get_metric(url, name) >= 0 for name in names)
                assert send_request(f"{url}/v1/ready") == (200, {"ready": True})
                cluster.restart_nodes(node_ids)
                second = train_version(client, "clicks", ROWS, l2=1.0)
                change.result()
                assert responses[0] == (200, first)
                assert responses[-1] == predict_rows(url) == (200, second)
                assert first["predictions"] != second["predictions"]
                wait_until(lambda: not get_metric(url, "refresh_failed"))
            finally:
                process.terminate()
        assert process.returncode == 0
