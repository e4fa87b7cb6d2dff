"""Seeds with concurrent changes or faults of coordinators' disks, and what they detect."""

import pytest

from dualgap.consensus import known_record
from dualgap.errors import StaleRequestError
from dualgap.protocol import api, candidates
from dualgap.protocol.records import JobOptions
from dualgap.storage import block_cache
from dualgap.training import selection
from tests.simulation.cluster import Cluster
from tests.simulation.runner import Simulation, wait_until
from tests.simulation.scenario import EXTENSIONS, Scenario, generate_scenario
from tests.simulation.support import EXTENSION_SEEDS, run_extension
from tests.simulation.violations import Violation


@pytest.mark.parametrize("seed", EXTENSION_SEEDS)
@pytest.mark.parametrize("extension", EXTENSIONS)
def test_promises_hold(extension, seed):
    run_extension(extension, seed)


def require_violation(extension, expected_check):
    with pytest.raises(Violation) as failure:
        for seed in EXTENSION_SEEDS:
            run_extension(extension, seed)
    assert failure.value.check == expected_check


@pytest.mark.parametrize("request_type", [api.AddPartitions, api.DeleteDataset])
def test_ignored_conflict_is_caught(monkeypatch, request_type):
    monkeypatch.setattr(request_type, "list_accessed_names", lambda _: [])
    require_violation("concurrent_changes", "linearizability")


def test_warm_start_of_a_window_has_a_partition_that_is_current_and_retired():
    simulation = Simulation(Scenario(0, activities=("slide_window",), target_gap=0.03))
    simulation.run_scenario()
    plans = {model.plan.job_id: model.plan for model in simulation.history.rounds.models.values()}
    counts = [len({*plan.partitions} & {*plan.retired_partitions}) for plan in plans.values()]
    assert counts == [0, 1, 1, 1]


@pytest.mark.parametrize("seed", [2040213, 2040217, 2040219])
def test_worker_with_only_retired_blocks_prepares_no_pass(seed):
    scenario = generate_scenario(seed)
    for name in "stragglers", "worker_changes", "event_time":
        scenario = EXTENSIONS[name](scenario)
    Simulation(scenario).run_scenario()


def send_overtaken_submission():
    """A submission arrives after a later job of its model has ended."""
    simulation = Simulation(Scenario(0, activities=()))
    client = simulation.client

    async def send_requests():
        await wait_until(lambda: simulation.history.states[-1].datasets)
        request = client.open_request(api.SubmitJob(JobOptions("delayed", "model", ("window",))))
        await client.send_change(api.SubmitJob(JobOptions("later", "model", ("window",))))
        await client.send_change(api.CancelJob("later"))
        assert isinstance(await client.send_request(request), StaleRequestError)

    simulation.run_scenario(send_requests)


def test_overtaken_submission_is_caught(monkeypatch):
    send_overtaken_submission()
    monkeypatch.setattr(api.SubmitJob, "list_accessed_names", lambda _: [])
    with pytest.raises(Violation) as failure:
        send_overtaken_submission()
    assert failure.value.check == "linearizability"
    require_violation("delayed_submissions", "linearizability")


def test_unhandled_write_error_of_a_known_record_is_caught(monkeypatch):
    monkeypatch.setattr(known_record, "OSError", PermissionError, raising=False)
    require_violation("coordinator_disks", "exception")


def test_power_loss_drops_unsynced_writes_of_a_coordinator():
    cluster = Cluster(Scenario(0))
    machine, names = cluster.machines["coordinator-0"], set(map(str, range(20)))
    machine.loop = cluster.scheduler.create_loop(machine.node_id, 0.0, 1.0)
    for name in sorted(names):
        machine.known_record_disk.write_file(name, 0, [b"record"])
    machine.begin_outage(loses_power=True)
    assert machine.known_record_disk.list_files().keys() < names


def test_selection_that_omits_a_listed_value_is_caught(monkeypatch):
    list_keys = selection.list_value_keys
    monkeypatch.setattr(selection, "list_value_keys", lambda values, _: list_keys(values[:1], None))
    require_violation("selections", "model")


def test_choice_of_the_worst_candidate_is_caught(monkeypatch):
    monkeypatch.setattr(candidates, "min", max, raising=False)
    require_violation("selections", "selection")


def test_rows_that_stay_on_a_worker_are_caught(monkeypatch):
    monkeypatch.setattr(block_cache, "EXPIRY_SECONDS", 1000.0)
    require_violation("selections", "progress")
