"""The example scripts exit with the status of the command that has failed."""

import os
import subprocess
import sys

import pytest

from tests.helpers import EXAMPLES


@pytest.mark.parametrize("failed_command", ["train", "evaluate"])
@pytest.mark.parametrize("script", ["retrain.sh . 1h", "pipeline.sh run 0.tsv 1.tsv backup.npz"])
def test_script_reports_an_unavailable_cluster(tmp_path, script, failed_command):
    programs = {
        "dualgap": f"""[ "$1" = {failed_command} ] && exit 4; echo '{{"version": 1}}'""",
        "python3": f'case "$1" in *run_state.py) exit 0;; esac; exec "{sys.executable}" "$@"',
    }
    for name, source in programs.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{source}\n")
        (tmp_path / name).chmod(0o755)
    for name in "0.tsv", "1.tsv":
        (tmp_path / name).touch()
    name, *arguments = script.split()
    environment = os.environ | {"PATH": f"{tmp_path}:{os.environ['PATH']}"}
    result = subprocess.run([EXAMPLES / name, *arguments], cwd=tmp_path, env=environment)
    assert result.returncode == 4


def test_failed_market_stops_no_other(tmp_path):
    (tmp_path / "dualgap").write_text('#!/bin/sh\necho "$5"; [ "$5" != conversion-it ] || exit 2\n')
    (tmp_path / "dualgap").chmod(0o755)
    environment = os.environ | {"PATH": f"{tmp_path}:{os.environ['PATH']}"}
    command = [EXAMPLES / "markets.sh", "logs", "it", "us"]
    result = subprocess.run(command, env=environment, capture_output=True, text=True)
    assert result.stdout.split()[-2:] == ["click-us", "conversion-us"]
    assert (result.returncode, result.stderr) == (2, "model conversion-it was not refreshed\n")
