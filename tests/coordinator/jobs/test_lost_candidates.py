"""A penalty selection trains a candidate again if its weights are lost."""

import pytest

from dualgap.coordinator.jobs import job_queue
from dualgap.protocol import api
from dualgap.protocol.records import JobOptions
from dualgap.storage.weights import WeightIndex
from tests.coordinator.support import (
    commit_partition,
    create_simulation,
    remove_blob,
    run_steps,
    stage_partition,
)
from tests.simulation.runner import wait_until


@pytest.mark.parametrize("field", ["best_version", "evaluated_version"])
@pytest.mark.parametrize("is_index_lost", [False, True])
def test_selection_has_the_same_result_after_a_loss(monkeypatch, field, is_index_lost):
    simulation, client, servers = create_simulation()
    history, validate_candidate, lost = simulation.history, job_queue.validate_candidate, []

    async def validate_after_loss(term, job):
        if job.options.job_id == "damaged" and job.candidate_index == 2 and not lost:
            digest = getattr(job, field).weights
            index = history.replicas.get_record(digest, WeightIndex)
            lost.extend([digest] if is_index_lost else index.parts)
            for digest in lost:
                remove_blob(servers, digest)
        await validate_candidate(term, job)

    async def select_penalty(name):
        options = JobOptions(
            name, name, ("window",), gap=1e-4, l2_path=(1.0, 1e-2, 1e-3), validation_dataset="new"
        )
        await client.send_change(api.SubmitJob(options))
        await wait_until(lambda: not history.states[-1].find_job(name).is_active)
        return history.states[-1].find_job(name)

    async def run_selections():
        lease = await client.send_request(api.OpenImport("lease"))
        await stage_partition(client, lease, servers)
        await commit_partition(client, lease)
        history.replicas.check_durability = lambda *_: None
        history._check_jobs = history._check_model = lambda *_: None  # They know no candidates.
        damaged, expected = await select_penalty("damaged"), await select_penalty("intact")
        assert lost and (damaged.state, damaged.reason) == ("certified", expected.reason)

    monkeypatch.setattr(job_queue, "validate_candidate", validate_after_loss)
    run_steps(simulation, run_selections)
