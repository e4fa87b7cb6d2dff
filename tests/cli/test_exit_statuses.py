"""Status 2 means that nothing has changed, and status 4 that --retry-timeout has expired."""

import asyncio
import os
import signal
import subprocess
import sys
import threading
import time

import pytest

from dualgap import Client, LocalCluster, create_job_options
from dualgap.cli.main import main
from dualgap.errors import InvalidInputError, UnavailableError
from dualgap.files.locations import resolve_directory
from dualgap.storage.server_health import ServerHealth
from dualgap.transport.tcp import TcpNetwork
from tests.client.problems import create_problem, write_partitions

RETRY_TIMEOUT = 2
# Far above RETRY_TIMEOUT, and below the timeouts of single transfers.
MAX_SECONDS = 9
OPERATIONS = {
    "export": lambda client, name, path: client.download_model(name),
    "audit": lambda client, name, path: client.audit_version(name),
    "evaluate": lambda client, name, path: client.evaluate_version(name, name),
    "load": lambda client, name, path: client.upload_model(f"{name}-loaded", path / "_model.npz"),
    "import": lambda client, name, path: client.import_matrix(f"{name}-new", [[1.0]], [1]),
    "warm_start": lambda client, name, path: client.submit_job(
        create_job_options(name, [], warm_start=True), write_partitions(path, 1)
    ),
}


@pytest.fixture
def model(shared_client, unique_name, tmp_path):
    shared_client.import_files(unique_name, write_partitions(tmp_path, 2))
    shared_client.train_model(unique_name, unique_name)
    shared_client.export_model(unique_name, tmp_path / "_model.npz")
    return unique_name


def test_failed_output_of_a_published_version_is_not_invalid_input(
    run_on_cluster, shared_client, model, tmp_path
):
    (tmp_path / "full.npz").symlink_to("/dev/full")
    result = run_on_cluster(f"train --dataset {model} --model {model} --output full.npz --json", 1)
    assert result.fields["version"] == shared_client.get_version(model).version
    assert result.fields["output"] is None and "dualgap export" in result.stderr


@pytest.mark.parametrize("operation", OPERATIONS)
def test_transfers_are_retried(shared_client, model, tmp_path, monkeypatch, operation):
    call_server, call_times = ServerHealth.call_server, []

    async def refuse_first_calls(*arguments):
        call_times.append(time.monotonic())
        if call_times[-1] < call_times[0] + 0.5:
            raise UnavailableError("the server is restarting")
        return await call_server(*arguments)

    monkeypatch.setattr(ServerHealth, "call_server", refuse_first_calls)
    assert OPERATIONS[operation](shared_client, model, tmp_path)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("worker-files")
    write_partitions(directory / "logs", 1)
    with LocalCluster.start(None, 1, import_directory=directory) as cluster:
        with Client(cluster.urls, retry_timeout=60) as client:
            client.import_matrix("model", *create_problem())
            client.train_model("model", "model")
        yield cluster


PAUSED_OPERATIONS = OPERATIONS | {
    "import_on_workers": lambda client, *_: client.import_files("logs", "logs", on_workers=True),
    "wait": lambda client, *_: client.wait_for_job("job"),
}


@pytest.mark.parametrize(
    ("operation", "role", "request_name"),
    [
        ("export", "server", "ReadExtents"),
        ("audit", "server", "ReadExtents"),
        ("evaluate", "server", "EvaluateVersion"),
        ("load", "server", "PutBlob"),
        ("import", "server", "PutBlob"),
        ("import_on_workers", "server", "ImportWorkerFile"),
        ("wait", "coordinator", "GetJob"),
    ],
)
def test_paused_node_ends_a_call_after_retry_timeout(
    cluster, tmp_path, monkeypatch, operation, role, request_name
):
    (node,) = (node for node in cluster.nodes if node.role == role)
    call_node, pause_times = TcpNetwork.call, []
    timer = threading.Timer(MAX_SECONDS, os.kill, (node.pid, signal.SIGCONT))

    async def pause_before_call(network, address, request, timeout):
        if type(request).__name__ == request_name and not pause_times:
            pause_times.append(time.monotonic())
            os.kill(node.pid, signal.SIGSTOP)
            timer.start()
            await asyncio.sleep(0.1)  # The signal is asynchronous.
        return await call_node(network, address, request, timeout)

    with Client(cluster.urls, retry_timeout=60) as client:
        client.pin_version("model", "certified")  # The cluster has recovered from the last pause.
        client.export_model("model", tmp_path / "_model.npz")
    monkeypatch.setattr(TcpNetwork, "call", pause_before_call)
    try:
        with (
            Client(cluster.urls, retry_timeout=RETRY_TIMEOUT) as client,
            pytest.raises(UnavailableError),
        ):
            PAUSED_OPERATIONS[operation](client, "model", tmp_path)
        assert RETRY_TIMEOUT / 2 < time.monotonic() - pause_times[0] < MAX_SECONDS
    finally:
        timer.cancel()
        os.kill(node.pid, signal.SIGCONT)


@pytest.mark.parametrize(
    "command",
    [
        "import --dataset {model} --replace --cluster {url}",
        "import --dataset {model} --replace --on-workers --cluster {url}",
        "train --model {model} --cluster {url}",
        "train --workers 1 --output _new.npz",
        "evaluate --weights _model.npz",
        "predict --weights _model.npz",
    ],
)
@pytest.mark.parametrize("file_name", ["", "file://", "file://?"])
def test_empty_file_name_is_not_the_working_directory(
    shared_cluster, model, tmp_path, monkeypatch, capsys, command, file_name
):
    monkeypatch.chdir(tmp_path)
    name, *options = command.format(model=model, url=shared_cluster.url).split()
    assert main([name, file_name, *options]) == 2
    assert "a file name is empty" in capsys.readouterr().err


@pytest.mark.parametrize("name", ["", "file://"])
def test_empty_import_directory_is_not_the_working_directory(name):
    with pytest.raises(InvalidInputError, match="a file name is empty"):
        resolve_directory(name)


def test_worker_refuses_an_empty_import_directory(tmp_path):
    options = ["--data-directory", tmp_path, "--metadata-endpoints", f"sqlite:///{tmp_path}/store"]
    command = [sys.executable, "-m", "dualgap", "worker", *options, "--import-directory", ""]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode == 2 and "a file name is empty" in result.stderr
