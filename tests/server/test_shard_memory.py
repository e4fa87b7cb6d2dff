"""A server frees the arrays that no later request needs."""

import weakref

from dualgap.server.job_shards import JobShards
from dualgap.server.shard_host import ShardHost
from dualgap.solver import problem
from dualgap.solver.exchange.model_source import ModelSource
from dualgap.solver.shard.transition import ShardTransition
from tests.server.support import run_simulated_jobs


def test_job_that_recomputes_its_sums_frees_the_states_of_its_predecessor(monkeypatch):
    job_counts = []

    def add_plan(shards, *arguments, add_original=JobShards.add_plan):
        add_original(shards, *arguments)
        job_counts.append(len(shards._jobs))

    monkeypatch.setattr(problem, "_are_scales_usable", lambda *_: False)
    monkeypatch.setattr(JobShards, "add_plan", add_plan)
    run_simulated_jobs(warm_start_count=2)
    assert set(job_counts) == {1}


def test_step_frees_its_transition_and_the_tables_of_its_base(monkeypatch):
    references, live_counts = weakref.WeakKeyDictionary(), []

    def get_table(source, name, get_original=ModelSource._get_table):
        references.setdefault(source, weakref.WeakSet()).add(table := get_original(source, name))
        return table

    def apply_step(transition, *arguments, apply_original=ShardTransition.apply_step):
        references[transition._base] = weakref.WeakSet([transition])
        return apply_original(transition, *arguments)

    async def store_state(host, request, staged, writer, store=ShardHost._store_next_state):
        result = await store(host, request, staged, writer)
        live_counts.append(sum(len(references.get(item, ())) for item in staged.base))
        return result

    monkeypatch.setattr(ModelSource, "_get_table", get_table)
    monkeypatch.setattr(ShardTransition, "apply_step", apply_step)
    monkeypatch.setattr(ShardHost, "_store_next_state", store_state)
    run_simulated_jobs(warm_start_count=1)
    assert set(live_counts) == {0}
