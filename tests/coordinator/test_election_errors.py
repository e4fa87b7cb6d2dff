"""The cause that a coordinator reports while the cluster has no leader."""

import asyncio

import pytest

from dualgap.errors import UnavailableError
from dualgap.protocol import api
from tests.consensus.cluster_operator import Operator
from tests.simulation.cluster import Machine
from tests.simulation.runner import wait_until

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


def test_error_of_an_election_is_not_reported_after_a_later_term():
    operator = Operator(1, 1)
    cluster = operator.cluster
    follower, leader = Machine(cluster, "coordinator", 1), cluster.machines["coordinator-0"]

    async def replace_leader():
        await operator.start_machines([follower])  # Its elections fail without a server.
        follower.loop.pause_count += 1
        await operator.start_machines(operator.machines)
        follower.loop.resume_process()
        await asyncio.sleep(15.0)
        assert leader.node.is_leader
        # A lost message could reset its call, and so give the new election an error of its own.
        cluster.bus.rules.append(lambda source, target, name: 60.0 * (name == "PutBlob"))
        leader.begin_outage(loses_power=False)
        await wait_until(lambda: follower.node._lease.leader_address == "coordinator-1")
        with pytest.raises(UnavailableError, match=r"the cluster has no leader$"):
            await operator._network.call("coordinator-1", api.GetStatus(), 5.0)

    operator.run_steps(replace_leader)
