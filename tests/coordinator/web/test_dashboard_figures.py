"""The figures that headless Chromium shows for a given committed state."""

import asyncio
import re
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest
from aiohttp import web
from aiohttp.test_utils import make_mocked_request
from msgspec.structs import replace
from playwright.sync_api import expect

from dualgap.cli.progress import JobProgress
from dualgap.coordinator.web.dashboard.routes import add_dashboard_routes
from dualgap.protocol import api
from dualgap.protocol.records import Candidate, Job, JobOptions, Root, RoundRecord, Version
from tests.coordinator.web.helpers import create_cluster_status, get_figure


def create_job(round_times, gaps=(1.0, 0.1, 0.01), options=None, **fields):
    """Return a job with the target 1e-4 that was submitted at time 0. Each round took 2 s."""
    rounds = []
    for number, (seconds, gap) in enumerate(zip(round_times, gaps, strict=True), 1):
        version = Version("model", 0, "job", number, "", 1e-4, 1.0, 1, seconds, gap, 2 + gap, 2.0)
        rounds.append(RoundRecord(number, seconds, 0, 1.0, 1, {"workers": 2.0}, {}, (), 0, version))
    options = JobOptions("job", "model", ("rows",), gap=1e-4, **options or {})
    job = Job(options, "", 0.0, 1, None, "running", None, len(rounds), round_times[-1])
    return replace(job, recent_rounds=tuple(rounds), **{"evaluated_version": version} | fields)


async def encode_state(job, wall_time, status):
    coordinator = mock.AsyncMock(context=mock.Mock(get_wall_time=lambda: wall_time))
    coordinator.call_leader.return_value = status
    coordinator.reader.read_root.return_value = Root(jobs=(job,))
    coordinator.reader.read_archived_jobs.return_value = ()
    coordinator.reader.read_rounds.return_value = job.recent_rounds
    application, request = web.Application(), make_mocked_request("GET", "/dashboard/state")
    add_dashboard_routes(application, coordinator)
    with mock.patch("dualgap.coordinator.web.dashboard.routes.require_access"):
        return (await (await application.router.resolve(request)).handler(request)).body


@pytest.fixture
def show_job(page, url):
    def show_job(job, wall_time, **status_fields):
        status = replace(create_cluster_status(5), **status_fields)
        with ThreadPoolExecutor(1) as executor:  # Playwright runs an event loop in this thread.
            body = executor.submit(asyncio.run, encode_state(job, wall_time, status)).result()
        page.route("**/dashboard/state*", lambda route: route.fulfill(body=body))
        page.goto(url)
        expect(page.locator("#job-title")).to_have_text("Job job")

    return show_job


TIME_LEFT_CASES = {
    "suspension": (create_job([2, 4, 606]), 4),
    "timeout": (create_job([2, 4, 6], options={"timeout": 9}), 3),
    "max_rounds": (create_job([2, 4, 6], options={"max_rounds": 4}), 2),
    "third_penalty": (
        create_job(
            range(2, 16, 2),
            [1.0, 1e-5, 1.0, 1e-5, 1.0, 0.1, 0.01],
            candidates=(*[Candidate(None, 1.0, 0.5, 1e-5, 2)] * 2, Candidate(None, 0.1)),
        ),
        4,
    ),
}


@pytest.mark.parametrize("case", TIME_LEFT_CASES)
def test_time_left_on_the_page(page, show_job, case):
    job, expected_seconds = TIME_LEFT_CASES[case]
    show_job(job, job.elapsed_seconds)
    suffix = " for this penalty" if job.candidates else ""
    assert get_figure(page, "Time left").inner_text() == f"{expected_seconds}\xa0s{suffix}"


@pytest.mark.parametrize("case", TIME_LEFT_CASES)
def test_time_left_in_the_progress_line(case):
    job, expected_seconds = TIME_LEFT_CASES[case]
    line = JobProgress().summarize_status(api.JobStatus(job, job.recent_rounds))
    assert f"left {expected_seconds:.1f} s" in line


def test_last_round_of_a_cancelled_job_precedes_the_cancellation(page, show_job):
    show_job(create_job([2, 4, 6], state="cancelled", elapsed_seconds=100.0), 106)
    assert get_figure(page, "Last round").inner_text() == "100\xa0s ago"


def test_a_coordinator_whose_clock_is_ahead_reports_no_stall(page, show_job):
    show_job(create_job([2, 4, 6]), 3608, job_elapsed_seconds={"job": 8.0})
    figures = [get_figure(page, name).inner_text() for name in ("State", "Time", "Last round")]
    assert figures == ["running", "8\xa0s", "2\xa0s ago"]


def test_the_first_round_after_a_restart_is_no_stall(page, show_job):
    progress = {"job": api.JobProgress(2, idle_seconds=15.0)}
    show_job(create_job([2, 4, 6]), 3600, job_progress=progress)
    assert get_figure(page, "State").inner_text() == "running"
    assert "stalled" not in page.locator("#health").inner_text()


def test_the_time_of_a_suspended_job_excludes_its_waits(page, show_job):
    fields = {"state": "queued", "queued_seconds": 1.0, "wait_reason": "higher priority: job a"}
    show_job(create_job([2, 4, 6], **fields), 36)
    figures = [get_figure(page, name).inner_text() for name in ("State", "Time", "Queued")]
    assert figures == ["suspended", "5\xa0s", "31\xa0s"]
    assert page.locator("#job-message").inner_text() == "Waiting for higher priority: job a"


def test_the_gap_under_the_chart_is_that_of_the_published_candidate(page, show_job):
    candidates = Candidate(None, 1.0, 0.4, 2e-5, 1), Candidate(None, 0.1, 0.5, 7e-5, 1)
    job = create_job([2, 4], [2e-5, 7e-5], state="certified", candidates=candidates)
    show_job(replace(job, evaluated_version=replace(job.recent_rounds[0].version, version=1)), 5)
    assert re.match(r"Published version 1: gap 2e-5\s", page.locator("#gap-detail").inner_text())
