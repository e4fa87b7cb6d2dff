"""The seeds with one replica detect a broken rule of the unanimous witnesses."""

import pytest

from dualgap.consensus.root_record import RootRecord
from dualgap.consensus.root_register import RootRegister
from dualgap.errors import ConflictError
from tests.simulation.runner import Simulation
from tests.simulation.scenario import generate_scenario, remove_replicas
from tests.simulation.violations import Violation


async def skip_witness_records(register, record):
    register._newest_acknowledged = record
    return record if record.witnesses else await STORE_WITNESS_RECORDS(register, record)


STORE_WITNESS_RECORDS = RootRegister._store_witness_records


def run_unless_server_detects_rollback(scenario):
    """A server that exits on a lost commit ends the seed before the checkers can observe it."""
    try:
        Simulation(scenario).run_scenario()
    except Violation as violation:
        if not isinstance(violation.__cause__, ConflictError):
            raise


@pytest.mark.parametrize(
    ("fault_kind", "owner", "name", "replacement", "expected_checks"),
    [
        (
            "unmounted_disk",
            RootRecord,
            "is_witness_record_outdated",
            lambda *_: False,
            {"durability"},
        ),
        (
            "rollback",
            RootRegister,
            "_store_witness_records",
            skip_witness_records,
            {"history", "linearizability"},
        ),
    ],
)
def test_broken_rule_is_caught(monkeypatch, fault_kind, owner, name, replacement, expected_checks):
    monkeypatch.setattr(owner, name, replacement)
    with pytest.raises(Violation) as failure:
        for scenario in map(remove_replicas, map(generate_scenario, range(100))):
            if scenario.has_fault(fault_kind):
                run_unless_server_detects_rollback(scenario)
    assert failure.value.check in expected_checks
