"""Breaks one safeguard at a time, and requires that some seed reports the matching violation."""

import asyncio
import dataclasses
import itertools
from functools import partial
from unittest import mock

import pytest
from msgspec.structs import replace

from dualgap.consensus import witness
from dualgap.consensus.witness import WitnessService
from dualgap.consensus.witness_client import WitnessClient
from dualgap.coordinator import leader
from dualgap.coordinator.leader import Leader
from dualgap.coordinator.maintenance import garbage_collector
from dualgap.coordinator.state import references, root_writer
from dualgap.coordinator.state.reads import StateReader
from dualgap.node import cluster_binding, leader_link
from dualgap.protocol import api, transitions
from dualgap.server import shard_host
from dualgap.server.shard_host import ShardHost
from dualgap.server.staged_updates import StagedUpdates
from dualgap.storage.blob_service import BlobService
from dualgap.storage.pack_store import PackStore
from dualgap.storage.placement import ServerSet
from dualgap.training import evaluation
from dualgap.training.attempt import Attempt
from dualgap.worker import job as worker_job
from dualgap.worker.row_store import RowStore
from tests.consensus import test_root_register
from tests.coordinator.maintenance import test_replication_status as status_tests
from tests.coordinator.state import test_commit_durability
from tests.node import test_cluster_binding, test_redundant_safeguards
from tests.simulation import test_double_faults
from tests.simulation.metadata import MetadataClient
from tests.simulation.runner import Simulation, wait_until
from tests.simulation.scenario import EAGER_COLLECTION, Fault, Scenario, generate_scenario
from tests.simulation.violations import Violation
from tests.storage import test_blobs

MAX_SEED_COUNT = 500


def acknowledge_before_fsync(monkeypatch):
    monkeypatch.setattr(
        PackStore, "_write_parts", lambda store, *arguments: store._disk.write_file(*arguments)
    )


def acknowledge_one_replica(monkeypatch):
    monkeypatch.setattr(ServerSet, "acknowledgement_count", 1)


def accept_late_update(monkeypatch):
    """A shard also sums the updates of workers whose report missed the inclusion list."""
    original = StagedUpdates.close_attempt

    def close_attempt(staged, request):
        included = tuple(sorted({*request.task_ids, *staged._updates}))
        return original(staged, replace(request, task_ids=included))

    monkeypatch.setattr(StagedUpdates, "close_attempt", close_attempt)


def accept_update_of_earlier_attempt(monkeypatch):
    """A shard keeps an update that arrives after its attempt has closed, for the next attempt."""
    original, late_requests = ShardHost.push_update, {}

    async def push_update(host, request):
        key = host, request.task_id, len(request.payload)
        late = late_requests.pop(key, request)
        mixed = replace(request, payload=late.payload, features=late.features)
        if (is_staged := await original(host, mixed)) is False:
            late_requests[key] = request
        return is_staged

    monkeypatch.setattr(ShardHost, "push_update", push_update)


def accept_duplicate_update(monkeypatch):
    original = StagedUpdates.stage_update

    def stage_update(staged, worker_id, payload, features):
        if worker_id in staged._updates:
            staged.base.source.add_update(staged._total, payload, features)
        return original(staged, worker_id, payload, features)

    monkeypatch.setattr(StagedUpdates, "stage_update", stage_update)


def accept_stale_duals(monkeypatch):
    """A worker whose update was not committed continues from the duals that it had staged."""
    original = RowStore.stage_duals

    def stage_duals(store, state, duals):
        original(store, state, duals)
        for parts in store._duals.values():
            parts[:] = [duals if part.keys == duals.keys else part for part in parts]

    monkeypatch.setattr(RowStore, "stage_duals", stage_duals)


def ignore_starting_states(monkeypatch):
    """A worker reports other starting duals than the base's, and the leader includes it."""
    monkeypatch.setattr(worker_job, "list_states", lambda groups: (("0" * 32, (0,)),))
    monkeypatch.setattr(Attempt, "has_base_duals", lambda *_: True)


def serve_read_from_deposed_leader(monkeypatch):
    """A coordinator that considers itself the leader reads from memory between its commits."""
    writers, create_leader, read_root = {}, Leader.__init__, StateReader.read_root

    def record_writer(instance, term, *arguments):
        writers[term.reader] = term.writer
        create_leader(instance, term, *arguments)

    async def read_local_root(reader):
        writer = writers.get(reader)
        if writer is None or writer.is_fenced or writer._lock.locked():
            return await read_root(reader)
        return writer.root

    monkeypatch.setattr(Leader, "__init__", record_writer)
    monkeypatch.setattr(StateReader, "read_root", read_local_root)


