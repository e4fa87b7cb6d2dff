"""The documented procedures for witnesses that lose their disk."""

import contextlib
import re

import pytest

from tests.faults.client import require_success, wait_until
from tests.faults.messages import WITNESS_RECORD_UPDATE
from tests.faults.proxy import Rule

WITNESS_COUNT = 3


def find_witnesses(scenario):
    """Return the servers that receive the witness record, which a status with three replicas
    sends.
    """
    cluster = scenario.cluster

    def observe_witnesses():
        scenario.wait_for_repair()
        with contextlib.ExitStack() as stack:
            rules = {
                server: Rule(cluster.urls, [server], WITNESS_RECORD_UPDATE, is_blocking=False)
                for server in cluster.list_nodes("server")
            }
            for rule in rules.values():
                stack.enter_context(cluster.network.apply_rule(rule))
            scenario.wait_for_repair()
        witnesses = [server for server, rule in rules.items() if rule.match_count]
        return witnesses if len(witnesses) == WITNESS_COUNT else None

    return wait_until(observe_witnesses, f"{WITNESS_COUNT} witnesses")


def list_suggested_nodes(event):
    """Require that the request was refused. Returns the node ids that its error suggests."""
    assert not event.is_success, f"{event} succeeded before the witnesses had caught up"
    return sorted(set(re.findall(r"dualgap node declare-lost ([\w-]+)", str(event.response))))


@pytest.mark.parametrize("is_silent", [False, True])
def test_error_leads_to_recovery_when_a_machine_does_not_return(open_proxied_scenario, is_silent):
    """The machine has a member, a coordinator and a witness. Without power, it is silent."""
    with open_proxied_scenario() as scenario, scenario.run_endless_job():
        cluster, witness = scenario.cluster, find_witnesses(scenario)[0]
        machine = ["metadata-0", "coordinator-0", witness]
        client, reader = map(scenario.create_client, ["coordinator-0", "coordinator-1"])
        declaration = ["node", "declare-lost", witness]
        assert client.run_command("operator", declaration, {}).status == 2
        others = [node_id for node_id in cluster.list_nodes() if node_id not in machine]
        cluster.pause_nodes(cluster.list_nodes())
        cluster.kill_nodes(others if is_silent else cluster.list_nodes())
        cluster.start_nodes(others)

        path = f"/v1/models/{scenario.model}/versions/latest"
        request = {"model": scenario.model, "selector": "latest"}
        wait_until(
            lambda: (
                list_suggested_nodes(reader.send_once("read", "GET", path, request)) == [witness]
            ),
            f"an error that names {witness}",
        )
        event = client.run_once("operator", ["status"], {})
        assert list_suggested_nodes(event) == [witness], event.response
        require_success(client.run_command("operator", declaration, {}))
        scenario.client = reader
        scenario.wait_for_rounds()

        # The declaration was wrong: the machine returns with its disks.
        (cluster.resume_nodes if is_silent else cluster.start_nodes)(machine)
        cluster.wait_for_voting_member("metadata-0")
        scenario.wait_for_live_nodes()
        scenario.wait_for_repair()


def test_two_witnesses_can_be_replaced_by_empty_servers(open_proxied_scenario):
    with open_proxied_scenario() as scenario:
        cluster, version = scenario.cluster, scenario.certify_model()["version"]
        witnesses = find_witnesses(scenario)[:2]
        cluster.kill_nodes(witnesses)
        for witness in witnesses:
            cluster.replace_disk(witness)
        cluster.start_nodes(witnesses)
        scenario.wait_for_live_nodes()
        scenario.wait_for_repair()
        assert scenario.get_head()["version"] == version
        scenario.audit_head()
