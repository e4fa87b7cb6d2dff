"""Only running servers learn of a declaration of loss, so it needs a majority of the witnesses."""

import pytest

from dualgap.errors import UnavailableError
from dualgap.protocol import api
from tests.consensus.cluster_operator import Operator
from tests.simulation.cluster import Machine

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


def test_declaration_is_refused_until_a_restarting_witness_answers():
    operator = Operator(3, 3)
    lost_server, restarting_server, _ = operator.servers
    request = api.DeclareServerLost(lost_server.node_id)

    async def declare_loss():
        await operator.start_machines(operator.machines)
        await operator.start_machines([Machine(operator.cluster, "server", 3)])
        await operator.commit_drains(True)
        await operator.stop_machines([lost_server, restarting_server])
        with pytest.raises(UnavailableError, match="start server-1"):
            await operator.send_request(request, 10.0)
        await operator.start_machines([restarting_server])
        await operator.send_request(request, 10.0)
        assert await operator.is_worker_drained()

    operator.run_steps(declare_loss)


def test_declaration_outlasts_a_restart_before_the_catch_up():
    operator = Operator(3, 3)
    lost_server, restarting_server, _ = operator.servers
    request = api.DeclareServerLost(lost_server.node_id)

    async def declare_loss():
        await operator.start_machines(operator.machines)
        await operator.commit_drains(True)
        await operator.stop_machines([lost_server, restarting_server])
        await operator.start_machines([restarting_server])
        await operator.send_request(request, 10.0)
        await operator.stop_machines([restarting_server])
        await operator.start_machines([restarting_server])
        await operator.send_request(api.ListDatasets(), 30.0)
        assert await operator.is_worker_drained()

    operator.run_steps(declare_loss)
