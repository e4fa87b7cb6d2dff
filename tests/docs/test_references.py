import os
import subprocess
import sys
from pathlib import Path

import pytest

DOCS = Path(__file__).parents[2] / "docs"


@pytest.mark.parametrize(
    "variables",
    [{}, {"COLUMNS": "40", "DUALGAP_CLUSTER": "http://127.0.0.1:1", "DUALGAP_TLS_DIRECTORY": "a"}],
    ids=["default", "other environment"],
)
def test_generated_references_are_current(tmp_path, variables):
    command = [sys.executable, DOCS / "write_references.py", tmp_path]
    subprocess.run(command, env=os.environ | variables, check=True)
    for name in "cli-reference.md", "python-reference.md":
        is_current = (DOCS / name).read_bytes() == (tmp_path / name).read_bytes()
        assert is_current, f"docs/{name} is stale: run `make references` and commit the result"
