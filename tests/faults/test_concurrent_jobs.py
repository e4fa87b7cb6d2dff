"""The promises hold for each of several jobs, while their workers, a server and the leader fail."""

import contextlib

from tests.faults.client import require_success, wait_until
from tests.faults.scenario import DATASET, ENDLESS_OPTIONS, Scenario


def test_concurrent_jobs_survive_faults(open_proxied_scenario, click_directory, tmp_path):
    """Each model has its own readers and its own history."""
    with open_proxied_scenario() as first, contextlib.ExitStack() as stack:
        cluster, scenarios = first.cluster, [first]
        for index in range(3):
            other = Scenario(cluster, click_directory, tmp_path / f"{index}", f"concurrent-{index}")
            stack.enter_context(other.run_readers("--read-interval=4"))
            scenarios.append(other)
        job_ids = [
            item.submit_job(DATASET, **ENDLESS_OPTIONS | {"l2": f"{0.01 + index / 1000}/n"})
            for index, item in enumerate(scenarios)
        ]

        def wait_for_rounds():
            for item in scenarios:
                item.wait_for_rounds()

        wait_for_rounds()
        assert scenarios[-1].get_head()["included_workers"] == 2
        workers = cluster.list_nodes("worker")
        for lost in workers[:2], workers[2:4], workers[4:6]:
            cluster.kill_nodes(lost[:1])
            cluster.pause_nodes(lost[1:])
            wait_until(
                lambda lost=lost: not any(first.get_nodes()[key]["block_count"] for key in lost),
                "moves",
            )
            wait_for_rounds()
            cluster.start_nodes(lost[:1])
            cluster.resume_nodes(lost[1:])
        for node_id in cluster.list_nodes("server")[0], first.get_leader():
            cluster.kill_nodes([node_id])
            wait_for_rounds()
            cluster.start_nodes([node_id])
            first.wait_for_live_nodes()
        for item, job_id in zip(scenarios, job_ids, strict=True):
            item.wait_for_rounds()
            assert require_success(item.client.cancel_job(job_id))["state"] == "cancelled"
            item.audit_head()
        for item in scenarios[1:]:
            item.certify_model(warm_start=True)
        stack.close()
        for item in scenarios[1:]:
            report = item.check_history()
            assert not report.violations and report.counts["audits"], report.violations
