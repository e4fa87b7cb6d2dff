"""The dashboard in headless Chromium."""

import json
import math
import re
import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

from dualgap import Client, LocalCluster
from tests.coordinator.helpers import (
    CERTIFIED_JOB,
    CERTIFIED_MODEL,
    ENDLESS_JOB_FIELDS,
    get_json,
    send_request,
    train_certified_model,
)

TIMEOUT_MILLISECONDS = 120_000
MARKUP = "<img src=x><b>text</b>"
pytestmark = pytest.mark.skipif(
    shutil.which("chromium") is None, reason="chromium is not installed"
)


@pytest.fixture
def page():
    """Fails the test after a script error or a violation of the Content-Security-Policy.

    Playwright runs an event loop in this thread, so it must not outlive the test.
    """
    errors = []

    def record_violation(message):
        if re.search("Content.Security.Policy|Trusted|attribute", message.text):
            errors.append(message.text)

    expect.set_options(timeout=TIMEOUT_MILLISECONDS)
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page = browser.new_page()
        page.set_default_timeout(TIMEOUT_MILLISECONDS)
        page.on("pageerror", lambda error: errors.append(error.message))
        page.on("console", record_violation)
        yield page
        browser.close()
    assert errors == []


def test_the_charts_show_the_history_of_the_selected_job(page, url):
    requested_urls = []
    page.on("request", lambda request: requested_urls.append(request.url))
    policy = page.goto(url).headers["content-security-policy"]
    assert "default-src 'none'" in policy and "unsafe" not in policy
    page.locator("#jobs").get_by_role("link", name=CERTIFIED_JOB).click()
    expect(page.locator("#job-title")).to_have_text(f"Job {CERTIFIED_JOB}")
    expect(page.locator("#models")).to_contain_text(CERTIFIED_MODEL)
    job = get_json(f"{url}/v1/jobs/{CERTIFIED_JOB}")

    # On a logarithmic axis, the distance to the target is proportional to log(gap / target).
    target_y = float(page.locator("line.target").get_attribute("y1"))
    points = page.locator(".curve").get_attribute("points").split()
    distances = [target_y - float(point.split(",")[1]) for point in points]
    decades = [math.log10(entry["gap"] / job["options"]["gap"]) for entry in job["gap_history"]]
    assert distances[0] > 0
    assert distances == pytest.approx([value * distances[0] / decades[0] for value in decades])

    phases = page.locator("#phase-legend li").all_text_contents()
    assert phases == ["assign", "workers", "sum", "step", "fsync", "commit"]
    segments = page.locator(".round").last.locator("rect").all()
    heights = [float(segment.get_attribute("height")) for segment in segments]
    seconds = [job["round_history"][-1]["phase_seconds"][phase] for phase in phases]
    assert heights == pytest.approx([value * sum(heights) / sum(seconds) for value in seconds])
    assert all(requested_url.startswith(f"{url}/") for requested_url in requested_urls)


def test_the_page_follows_a_job_through_failures(page):
    with LocalCluster.start(None, 4) as cluster, Client(cluster.urls, retry_timeout=60) as client:
        url = cluster.url
        page.goto(url)
        expect(page.locator("#job-message")).to_have_text("No job to show")
        expect(page.locator("#workers .idle")).to_have_count(4)
        train_certified_model(client)
        with page.expect_response(re.compile(r"/v1/jobs/next\?after_round=[1-9]")):
            body = {"id": "next", "model": CERTIFIED_MODEL, **ENDLESS_JOB_FIELDS}
            send_request("POST", f"{url}/v1/jobs", body).parse_json()
        cluster.kill_nodes(["worker-2"])
        expect(page.locator("#worker-detail")).to_have_text("absent: worker-2")
        cluster.kill_nodes(["coordinator-0"])
        expect(page.locator("#warning")).to_be_visible()
        expect(page.locator("#job-title")).to_have_text("Job next")
        cluster.restart_nodes(["coordinator-0"])
        expect(page.locator("#warning")).to_be_hidden()
        client.cancel_job("next")
        expect(page.locator("#job-figures .state")).to_have_text("cancelled")
        points = page.locator(".curve").get_attribute("points").split()
        assert len(points) == len(get_json(f"{url}/v1/jobs/next")["gap_history"])


def test_a_thousand_workers_fit_and_markup_stays_text(page, url):
    state = get_json(f"{url}/dashboard/state")
    workers = [[f"worker-{index}", "available", 64, "127.0.0.1:1"] for index in range(999)]
    state["sections"]["workers"]["content"] = [*workers, [MARKUP, "absent", 0, MARKUP]]
    state["sections"]["jobs"]["content"][0]["reason"] = MARKUP
    page.route("**/dashboard/state*", lambda route: route.fulfill(body=json.dumps(state)))
    page.goto(f"{url}/#job={MARKUP}")
    expect(page.locator("#workers .cell")).to_have_count(1000)
    expect(page.locator("#worker-legend")).to_contain_text("999 training")
    assert page.locator("#workers").bounding_box()["height"] < 200
    for selector in ("#worker-detail", "#jobs", "#job-message"):
        expect(page.locator(selector)).to_contain_text(MARKUP)
    assert page.locator("main img, main b").count() == 0


def test_a_section_with_a_known_digest_is_not_sent_again(url):
    digest = get_json(f"{url}/dashboard/state")["sections"]["models"]["digest"]
    sections = get_json(f"{url}/dashboard/state?models={digest}&jobs=outdated")["sections"]
    assert "models" not in sections and "jobs" in sections