def change_starting_weights(monkeypatch):
    """The first version of a warm start is consistent in itself, but has other sparse weights."""
    original = shard_host.create_shard_state

    def create_shard_state(problem, index, features, weights):
        return original(problem, index, features, weights + 0.25)

    monkeypatch.setattr(shard_host, "create_shard_state", create_shard_state)


def change_continued_weights(monkeypatch):
    """The same, for a warm start that keeps the sums of the previous job."""
    original = shard_host.continue_shard_state

    def continue_shard_state(problem, previous):
        return original(problem, dataclasses.replace(previous, weights=previous.weights + 0.25))

    monkeypatch.setattr(shard_host, "continue_shard_state", continue_shard_state)


def skip_witness_record(monkeypatch):
    async def store_witness_records(client, record):
        return record

    monkeypatch.setattr(WitnessClient, "store_witness_records", store_witness_records)


def report_gap_from_partial_sum(monkeypatch):
    original = evaluation.Evaluation.add_report

    def add_report(partial, *arguments):
        original(partial, *arguments)
        partial._is_evaluated[:] = partial._is_evaluated.any()

    monkeypatch.setattr(evaluation.Evaluation, "add_report", add_report)


def collect_referenced_blob(monkeypatch):
    """The collector retains the last difference of each chain of duals, but not its snapshot."""
    original = references.list_references

    def list_references(record):
        if hasattr(record, "groups"):
            groups = tuple(replace(group, chain=group.chain[-1:]) for group in record.groups)
            record = replace(record, groups=groups)
        return original(record)

    monkeypatch.setattr(references, "list_references", list_references)


def delete_rewritten_blob(monkeypatch):
    """A server applies a delayed deletion without comparing write sequences."""
    replace_protected_write_sequences(monkeypatch, gc_watermark=2**62, leased_write_sequences=())


def delete_recent_blob(monkeypatch):
    replace_protected_write_sequences(monkeypatch, gc_watermark=2**62)


def delete_leased_blob(monkeypatch):
    replace_protected_write_sequences(monkeypatch, leased_write_sequences=())


def replace_protected_write_sequences(monkeypatch, **fields):
    original = BlobService._delete_blobs

    def delete_blobs(service, request):
        write_sequences = replace(request.protected_write_sequences, **fields)
        return original(
            service,
            replace(request, protected_write_sequences=write_sequences, listed_write_sequences={}),
        )

    monkeypatch.setattr(BlobService, "_delete_blobs", delete_blobs)


def commit_expired_import(monkeypatch):
    monkeypatch.setattr(root_writer, "validate_write_sequence", lambda root, write_sequence: None)


def commit_collected_import(monkeypatch):
    """Either check prevents the loss. SCRIPTED_MUTATIONS removes them separately."""
    commit_expired_import(monkeypatch)
    skip_durability_check(monkeypatch)


def skip_durability_check(monkeypatch):
    monkeypatch.setattr(root_writer.RootWriter, "_require_durable_blobs", skip_check)


def apply_request_twice(monkeypatch):
    monkeypatch.setattr(transitions, "record_response", lambda root, *_: root)


def apply_forgotten_request(monkeypatch):
    monkeypatch.setattr(transitions, "require_recent_request", lambda *_: None)


def refuse_request_after_any_change(monkeypatch):
    monkeypatch.setattr(transitions, "_hash_name", lambda name: 0)
    monkeypatch.setattr(transitions, "was_deleted", lambda *_: False)


async def skip_check(*arguments):
    pass


def ignore_store_id(monkeypatch):
    """Nodes compare only cluster ids, which are equal in a cluster and its copy."""

    async def read_store_id(store):
        return "store"

    monkeypatch.setattr(MetadataClient, "read_store_id", read_store_id)


def forget_cluster_id(monkeypatch):
    monkeypatch.setattr(cluster_binding, "read_record_file", lambda *_: None)
    monkeypatch.setattr(cluster_binding, "list_owner_ids", lambda _: set())
    adopt_unidentified_blobs(monkeypatch)


def adopt_unidentified_blobs(monkeypatch):
    monkeypatch.setattr(cluster_binding, "derive_owner_ids", lambda _: None)


def store_blobs_before_cluster_id(monkeypatch):
    monkeypatch.setattr(cluster_binding.ClusterBinding, "admit_write", lambda *_: None)


def ignore_store_file(monkeypatch):
    monkeypatch.setattr(cluster_binding.ClusterBinding, "_bind_etcd", skip_check)


