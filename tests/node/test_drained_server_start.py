"""Without replicas, a start waits for no server that an earlier release has drained."""

import asyncio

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
