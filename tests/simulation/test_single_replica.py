"""The seeds with one replica detect a broken rule of the unanimous witnesses."""

import pytest

from dualgap.consensus.root_record import RootRecord
from dualgap.consensus.root_register import RootRegister
from tests.simulation.runner import Simulation
from tests.simulation.scenario import generate_scenario, remove_replicas
from tests.simulation.violations import Violation


async def skip_marks(register, record):
    register._newest_marked = record
    return record if record.witnesses else await RAISE_MARKS(register, record)


RAISE_MARKS = RootRegister._raise_marks


@pytest.mark.parametrize(
    ("fault_kind", "owner", "name", "replacement", "expected_checks"),
    [
        ("unmounted_disk", RootRecord, "is_mark_outdated", lambda *_: False, {"durability"}),
        ("rollback", RootRegister, "_raise_marks", skip_marks, {"history", "linearizability"}),
    ],
)
def test_broken_rule_is_caught(monkeypatch, fault_kind, owner, name, replacement, expected_checks):
    monkeypatch.setattr(owner, name, replacement)
    with pytest.raises(Violation) as failure:
        for scenario in map(remove_replicas, map(generate_scenario, range(100))):
            if scenario.has_fault(fault_kind):
                Simulation(scenario).run_scenario()
    assert failure.value.check in expected_checks