def forget_store_id(monkeypatch):
    original = cluster_binding.read_record_file

    def read_record_file(*arguments):
        record = original(*arguments)
        return record and replace(record, store_id=mock.ANY)

    monkeypatch.setattr(cluster_binding, "read_record_file", read_record_file)


def admit_duplicate_node(monkeypatch):
    monkeypatch.setattr(leader, "require_stopped_process", skip_check)


def register_duplicate_node(monkeypatch):
    monkeypatch.setattr(leader_link, "require_stopped_process", skip_check)


def commit_to_duplicate_server(monkeypatch):
    """Data is lost only without all three checks, each of which also has its own test."""
    admit_duplicate_node(monkeypatch)
    register_duplicate_node(monkeypatch)
    skip_durability_check(monkeypatch)


def count_one_server_twice(monkeypatch):
    original, counter = BlobService._put_blob, itertools.count()

    async def put_blob(service, request):
        return f"{await original(service, request)}/{next(counter)}"

    monkeypatch.setattr(BlobService, "_put_blob", put_blob)


def skip_silent_witness(monkeypatch):
    all_node_ids = property(lambda _: ("s0", "s1", "s2"), lambda *_: None)
    monkeypatch.setattr(WitnessService, "_lost_node_ids", all_node_ids, raising=False)


def skip_two_of_five_witnesses(monkeypatch):
    monkeypatch.setattr(witness, "count_optional_peers", lambda witnesses: 2)


def acknowledge_two_replicas(monkeypatch):
    monkeypatch.setattr(ServerSet, "acknowledgement_count", 2)


def report_unconfirmed_scan(monkeypatch):
    monkeypatch.setattr(garbage_collector.GarbageCollector, "_probe_servers", skip_check)


def report_scan_without_witnesses(monkeypatch):
    monkeypatch.setattr(WitnessClient, "require_all_votes", skip_check)


def repair_only_referenced_blobs(monkeypatch):
    original = garbage_collector.maintain_blobs
    monkeypatch.setattr(
        garbage_collector, "maintain_blobs", lambda *arguments, **_: original(*arguments)
    )


def run_duplicate_of_the_only_server():
    """Message delays decide whether a commit refers to the duplicate, as it does in most seeds."""
    fault = Fault("duplicate_node", "RunAttempt", 1, "server", 3.0)
    for seed in range(4):
        scenario = Scenario(seed, replica_count=1, server_count=1, fault_sequences=((fault,),))
        Simulation(scenario).run_scenario()


def read_from_deposed_leader():
    """The read reaches a paused leader after its successor has committed a deletion."""
    simulation = Simulation(Scenario(0, activities=()))
    cluster, client = simulation.cluster, simulation.client

    async def inject_faults():
        await wait_until(lambda: simulation.history.states[-1].datasets)
        await asyncio.sleep(1.0)
        (machine,) = cluster.list_leaders()
        machine.loop.pause_count += 1
        await client.send_change(api.DeleteDataset("window"))
        read = asyncio.create_task(client.call_coordinator(api.ListDatasets(), machine.address))
        await asyncio.sleep(0.1)
        machine.loop.resume_process()
        assert await read == {}

    simulation.run_scenario(inject_faults)


