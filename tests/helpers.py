"""Helpers for tests that run real processes."""

import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

EXAMPLES = Path(__file__).parents[1] / "examples"
Result = TypeVar("Result")
DUALGAP_COMMAND = (sys.executable, "-m", "dualgap")


def wait_until(
    get_result: Callable[[], Result | None],
    description: str = "a condition",
    *,
    timeout: float = 120,
) -> Result:
    """Return the first true value of get_result."""
    end_time = time.monotonic() + timeout
    while not (result := get_result()):
        if time.monotonic() > end_time:
            raise TimeoutError(f"waited timeout={timeout} s for {description}")
        time.sleep(0.05)
    return result
