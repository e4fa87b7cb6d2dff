"""Workers that are paused, cut off, slow or restarted, and repeated or lost messages."""

import random
import signal

import psutil

from tests.faults.injection import corrupt_files, slow_down_node
from tests.faults.messages import ANNOUNCEMENT, ROUND_MESSAGES, UPDATE_SLICE
from tests.faults.proxy import Capture, Rule
from tests.faults.scenario import COCOA_OPTIONS


def test_blocks_of_paused_workers_move_within_two_deadlines(open_launched_scenario):
    """The cluster is new, so no survivor has cached the blocks of the paused 30%."""
    with open_launched_scenario(worker_count=10) as scenario:
        cluster = scenario.cluster
        paused = cluster.list_nodes("worker")[:3]
        with scenario.run_endless_job():
            scenario.wait_for_complete_round([])
            with scenario.record_fault("worker_outage", paused):
                cluster.pause_nodes(paused)
            scenario.wait_for_complete_round(paused)
        scenario.certify_model()
        cluster.resume_nodes(paused)
        scenario.certify_model(l2="100/n", gap=1e-6, warm_start=True)
        scenario.audit_head()


def test_terminated_worker_exits_only_after_others_have_its_blocks(open_launched_scenario):
    with open_launched_scenario(worker_count=4) as scenario:
        with scenario.run_endless_job():
            scenario.wait_for_all_workers()
            worker = scenario.cluster.list_nodes("worker")[0]
            process = psutil.Process(scenario.cluster.pids.pop(worker))
            block_count = sum(node["block_count"] for node in scenario.get_nodes().values())
            process.send_signal(signal.SIGTERM)
            process.wait(timeout=15)
            counts = {key: node["block_count"] for key, node in scenario.get_nodes().items()}
            assert (counts[worker], sum(counts.values())) == (0, block_count)
            logs = "".join(path.read_text() for path in scenario.cluster.directory.rglob("*.log"))
            assert f"worker={worker} reason='it is stopping'" in logs
            scenario.wait_for_complete_round([worker])
        scenario.certify_model()
        scenario.audit_head()


def test_blocks_of_isolated_workers_move_within_two_deadlines(open_proxied_scenario):
    """Workers are cut off from all nodes, from the servers only, and from the coordinators only."""
    with open_proxied_scenario() as scenario, scenario.run_endless_job():
        cluster = scenario.cluster
        for index, roles in enumerate([(), ("server",), ("coordinator",)]):
            isolated = cluster.list_nodes("worker")[2 * index : 2 * index + 2]
            scenario.wait_for_complete_round([])
            with scenario.record_fault("worker_outage", isolated):
                rules = cluster.isolate_nodes(isolated, *roles)
            scenario.wait_for_complete_round(isolated)
            cluster.network.remove_rules(*rules)
            scenario.wait_for_all_workers()


def test_lost_announcements_and_late_slices_have_no_effect(open_proxied_scenario):
    """Each worker loses its blocks, other workers change their duals, and it gets blocks again."""
    with open_proxied_scenario() as scenario, scenario.run_endless_job(**COCOA_OPTIONS):
        cluster = scenario.cluster
        for worker, rule in (
            ("worker-2", Rule(cluster.list_nodes("coordinator"), ["worker-2"], ANNOUNCEMENT)),
            ("worker-3", Rule(["worker-3"], cluster.list_nodes("server"), UPDATE_SLICE)),
        ):
            cluster.network.add_rule(rule)
            scenario.wait_for_complete_round([worker])
            assert rule.match_count
            cluster.network.remove_rules(rule)
            scenario.wait_for_all_workers()


def test_duplicated_and_replayed_messages_have_no_effect(open_proxied_scenario):
    """The newest captured requests duplicate those of the running attempt; the others are late."""
    generator = random.Random(0)
    with open_proxied_scenario() as scenario, scenario.run_endless_job():
        network = scenario.cluster.network
        with network.capture_requests(Capture(ROUND_MESSAGES)) as capture:
            scenario.wait_for_rounds()
            answer_count = 0
            for _ in range(40):
                requests = list(capture.requests)
                selected = requests[-15:] + generator.sample(requests, 15)
                answer_count += network.replay_requests(selected, timeout=0.1)
        assert answer_count
        assert any(UPDATE_SLICE in request for _, request in requests)


def test_every_worker_is_readmitted_after_being_slow(open_proxied_scenario):
    with open_proxied_scenario() as scenario, scenario.run_endless_job():
        cluster = scenario.cluster
        for index, worker in enumerate(cluster.list_nodes("worker")):
            if index % 2:
                with slow_down_node(cluster, worker, factor=20):
                    scenario.wait_for_rounds()
            else:
                cluster.pause_nodes([worker])
                scenario.wait_for_complete_round([worker])
                cluster.resume_nodes([worker])
        scenario.wait_for_all_workers()


def test_worker_with_corrupt_or_old_cache_gives_right_answers(open_proxied_scenario, tmp_path):
    with open_proxied_scenario() as scenario, scenario.run_endless_job():
        cluster, workers = scenario.cluster, ["worker-4", "worker-5"]
        old_disk = cluster.copy_disk("worker-5", tmp_path / "old-disk")
        scenario.wait_for_rounds()
        with scenario.record_fault("worker_outage", workers):
            cluster.kill_nodes(workers)
        scenario.wait_for_complete_round(workers)
        corrupt_files(cluster.data_directories["worker-4"] / "cache")
        cluster.replace_disk("worker-5", old_disk)
        cluster.start_nodes(workers)
        scenario.wait_for_all_workers()


def test_one_way_partitions_between_a_worker_and_a_server(open_proxied_scenario):
    with open_proxied_scenario() as scenario, scenario.run_endless_job():
        network, server = scenario.cluster.network, scenario.cluster.wait_for_message(UPDATE_SLICE)
        for rule in Rule(["worker-6"], [server]), Rule([server], ["worker-6"]):
            network.add_rule(rule)
            scenario.wait_for_rounds(5)
            scenario.wait_for_complete_round([])
            network.remove_rules(rule)
            scenario.wait_for_all_workers()
