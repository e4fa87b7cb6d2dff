import shutil

import pytest

from dualgap import Client, LocalCluster
from dualgap.cli.main import main
from dualgap.cluster.local import LAUNCHER_LOG_FILE
from dualgap.errors import UnavailableError
from tests.compatibility.input_files import write_rows


def test_cluster_trains_again_after_its_only_server_is_declared_lost(tmp_path):
    directory, path = tmp_path / "cluster", write_rows(tmp_path, 0)

    def run_command(command):
        assert main([*command.split(), "--cluster", cluster.url, "--retry-timeout", "60"]) == 0

    with LocalCluster.start(directory, 1) as cluster:
        run_command(f"import {path} --dataset rows")
        run_command("train --dataset rows --model model")
        cluster.stop()
        shutil.rmtree(directory / "server-0")
        cluster.restart_nodes(["coordinator-0"])
        run_command("node declare-lost server-0")
        cluster.restart_nodes(["server-0", "worker-0"])
        run_command("dataset delete rows")
        run_command("model delete model")
        run_command(f"import {path} --dataset rows")
        run_command("train --dataset rows --model model")
        with Client(cluster.url) as client:
            assert client.get_version("model", "latest").certified


def test_start_error_quotes_no_line_of_an_earlier_start(tmp_path):
    with LocalCluster.start(tmp_path, 1) as cluster:
        with (tmp_path / "logs" / LAUNCHER_LOG_FILE).open("a") as log_file:
            print("obsolete error", file=log_file)
        cluster.restart_nodes(["worker-0"])
        cluster.stop()
        with pytest.raises(UnavailableError, match="has exited") as error:
            cluster.wait_until_ready()
        assert "obsolete error" not in str(error.value)
