import importlib
import subprocess
import sys

import pytest

import dualgap
from dualgap.cli.main import run_program
from tests.helpers import DUALGAP_COMMAND


def test_version_is_printed(run_command, capsys):
    with pytest.raises(SystemExit, match="0"):
        run_command("--version")
    assert capsys.readouterr().out == f"dualgap {dualgap.__version__}\n"


def test_interrupt_during_imports_exits_with_status_130(monkeypatch):
    def interrupt_import(name):
        raise KeyboardInterrupt

    with monkeypatch.context() as patch, pytest.raises(SystemExit, match="130"):
        patch.setattr("gc.freeze", lambda: None)
        patch.setattr("dualgap.cli.main.exclude_unused_modules", lambda: None)
        patch.setattr("dualgap.cli.main.allow_forking", lambda: None)
        patch.setattr(sys, "argv", ["dualgap", "train"])
        patch.setattr(importlib, "import_module", interrupt_import)
        run_program()


def test_full_output_device_gives_one_line(shared_cluster):
    command = [*DUALGAP_COMMAND, "status", "--cluster", shared_cluster.url]
    with open("/dev/full", "w") as output:
        result = subprocess.run(command, stdout=output, stderr=subprocess.PIPE, text=True)
    assert result.returncode == 1
    assert result.stderr == "dualgap: [Errno 28] No space left on device\n"


def test_generate_refuses_to_leave_partitions_of_an_earlier_run(run_command):
    command_line = "generate rows --rows 100 --features 100 --partitions"
    run_command(f"{command_line} 2")
    run_command(f"{command_line} 3")
    assert "part-00002.npz" in run_command(f"{command_line} 2", exit_status=2).stderr


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [("--dataset a/b", "'a/b'"), ("--dataset a --expected-partitions 0", "expected_partitions=0")],
)
def test_import_checks_options_before_parsing(run_on_cluster, tmp_path, options, expected_message):
    (tmp_path / "invalid").write_text("1 1:1\n0 2:x\n")
    assert expected_message in run_on_cluster(f"import invalid {options}", exit_status=2).stderr
