"""Overlapping random faults of all kinds, for runs that are longer than a test."""

import contextlib
import random
import time
from collections.abc import Iterator

from tests.faults.injection import slow_down_node
from tests.faults.proxy import Rule
from tests.faults.scenario import Scenario

FAULT_KINDS = ("kill", "pause", "slow", "isolate", "block_sending", "block_receiving")
ROLES = ("metadata", "coordinator", "server", "worker")
MAX_FAULT_SECONDS = 6.0


@contextlib.contextmanager
def inject_fault(scenario: Scenario, kind: str, node_id: str, peer_role: str) -> Iterator[None]:
    cluster, peers = scenario.cluster, scenario.cluster.list_nodes(peer_role)
    with contextlib.ExitStack() as stack:
        with scenario.record_fault(kind, [node_id, *(peers if "block" in kind else ())]):
            match kind:
                case "kill":
                    cluster.kill_nodes([node_id])
                    stack.callback(cluster.start_nodes, [node_id])
                case "pause":
                    cluster.pause_nodes([node_id])
                    stack.callback(cluster.resume_nodes, [node_id])
                case "slow":
                    stack.enter_context(slow_down_node(cluster, node_id, factor=20))
                case "isolate":
                    stack.callback(cluster.network.remove_rules, *cluster.isolate_nodes([node_id]))
                case "block_sending":
                    stack.enter_context(cluster.network.apply_rule(Rule([node_id], peers)))
                case "block_receiving":
                    stack.enter_context(cluster.network.apply_rule(Rule(peers, [node_id])))
        yield


def inject_random_faults(scenario: Scenario, seed: int, seconds: float) -> list[float]:
    """Fail up to four nodes at once, which can be a majority of a role, and then heal them.

    Returns the time from the end of each set of faults until two more versions were committed.
    """
    generator, end_time, recovery_seconds = random.Random(seed), time.monotonic() + seconds, []
    while time.monotonic() < end_time:
        roles = generator.choices(ROLES, k=generator.randint(1, 4))
        node_ids = sorted({generator.choice(scenario.cluster.list_nodes(role)) for role in roles})
        with contextlib.ExitStack() as stack:
            for node_id in generator.sample(node_ids, len(node_ids)):
                kind, peer_role = generator.choice(FAULT_KINDS), generator.choice(ROLES)
                stack.enter_context(inject_fault(scenario, kind, node_id, peer_role))
                time.sleep(generator.uniform(0, MAX_FAULT_SECONDS) / len(node_ids))
        start_time = time.monotonic()
        scenario.wait_for_rounds(2)
        recovery_seconds.append(time.monotonic() - start_time)
        scenario.cluster.require_running_nodes()
    return recovery_seconds
