"""Several threads sum one shard's updates."""

import asyncio
import threading
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest

from dualgap.server import staged_updates
from dualgap.server.staged_updates import StagedUpdates
from dualgap.solver.kernels.fixed_point import BINARY_LIMB_COUNT, VALUED_LIMB_COUNT
from dualgap.solver.kernels.limb_tables import LimbTable, create_empty_table, encode_tables
from dualgap.solver.shard.updates import StatisticsSum

POSITION_COUNT, UPDATE_COUNT = 20_000, 24
LIMBS = np.random.default_rng(0).integers(1, 999, (UPDATE_COUNT, BINARY_LIMB_COUNT, POSITION_COUNT))


def sum_updates(monkeypatch, included, before_update):
    """Stage each of LIMBS twice on two threads, and return the sum of the included ones."""

    def add_update(total, payload, features, sign):
        before_update()
        total.add_update(payload, sign)

    async def stage_updates():
        state = SimpleNamespace(create_update_sum=StatisticsSum)
        base = SimpleNamespace(state=state, source=SimpleNamespace(add_update=add_update))
        staged, positions = StagedUpdates(base, 2), np.arange(POSITION_COUNT, dtype=np.uint32)
        for index in [*range(UPDATE_COUNT)] * 2:
            tables = LimbTable(positions, LIMBS[index]), create_empty_table(VALUED_LIMB_COUNT)
            assert staged.stage_update(str(index), encode_tables(*tables), None)
            await asyncio.sleep(0)
        await staged.close_attempt(mock.Mock(task_ids=tuple(map(str, included))))

    monkeypatch.setattr(staged_updates, "add_updates", mock.Mock())
    asyncio.run(stage_updates())
    return staged_updates.add_updates.call_args.args[1].binary.get_table().limbs


@pytest.mark.parametrize("included", [range(UPDATE_COUNT), range(1, UPDATE_COUNT, 3)])
def test_two_threads_sum_exactly_the_included_updates(monkeypatch, included):
    barrier, remaining = threading.Barrier(2, timeout=30), iter(range(2))

    def wait_for_other_thread():
        if next(remaining, None) is not None:
            barrier.wait()

    limbs = sum_updates(monkeypatch, included, wait_for_other_thread)
    assert np.array_equal(limbs, LIMBS[included].sum(axis=0))


def test_failed_early_sum_fails_the_attempt(monkeypatch):
    effects = [ValueError("malformed update"), *[None] * 2 * UPDATE_COUNT]
    with pytest.raises(ValueError, match="malformed update"):
        sum_updates(monkeypatch, range(UPDATE_COUNT), mock.Mock(side_effect=effects))
