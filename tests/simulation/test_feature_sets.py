"""A missed round, a moved shard or an evicted feature set costs only bytes."""

from collections import Counter

import pytest

from dualgap.server.model_service import ModelService
from dualgap.solver.exchange.model_source import ModelSource
from dualgap.training.messages import PullModel
from dualgap.worker import shard_exchange
from tests.coordinator.jobs.experiments import Experiment
from tests.simulation.network import LOST
from tests.simulation.support import EXTENSION_SEEDS, run_extension
from tests.simulation.violations import Violation


def test_seeds_reach_every_kind_of_pull(monkeypatch):
    counts, select_model = Counter(), ModelSource.select_model

    def record_selection(source, query, features):
        reply = select_model(source, query, features)
        counts["temporary"] += query.features.is_temporary
        counts["unknown_model"] += bool(query.known and reply.values and not reply.changes)
        counts["announced_again"] += bool(
            query.known and query.features.added and not query.features.parent
        )
        if reply.changes:
            counts["changed_scales"] += query.known[1] != reply.key[1]
            name = "changed_set" if query.known[0] != reply.key[0] else "added"
            counts[name] += bool(reply.values)
        return reply

    monkeypatch.setattr(ModelSource, "select_model", record_selection)
    for seed in EXTENSION_SEEDS:
        run_extension("feature_sets", seed)
        if len(+counts) == 6:
            return
    pytest.fail(f"the seeds reached only {counts}")


def test_job_has_the_same_weights_if_servers_cache_no_set(monkeypatch):
    def train_weights():
        experiment = Experiment(monkeypatch, partition="sparse")
        experiment.simulation.run_scenario(lambda: experiment.run_job("job"))
        version = experiment.states[-1].root.models["job"].versions[-1]
        return experiment.simulation.history.rounds.models[version.manifest].weights.tolist()

    expected = train_weights()
    monkeypatch.setattr("dualgap.server.job_shards.compute_set_capacity", lambda *_: 0)
    assert train_weights() == expected


def test_large_model_is_not_prefetched_after_a_pass_that_may_end_the_job(monkeypatch):
    monkeypatch.setattr(shard_exchange, "MIN_BATCH_FEATURE_COUNT", 1)
    experiment = Experiment(monkeypatch)
    experiment.simulation.run_scenario(lambda: experiment.run_job("job"))
    attempts = [request for request, _ in experiment.list_attempts("worker-0")]
    pulls = [request for _, request, _ in experiment.calls if isinstance(request, PullModel)]
    expected = {request.attempt_id for request in attempts if not request.parameters.probes}
    assert {request.attempt_id for request in pulls} == expected
    assert 0 < len(expected) < len(attempts)


@pytest.mark.parametrize(("delay", "manifest_count"), [(0.0, 0), (LOST, 1)], ids=["early", "lost"])
def test_servers_read_a_manifest_only_if_they_lack_its_shards(monkeypatch, delay, manifest_count):
    experiment, bases = Experiment(monkeypatch), set()
    read_reference = ModelService._read_reference

    def record_read(service, name):
        bases.add(name.base)
        return read_reference(service, name)

    def delay_request(source, target, name):
        if name == "OpenShards":
            return delay
        return 0.05 * (name == "RunAttempt")

    monkeypatch.setattr(ModelService, "_read_reference", record_read)
    experiment.cluster.bus.rules.append(delay_request)
    experiment.simulation.run_scenario(lambda: experiment.run_job("job"))
    assert len(bases) == manifest_count


def test_use_of_a_model_other_than_the_base_is_caught(monkeypatch):
    def find_any_model(exchange, request):
        return find_base(exchange, request) or list(filter(None, exchange._models))

    find_base = shard_exchange.ShardExchange._find_base
    monkeypatch.setattr(shard_exchange.ShardExchange, "_find_base", find_any_model)
    with pytest.raises(Violation):
        for seed in EXTENSION_SEEDS:
            run_extension("feature_sets", seed)


def test_server_that_takes_another_state_for_the_base_sums_nothing(monkeypatch):
    """The job stalls, and commits no model that differs from its duals."""

    async def find_first_model(service, name):
        reference = await find_reference(service, name)
        key = service, name.shard_index
        return reference if reference.is_initial else references.setdefault(key, reference)

    references, find_reference = {}, ModelService.find_reference
    monkeypatch.setattr(ModelService, "find_reference", find_first_model)
    experiment = Experiment(monkeypatch)
    with pytest.raises(Violation, match="progress"):
        experiment.simulation.run_scenario(lambda: experiment.run_job("job"))
