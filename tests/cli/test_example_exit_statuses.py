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