# The defect, the faults that expose it, and the checks that may report it.
MUTATIONS = [
    (acknowledge_before_fsync, ["cluster_power_loss"], ["durability"]),
    (acknowledge_one_replica, ["partition"], ["durability"]),
    (accept_late_update, ["loss"], ["model"]),
    (accept_update_of_earlier_attempt, ["duplication", "loss"], ["model"]),
    (accept_duplicate_update, ["duplication"], ["model"]),
    (accept_stale_duals, ["kill", "loss"], ["model", "gap"]),
    (ignore_starting_states, ["kill", "loss"], ["update"]),
    (serve_read_from_deposed_leader, ["pause", "partition"], ["linearizability"]),
    (change_starting_weights, ["kill"], ["model"]),
    (change_continued_weights, ["kill"], ["model"]),
    (skip_witness_record, ["rollback"], ["linearizability", "history"]),
    (report_gap_from_partial_sum, ["kill", "pause"], ["gap"]),
    (collect_referenced_blob, ["pause"], ["durability"]),
    (delete_rewritten_blob, ["late_message"], ["durability"]),
    (commit_collected_import, ["late_message"], ["durability"]),
    (apply_request_twice, ["duplication"], ["history"]),
    (apply_forgotten_request, ["duplication"], ["history"]),
    (refuse_request_after_any_change, ["delay"], ["linearizability"]),
    (ignore_store_id, ["cluster_copy"], ["durability", "history"]),
    (forget_cluster_id, ["foreign_store"], ["durability"]),
]
# Defects that only a specific schedule exposes, and the test that has that schedule.
SCRIPTED_MUTATIONS = {
    serve_read_from_deposed_leader: read_from_deposed_leader,
    commit_expired_import: (
        test_redundant_safeguards.test_expired_import_is_refused_although_its_blobs_exist
    ),
    skip_durability_check: (
        test_commit_durability.test_commit_copies_new_blobs_from_draining_servers
    ),
    delete_recent_blob: test_redundant_safeguards.test_deletion_keeps_a_protected_blob,
    delete_leased_blob: test_redundant_safeguards.test_deletion_keeps_a_protected_blob,
    admit_duplicate_node: partial(
        test_redundant_safeguards.test_duplicate_of_a_running_node_exits_without_registering,
        "worker-0",
    ),
    register_duplicate_node: partial(
        test_redundant_safeguards.test_duplicate_of_a_running_node_exits_without_registering,
        "server-0",
    ),
    commit_to_duplicate_server: run_duplicate_of_the_only_server,
    forget_store_id: partial(
        test_cluster_binding.test_witness_does_not_fork_its_cluster_into_an_empty_store,
        test_cluster_binding.delete_store_file,
    ),
    ignore_store_file: partial(
        test_cluster_binding.test_witness_does_not_fork_its_cluster_into_an_empty_store,
        test_cluster_binding.corrupt_cluster_file,
    ),
    adopt_unidentified_blobs: partial(
        test_cluster_binding.test_server_without_its_id_keeps_its_blobs_in_another_cluster,
        test_cluster_binding.delete_id_files,
        1,
        has_witness_records=False,
    ),
    store_blobs_before_cluster_id: (
        test_cluster_binding.test_server_stores_no_blob_before_its_cluster_id
    ),
    count_one_server_twice: test_blobs.test_server_with_two_addresses_is_one_replica,
    skip_silent_witness: partial(
        test_root_register.test_witness_with_a_stale_disk_reads_its_peers_first, 4, False, False
    ),
    skip_two_of_five_witnesses: partial(
        test_root_register.test_witness_with_a_stale_disk_reads_its_peers_first, 5, False, False
    ),
    acknowledge_two_replicas: partial(
        test_double_faults.test_blob_survives_both_faults_although_one_server_is_slow, 0
    ),
    report_unconfirmed_scan: partial(
        status_tests.test_count_is_never_zero_after_a_server_has_stopped, status_tests.kill_server
    ),
    report_scan_without_witnesses: (
        status_tests.test_zero_count_implies_that_a_lost_witness_was_replaced
    ),
    repair_only_referenced_blobs: (
        status_tests.test_open_import_survives_the_replacement_of_every_server
    ),
}


def generate_focused_scenario(seed, fault_kinds):
    """Return a scenario in which late workers and races with garbage collection are frequent."""
    scenario = generate_scenario(seed, fault_kinds)
    constants = scenario.constants | EAGER_COLLECTION
    return dataclasses.replace(
        scenario, worker_count=4, activities=("train", "edit_datasets"), constants=constants
    )


def find_violating_scenario(fault_kinds, expected_checks):
    for seed in range(MAX_SEED_COUNT):
        scenario = generate_focused_scenario(seed, fault_kinds)
        try:
            Simulation(scenario).run_scenario()
        except Violation as violation:
            print(f"seed={seed} {violation!s:.200}")
            if violation.check in expected_checks:
                return scenario
    pytest.fail(f"none of {MAX_SEED_COUNT} seeds violates {expected_checks}")


@pytest.mark.parametrize(
    ("break_safeguard", "fault_kinds", "expected_checks"),
    MUTATIONS,
    ids=[mutation[0].__name__ for mutation in MUTATIONS],
)
def test_broken_safeguard_is_caught(monkeypatch, break_safeguard, fault_kinds, expected_checks):
    break_safeguard(monkeypatch)
    scenario = find_violating_scenario(fault_kinds, expected_checks)
    monkeypatch.undo()
    Simulation(scenario).run_scenario()


@pytest.mark.parametrize("break_safeguard", SCRIPTED_MUTATIONS)
def test_broken_safeguard_fails_its_scripted_test(monkeypatch, break_safeguard):
    run_test = SCRIPTED_MUTATIONS[break_safeguard]
    run_test()
    break_safeguard(monkeypatch)
    with pytest.raises((Violation, AssertionError, pytest.fail.Exception)) as failure:
        run_test()
    print(f"{failure.value!s:.200}")
