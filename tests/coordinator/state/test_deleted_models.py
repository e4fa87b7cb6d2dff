"""The records of deleted models, in the simulator."""

import asyncio

import pytest

from dualgap.protocol import api
from tests.coordinator.support import create_simulation, run_steps, train_model
from tests.known_issues import KnownIssueError, mark_known_issue

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
MODEL_COUNT = 80


@mark_known_issue("deleted-models-enlarge-the-root")
def test_deleted_models_leave_the_root():
    simulation, client, _ = create_simulation()

    async def delete_models():
        await train_model(simulation)
        for index in range(MODEL_COUNT):
            await client.send_change(api.PromoteVersion(f"old-{index}", "model", "certified"))
            await client.send_change(api.DeleteModel(f"old-{index}"))
        await asyncio.sleep(3)

    run_steps(simulation, delete_models)
    if (record_count := len(simulation.history.states[-1].root.models)) > MODEL_COUNT:
        raise KnownIssueError(f"the root has record_count={record_count} models")
