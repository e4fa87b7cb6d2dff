import sys

import pytest

from dualgap.solver import newton


@pytest.fixture(autouse=True)
def disable_newton_rounds(monkeypatch):
    """These small problems represent wide ones, which have only the diagonal metric."""
    monkeypatch.setattr(newton, "MIN_STEP_COUNT", sys.maxsize)
