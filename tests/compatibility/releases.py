"""Runs the programs of earlier releases, from the repository's history."""

import fcntl
import subprocess
import sys
from pathlib import Path

import pytest

RELEASE_COMMITS = {"0.1.0": "3a6c01a", "0.2.0": "f43e12c", "0.3.0": "5937996", "0.4.0": "8ed01b67"}
REPOSITORY_DIRECTORY = Path(__file__).parents[2]
COMPILE_KERNELS = "from dualgap.solver.warmup import load_kernels; load_kernels()"


def extract_release(release: str, cache: pytest.Cache) -> tuple[str, ...]:
    """Return a Python command that imports that release. All test processes share its kernels."""
    commit = RELEASE_COMMITS[release]
    directory = cache.mkdir(f"release-{commit}")
    python_command = ("env", f"PYTHONPATH={directory / 'src'}", sys.executable)
    with (directory / "lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not (directory / "complete").exists():
            archive = subprocess.run(
                ["git", "archive", commit, "src"], cwd=REPOSITORY_DIRECTORY, capture_output=True
            )
            if archive.returncode:
                pytest.skip(f"this checkout lacks {commit=}: {archive.stderr.decode()}")
            subprocess.run(["tar", "-x"], input=archive.stdout, cwd=directory, check=True)
            subprocess.run([*python_command, "-c", COMPILE_KERNELS], check=True)
            (directory / "complete").touch()
    return python_command
