"""Runs the commands of docs/tutorial.md in one shell, and compares the output with the page's."""

import contextlib
import os
import re
import signal
import socket
import subprocess
import sys
from pathlib import Path

TUTORIAL = Path(__file__).parents[2] / "docs" / "tutorial.md"
STEP = re.compile(r"```sh\n(.*?)```\n```text\n(.*?)```", re.DOTALL)
SEPARATOR = "end of the step"


def mask_numbers(line):
    """Times, ports, job ids and round counts differ between runs, and so does the alignment."""
    return " ".join(re.sub(r"-?\d[\w.:+-]*", "0", line).split())


def run_script(script, directory):
    search_path = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
    options = {"cwd": directory, "env": os.environ | {"PATH": search_path}}
    output_path = directory / "output.txt"
    with output_path.open("w") as output:
        shell = subprocess.Popen(
            ["bash", "-euo", "pipefail", "-c", script],
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            start_new_session=True,
            **options,
        )
    try:
        assert shell.wait() == 0, output_path.read_text()
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGKILL)
        subprocess.run(["dualgap", "cluster", "stop", "--directory", "cluster"], **options)
    return output_path.read_text()


def test_tutorial_prints_the_output_that_it_shows(tmp_path):
    page = TUTORIAL.read_text()
    steps = STEP.findall(page)
    assert len(steps) == page.count("```sh\n")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    script = "".join(f"{commands}echo {SEPARATOR}\n" for commands, _ in steps)

    output = run_script(script.replace(":7410", f":{port}"), tmp_path)

    for (commands, expected), actual in zip(steps, output.split(SEPARATOR)[:-1], strict=True):
        remaining_lines = map(mask_numbers, actual.splitlines())
        for line in expected.splitlines():
            assert line == "..." or mask_numbers(line) in remaining_lines, f"{commands}\n{actual}"
    responses = re.findall(r'"version": ?(\d+), ?"predictions": ?(\[.*?\])', output)
    (first_version, first_predictions), (second_version, second_predictions) = responses
    assert (first_version, second_version) == ("1", "2")
    assert first_predictions != second_predictions
