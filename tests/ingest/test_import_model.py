"""Random histories of files and commands never lose or double a row."""

import pytest

from tests.ingest.event_log_model import EventLogs, LiveEventLogs
from tests.ingest.import_model import ArbitraryChanges, HourlyOperation


@pytest.mark.parametrize("seed", range(1, 9))
def test_arbitrary_changes_follow_the_rules(disks, seed):
    model = ArbitraryChanges(disks, seed)
    model.run_steps()
    assert model.counts["accepted"]


@pytest.mark.parametrize("seed", range(4))
def test_hourly_operation_is_never_refused(disks, seed):
    model = HourlyOperation(disks, seed)
    model.run_steps()
    assert model.counts["accepted"] == model.counts["import"] > 0


@pytest.mark.parametrize("seed", range(6))
def test_window_has_its_true_rows_after_any_incident(disks, seed):
    model = EventLogs(disks, seed)
    model.run_steps()
    assert model.counts["accepted"]


@pytest.mark.parametrize("seed", range(2))
def test_live_window_has_its_true_rows_after_any_incident(disks, seed):
    model = LiveEventLogs(disks, seed)
    model.run_steps()
    assert model.counts["accepted"]
