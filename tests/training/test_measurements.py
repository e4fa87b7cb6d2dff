from types import SimpleNamespace

import pytest

from dualgap.training.measurements import compute_median_phases


@pytest.mark.parametrize("interrupted_index", range(3))
def test_median_phases_include_an_owner_that_was_interrupted_before_its_push(interrupted_index):
    phases = [{"pass": 1.0, "push": 0.25}, {"pass": 2.0, "push": 0.5}]
    phases.insert(interrupted_index, {"pass": 3.0})
    reports = [SimpleNamespace(phase_seconds=item) for item in phases]
    assert compute_median_phases(reports) == {"pass": 2.0, "push": 0.25}
