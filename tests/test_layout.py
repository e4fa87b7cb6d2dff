"""Test modules share code through support modules, so that each can be changed by itself."""

import re
from pathlib import Path

TEST_DIRECTORY = Path(__file__).parent
TEST_IMPORT = re.compile(r"^\s*(from|import) tests\b.*[. ]test_", re.MULTILINE)
# It reruns other modules' tests with a safeguard removed, and expects them to fail.
MUTATION_TESTS = TEST_DIRECTORY / "simulation" / "test_safeguards.py"


def test_no_module_imports_a_test_module():
    paths = [path for path in TEST_DIRECTORY.rglob("*.py") if TEST_IMPORT.search(path.read_text())]
    assert paths == [MUTATION_TESTS]
