"""Without replicas, a start waits for no server that an earlier release has drained."""

import asyncio
import contextlib

import pytest

from dualgap.errors import UnavailableError
from dualgap.node.disk_registration import RELEASE_KEY_PREFIX
from dualgap.protocol import api
from tests.node.test_restored_history import Operator

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


@pytest.mark.parametrize("are_all_drained", [False, True])
def test_start_without_a_server_whose_drain_only_the_root_records(are_all_drained):
    operator = Operator(1, 2)
    remaining, removed = operator.servers

    async def restart_nodes():
        await operator.start_machines(operator.machines)
        await operator.send_request(api.DrainNode(removed.node_id))
        await asyncio.sleep(10.0)
        await operator.stop_machines([removed])
        await operator.send_request(api.DrainNode(remaining.node_id, are_all_drained))
        await operator.commit_drains(True)
        await operator.stop_machines(operator.machines)
        operator.cluster.metadata.put_value(RELEASE_KEY_PREFIX + removed.node_id, None)
        await operator.start_machines([item for item in operator.machines if item is not removed])
        if are_all_drained:  # Then any of them can have received a later commit.
            with pytest.raises(UnavailableError, match="server-1 has not confirmed"):
                await operator.is_worker_drained()
        else:
            assert await operator.is_worker_drained()

    operator.run_steps(restart_nodes)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="equals a start after a removal")
def test_old_store_is_refused_if_only_an_undrained_server_has_the_later_commits():
    operator = Operator(1, 2)
    (remaining, undrained), store = operator.servers, operator.cluster.metadata

    async def start_with_old_store():
        await operator.start_machines(operator.machines)
        await operator.send_request(api.DrainNode(undrained.node_id))
        await asyncio.sleep(60.0)  # The last horizon is committed.
        await operator.stop_machines([remaining])
        old_revisions = store.revisions[-1:]
        await operator.send_request(api.DrainNode(undrained.node_id, False), 30.0)
        await operator.commit_drains(True)
        await operator.stop_machines(operator.machines)
        store.revisions = old_revisions
        await operator.start_machines([item for item in operator.machines if item is not undrained])
        with contextlib.suppress(UnavailableError):
            assert await operator.is_worker_drained()

    operator.run_steps(start_with_old_store)
