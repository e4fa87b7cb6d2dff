"""The evaluation of a dataset does not wait for 30% of the workers."""

import pytest

from dualgap.operations import dataset_evaluation
from dualgap.protocol import api
from dualgap.runtime.concurrency import get_loop_time
from dualgap.storage.blob_client import BlobClient
from tests.coordinator.jobs.support import run_job
from tests.simulation.runner import Simulation
from tests.simulation.scenario import Scenario
from tests.simulation.support import drop_incoming_messages, drop_messages_to_servers


@pytest.mark.parametrize("has_one_split", [False, True])
@pytest.mark.parametrize("apply_fault", [drop_incoming_messages, drop_messages_to_servers])
def test_shares_move_within_two_deadlines(monkeypatch, apply_fault, has_one_split):
    if not has_one_split:
        monkeypatch.setattr(dataset_evaluation, "SCAN_BATCH_SIZE", 1)
        monkeypatch.setattr(dataset_evaluation, "MIN_SPLIT_SIZE_PER_WEIGHT", 0)
    simulation = Simulation(
        Scenario(0, worker_count=10, activities=(), initial_partitions=("large",))
    )
    cluster, client, failed_workers = simulation.cluster, simulation.client, set()

    def fail_first_workers(source, target, name):
        if name == "EvaluateVersion" and len(failed_workers) < 3:
            failed_workers.add(target)
            apply_fault(cluster, cluster.machines[target])

    async def evaluate_version():
        await run_job(simulation, "job", gap=0.01)
        version = await client.send_request(api.GetVersion("model", "latest"))
        dataset = await client.network.call(client.addresses[0], api.GetDataset("window"), 10)
        blobs = BlobClient(client.network)
        status = await client.network.call(client.addresses[0], api.GetStatus(), 10)
        blobs.server_set = status.server_set
        workers = [node for node in status.nodes if node.role == "worker"]
        cluster.bus.send_observers.append(fail_first_workers)
        start_time = get_loop_time()
        result, _ = await dataset_evaluation.evaluate_dataset(
            blobs, workers, version, "window", dataset, 1.0
        )
        assert get_loop_time() - start_time < 2 * version.round_deadline_seconds + 0.5
        assert len(failed_workers) == 3
        assert result.sums.weight_sum == pytest.approx(dataset.partitions[0].summary.weight_sum)

    simulation.run_scenario(evaluate_version)
