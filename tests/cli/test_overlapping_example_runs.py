"""Runs of an example script share datasets and models, so they must not overlap."""

import fcntl
import os
import shutil
import subprocess
from contextlib import ExitStack, suppress

import psutil
import pytest

from tests.helpers import EXAMPLES, wait_until

COMMANDS = ["pipeline.sh {} window holdout backup.npz", "retrain.sh . 1h"]


def is_waiting_for_lock(process):
    with suppress(psutil.NoSuchProcess):
        children = psutil.Process(process.pid).children()
        return any((item.name(), item.status()) == ("flock", "sleeping") for item in children)
    return False


@pytest.fixture
def environment(tmp_path):
    # A run's first import lasts until its standard input is closed, and then fails.
    for name, body in {"dualgap": "echo $1 >>calls; cat; exit 4", "python3": ""}.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{body}\n")
        (tmp_path / name).chmod(0o755)
    for name in ("calls", "1.tsv", "2.tsv"):
        (tmp_path / name).touch()
    return os.environ | {"PATH": f"{tmp_path}:{os.environ['PATH']}", "TMPDIR": str(tmp_path)}


@pytest.fixture(params=["none", "open", "locked", "released"])
def inherited_descriptors(request, tmp_path):
    """A scheduler's descriptor of the log directory, which all its runs share."""
    descriptor = os.open(tmp_path, os.O_RDONLY)
    if request.param in ("locked", "released"):
        fcntl.flock(descriptor, fcntl.LOCK_EX)
    yield [] if request.param == "none" else [descriptor]
    os.close(descriptor)


@pytest.mark.parametrize("command", COMMANDS)
def test_second_run_waits_for_the_first(
    request, tmp_path, environment, inherited_descriptors, command
):
    def start_run(run_id):
        script, *arguments = command.format(run_id).split()
        process = subprocess.Popen(
            [EXAMPLES / script, *arguments],
            cwd=tmp_path,
            env=environment,
            stdin=subprocess.PIPE,
            pass_fds=inherited_descriptors,
        )
        stack.callback(process.stdin.close)
        return process

    def count_imports():
        return (tmp_path / "calls").read_text().count("import")

    with ExitStack() as stack:
        first = start_run(1)
        wait_until(lambda: count_imports() == 1)
        # A mirror or a retention job removes what the runs create among the logs.
        for path in tmp_path.glob(".*"):
            shutil.rmtree(path)
        if request.node.callspec.params["inherited_descriptors"] == "released":
            fcntl.flock(inherited_descriptors[0], fcntl.LOCK_UN)
        second = start_run(2)
        wait_until(lambda: count_imports() == 2 or is_waiting_for_lock(second))
        concurrent_count = count_imports()
    assert (first.wait(), second.wait(), concurrent_count, count_imports()) == (4, 4, 1, 2)


@pytest.mark.parametrize("command", COMMANDS)
@pytest.mark.parametrize("locked_name", [".", "script"])
def test_run_does_not_wait_for_the_lock_of_its_caller(tmp_path, environment, command, locked_name):
    name, *arguments = command.format(1).split()
    script = shutil.copy(EXAMPLES / name, tmp_path / "script")
    result = subprocess.run(
        ["timeout", "30", "flock", locked_name, script, *arguments],
        cwd=tmp_path,
        env=environment,
        stdin=subprocess.DEVNULL,
    )
    assert result.returncode == 4


def test_run_does_not_wait_for_a_lock_that_its_caller_does_not_pass_on(tmp_path, environment):
    command = ["timeout", "10", "flock", "--close", ".", EXAMPLES / "retrain.sh", ".", "1h"]
    result = subprocess.run(command, cwd=tmp_path, env=environment, stdin=subprocess.DEVNULL)
    assert result.returncode == 4
