"""A submission may wait for its selection, or for other submissions, beyond its retry_timeout."""

import asyncio
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from dualgap import Client, LocalCluster, create_job_options
from dualgap.coordinator.submission_queue import PENDING_SECONDS, SubmissionQueue
from dualgap.errors import RequestPendingError, UnavailableError
from tests.client.datasets.selections import Scenario, create_logs

RETRY_TIMEOUT = 8.0
ENDLESS = {"method": "cocoa+", "loss": "hinge", "l2": 1e-9, "gap": 1e-9, "max_rounds": 10**6}


def test_suspended_selections_delay_neither_imports_nor_incremental_selections(tmp_path):
    def submit_selection(market):
        with Client(cluster.urls, retry_timeout=RETRY_TIMEOUT) as own_client:
            options = create_job_options(market, "logs", where={"market": market}, warm_start=True)
            return own_client.submit_job(options).options.job_id

    tables = [create_logs(seed, row_count=500) for seed in range(5)]
    with (
        ThreadPoolExecutor(2) as executor,
        LocalCluster.start(tmp_path / "cluster", 2, 1, 1, thread_count=1) as cluster,
        Client(cluster.urls, retry_timeout=120) as client,
    ):
        scenario = Scenario(client, tmp_path, "logs")
        scenario.import_tables(tables[:4])
        client.train_model("us", "logs", where="market=us")
        urgent = client.submit_job(create_job_options("urgent", "logs", priority=1, **ENDLESS))
        futures = {market: executor.submit(submit_selection, market) for market in ("de", "se")}
        assert not wait(futures.values(), RETRY_TIMEOUT + 2).done
        scenario.import_tables(tables[4:])
        job_ids = {"us": submit_selection("us")}
        assert not any(future.done() for future in futures.values())
        client.cancel_job(urgent.options.job_id)
        job_ids |= {market: future.result() for market, future in futures.items()}
        for market, job_id in job_ids.items():
            assert client.wait_for_job(job_id).state == "certified"
            expected_count = sum((table.market == market).sum() for table in tables)
            assert client.download_model(market).metadata.row_count == expected_count


def test_suspended_selection_names_the_job_that_it_waits_for_and_ends_at_its_timeout(
    tmp_path, monkeypatch, caplog
):
    monkeypatch.setattr("dualgap.protocol.changes.FIRST_REPORT_SECONDS", 0.0, raising=False)
    with (
        ThreadPoolExecutor(1) as executor,
        LocalCluster.start(tmp_path / "cluster", 1, 1, 1, thread_count=1) as cluster,
        Client(cluster.urls, retry_timeout=120) as client,
    ):
        Scenario(client, tmp_path, "logs").import_tables([create_logs(0, row_count=500)])
        urgent = create_job_options("urgent", "logs", job_id="urgent", priority=1, **ENDLESS)
        client.submit_job(urgent)
        options = create_job_options("de", "logs", where={"market": "de"}, timeout=2.0)
        with pytest.raises(UnavailableError, match=r"not queued within timeout=2 s.*job urgent"):
            executor.submit(client.submit_job, options).result(60)
        assert "job urgent has a higher priority" in caplog.text
        assert len(client.list_jobs()) == 1


def test_only_other_submissions_of_the_same_priority_are_pending():
    queue = SubmissionQueue()

    async def plan_job(job_id, seconds=0.0, priority=0):
        options = create_job_options(job_id, "logs", job_id=job_id, priority=priority)
        async with queue.admit_submission(options):
            await asyncio.sleep(seconds)

    async def submit_jobs():
        copies = asyncio.gather(plan_job("slow", 4 * PENDING_SECONDS), plan_job("slow"))
        await asyncio.sleep(0)
        await plan_job("urgent", priority=1)
        with pytest.raises(RequestPendingError, match="job slow is still being planned"):
            await plan_job("later")
        await copies
        await plan_job("later")

    asyncio.run(submit_jobs())
