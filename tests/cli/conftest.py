import json
from dataclasses import dataclass

import pytest

from dualgap.cli.main import main


@dataclass
class CommandResult:
    stdout: str
    stderr: str

    @property
    def fields(self):
        return json.loads(self.stdout)


@pytest.fixture
def run_command(capsys, monkeypatch, tmp_path):
    """Run a command line in this process and in tmp_path, and check its exit status."""
    monkeypatch.chdir(tmp_path)

    def run_command(command_line, exit_status=0):
        actual_status = main(command_line.split())
        result = CommandResult(*capsys.readouterr())
        assert actual_status == exit_status, result.stderr
        return result

    return run_command


@pytest.fixture
def run_on_cluster(run_command, shared_cluster, monkeypatch):
    monkeypatch.setenv("DUALGAP_CLUSTER", shared_cluster.url)
    return run_command
