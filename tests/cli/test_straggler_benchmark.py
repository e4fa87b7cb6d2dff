import subprocess
import sys
from pathlib import Path

from dualgap.cli.main import main

BASE_PORT = 11870


def test_disturbed_jobs_certify_and_pass_their_audits(tmp_path):
    assert main(["generate", str(tmp_path / "data"), "--rows=100000"]) == 0
    options = [f"--directory={tmp_path}", f"--base-port={BASE_PORT}", "--workers=3", "--repeats=1"]
    options += ["--audit", "--scenarios", "slow", "terminate"]
    command = [sys.executable, "-m", "benchmarks.stragglers", tmp_path / "data", *options]
    output = subprocess.check_output(command, cwd=Path(__file__).parents[2], text=True)
    for scenario in "undisturbed", "slow", "terminate":
        assert f"| {scenario} | 1/1 |" in output
