"""The write load of `python -m tests.faults record --train`, without faults."""

from tests.faults.client import wait_until
from tests.faults.conftest import WORKER_COUNT
from tests.faults.scenario import DATASET
from tests.faults.workload import JOB_OPTIONS


def test_workload_audits_a_job_of_each_kind(open_launched_scenario, click_directory):
    """With this many workers, the models of the cocoa+ job diverge."""
    with (
        open_launched_scenario(WORKER_COUNT) as scenario,
        scenario.run_readers("--readers=0", f"--train={DATASET}={click_directory}"),
    ):
        list_jobs = scenario.client.list_jobs
        wait_until(lambda: len(list_jobs()) >= len(JOB_OPTIONS), "a job of each kind")
    counts = scenario.check_history(use_optimum=False).counts
    assert counts["audits"] == counts["jobs"]
