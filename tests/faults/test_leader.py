"""A leader that is paused or cut off, and root swaps whose outcome it does not learn."""

import functools

from tests.faults import messages
from tests.faults.client import wait_until
from tests.faults.proxy import Capture, Rule
from tests.faults.scenario import COCOA_OPTIONS


def test_swap_delivered_after_abort_and_collection_fails(open_proxied_scenario):
    with open_proxied_scenario() as scenario, scenario.run_endless_job():
        cluster, network, leader = scenario.cluster, scenario.cluster.network, scenario.get_leader()
        root_writes = []
        with network.capture_requests(Capture(messages.BLOB_WRITE, [leader])) as capture:
            scenario.wait_for_rounds()
            rule = Rule([leader], cluster.list_nodes("metadata"), messages.ROOT_SWAP)
            rule.on_match = lambda: root_writes.append(capture.requests[-1][1])
            network.add_rule(rule)
            wait_until(lambda: root_writes, "a root swap")
        scenario.wait_for_other_leader(leader)
        cluster.wait_for_message(messages.create_deletion_pattern(root_writes[0]))
        scenario.wait_for_rounds()
        network.remove_rules(rule)
        wait_until(lambda: b'"responses"' in b"".join(rule.replies), "etcd's reply to the swap")
        scenario.wait_for_rounds()
        assert b'"succeeded"' not in b"".join(rule.replies)


def test_swap_that_lands_without_a_reply_is_kept(open_proxied_scenario):
    with open_proxied_scenario() as scenario, scenario.run_endless_job():
        network, leader = scenario.cluster.network, scenario.get_leader()
        members = scenario.cluster.list_nodes("metadata")
        lost_replies = Rule(members, [leader])
        trigger = Rule([leader], members, messages.ROOT_SWAP, is_blocking=False)
        trigger.on_match = functools.partial(network.add_rule, lost_replies)
        with network.apply_rule(trigger):
            scenario.wait_for_other_leader(leader)
        assert trigger.match_count
        scenario.wait_for_rounds()
        network.remove_rules(lost_replies)


def test_leader_paused_at_each_step_is_fenced(open_proxied_scenario):
    """The leader stops as it sends a step's request, which arrives only after the failover."""
    with open_proxied_scenario() as scenario, scenario.run_endless_job():
        cluster = scenario.cluster
        for pattern in (
            messages.ANNOUNCEMENT,
            messages.SHARD_SUM,
            messages.SHARD_STEP,
            messages.BLOB_WRITE,
            messages.ROOT_SWAP,
            messages.WITNESS_RECORD_UPDATE,
        ):
            leader = scenario.get_leader()
            rule = Rule([leader], cluster.list_nodes(), pattern)
            rule.on_match = functools.partial(cluster.pause_nodes, [leader])
            with cluster.network.apply_rule(rule):
                scenario.wait_for_other_leader(leader)
                scenario.wait_for_rounds()
            assert rule.match_count
            cluster.resume_nodes([leader])
            scenario.wait_for_rounds()


def test_leader_is_replaced_after_each_kind_of_partition(open_proxied_scenario):
    """Readers still reach the deposed leader, which must refuse them or answer correctly."""
    with open_proxied_scenario() as scenario, scenario.run_endless_job(**COCOA_OPTIONS):
        cluster = scenario.cluster
        workers, servers = cluster.list_nodes("worker"), cluster.list_nodes("server")
        for create_rule in (
            lambda leader: Rule([leader], workers),
            lambda leader: Rule(workers, [leader]),
            lambda leader: Rule([leader], servers),
        ):
            leader = scenario.get_leader()
            with cluster.network.apply_rule(create_rule(leader)):
                scenario.wait_for_other_leader(leader)
                scenario.wait_for_all_workers()
        leader = scenario.get_leader()
        rules = cluster.isolate_nodes([leader])
        scenario.wait_for_other_leader(leader)
        scenario.wait_for_rounds()
        scenario.wait_for_refusal(leader)
        cluster.network.remove_rules(*rules)
