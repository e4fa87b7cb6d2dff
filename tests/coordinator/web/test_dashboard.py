"""The dashboard in headless Chromium."""

import contextlib
import json
import math
import re
import shutil
from itertools import accumulate
from urllib.parse import urlencode

import pytest
from playwright.sync_api import expect

from dualgap import Client, LocalCluster
from dualgap.protocol.views import estimate_seconds_left
from tests.client.problems import create_problem
from tests.coordinator.web.helpers import (
    CERTIFIED_JOB,
    CERTIFIED_MODEL,
    DATASET,
    ENDLESS_JOB_FIELDS,
    get_figure,
    get_json,
    send_request,
    train_certified_model,
)

MARKUP = "<img src=x><b>text</b>"
pytestmark = pytest.mark.skipif(
    shutil.which("chromium") is None, reason="chromium is not installed"
)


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
    # The commit that ends a job cannot store its own duration.
    phase_seconds = {"commit": 0.0} | job["round_history"][-1]["phase_seconds"]
    seconds = [phase_seconds[phase] for phase in phases]
    assert heights == pytest.approx([value * sum(heights) / sum(seconds) for value in seconds])
    assert all(requested_url.startswith(f"{url}/") for requested_url in requested_urls)


def start_endless_job(url, job_id):
    body = {"id": job_id, "model": CERTIFIED_MODEL, **ENDLESS_JOB_FIELDS}
    send_request("POST", f"{url}/v1/jobs", body).parse_json()


def test_the_job_names_its_inputs_and_the_served_version(page, url, certified_version):
    page.goto(f"{url}/#{urlencode({'job': CERTIFIED_JOB})}")
    expect(page.locator("#health")).to_have_text("Healthy")
    expect(get_figure(page, "Datasets")).to_have_text(DATASET)
    expect(get_figure(page, "Penalties")).to_have_text("l2=1/n")
    served = f"{certified_version.version}, from job {CERTIFIED_JOB}"
    expect(get_figure(page, "Served version")).to_have_text(served)
    expect(get_figure(page, "Time left")).to_have_text("\N{EN DASH}")
    expect(page.locator(".stale")).to_have_count(0)


def test_a_penalty_path_lists_its_candidates(page, url, client, unique_name):
    body = {"id": unique_name, "model": unique_name, "dataset": DATASET}
    body |= {"l2_path": ["10/n", "1/n"], "validation_dataset": unique_name}
    client.import_matrix(unique_name, *create_problem(seed=9))
    send_request("POST", f"{url}/v1/jobs", body).parse_json()
    candidates = client.wait_for_job(unique_name).candidates
    page.goto(f"{url}/#job={unique_name}")
    expect(get_figure(page, "Penalties")).to_have_text("l2=10/n, 1/n")
    assert len(candidates) == 2
    for candidate in candidates:
        line = f"l2={candidate.l2}: holdout loss {candidate.holdout_loss:#.6g}"
        expect(page.locator("#job-message")).to_contain_text(line)


def test_the_page_follows_a_job_through_worker_failures(page):
    with LocalCluster.start(None, 4) as cluster, Client(cluster.urls, retry_timeout=60) as client:
        url, health = cluster.url, page.locator("#health")
        page.goto(url)
        expect(page.locator("#job-message")).to_have_text("No job has been submitted")
        expect(page.locator("#workers .idle")).to_have_count(4)
        train_certified_model(client)
        with page.expect_response(re.compile(r"known_job=next&after_round=[1-9]")):
            start_endless_job(url, "next")
        cluster.kill_nodes(["worker-2"])
        expect(health).to_have_text("Degraded. 1 of 4 workers absent: worker-2")
        expect(page.locator("#worker-detail")).to_contain_text("absent: worker-2")

        cluster.kill_nodes(["worker-0", "worker-1", "worker-3"])
        expect(health).to_contain_text("Outage. No worker is available. Job next is stalled")
        expect(get_figure(page, "State")).to_have_text("stalled")
        expect(page.locator("#jobs .state").first).to_have_text("stalled")
        for name in ("Time", "Last round"):
            expect(get_figure(page, name)).not_to_have_text(get_figure(page, name).inner_text())

        cluster.restart_nodes([f"worker-{index}" for index in range(4)])
        expect(get_figure(page, "State")).to_have_text("running")
        client.cancel_job("next")
        expect(get_figure(page, "State")).to_have_text("cancelled")
        expect(health).to_have_text("Healthy")
        points = page.locator(".curve").get_attribute("points").split()
        job = get_json(f"{url}/v1/jobs/next")  # The stored history of a long job is a sample.
        assert len(job["gap_history"]) <= len(points) == len(set(points)) <= job["rounds"]


def test_a_dead_server_is_an_outage_also_for_a_new_page(page):
    with LocalCluster.start(None, 1, server_count=1) as cluster, Client(cluster.urls) as client:
        train_certified_model(client)
        page.goto(cluster.url)
        expect(get_figure(page, "State")).to_have_text("certified")
        healthy_color = page.locator("#job .state").evaluate("item => getComputedStyle(item).color")
        cluster.kill_nodes(["server-0"])
        expect(page.locator("#health")).to_have_text(re.compile("^Outage. .*server"))
        expect(page.locator("#job .state")).not_to_have_css("color", healthy_color)

        cluster.kill_nodes(["coordinator-0"])  # It has cached the committed state.
        cluster.restart_nodes(["coordinator-0"])
        expect(page.locator("#health")).to_contain_text("Models cannot be read")
        expect(page.locator("#job .stale-note")).to_have_text(re.compile(r"^As of .* ago"))
        page.reload()
        expect(page.locator("#health")).to_have_text("Outage. No leader. Models cannot be read")
        page.locator("#errors summary").click()
        expect(page.locator("#error-list")).to_contain_text("server")
        errors = page.locator("#error-list li").all_inner_texts()
        assert len(errors) == len(set(errors))
        expect(page.locator("#job .stale-note")).to_have_text("Unknown until the cluster answers")
        expect(page.locator("#job-message")).to_be_empty()
        cluster.restart_nodes(["server-0"])
        expect(page.locator("#health")).to_have_text("Healthy")
        expect(get_figure(page, "State")).to_have_text("certified")
        expect(page.locator(".stale, .stale-note")).to_have_count(0)


def test_dead_workers_stay_absent_after_a_leader_change(page):
    with LocalCluster.start(None, 3) as cluster, Client(cluster.urls) as client:
        train_certified_model(client)
        page.goto(cluster.url)
        cluster.kill_nodes(["worker-1", "worker-2"])
        expected = "Degraded. 2 of 3 workers absent: worker-1, worker-2"
        expect(page.locator("#health")).to_have_text(expected)
        cluster.kill_nodes(["coordinator-0"])
        expect(page.locator("#health")).to_contain_text("Outage. This coordinator does not answer")
        expect(page.locator("section:not(.stale)")).to_have_count(0)
        expect(page.locator("#job-title")).to_have_text(f"Job {CERTIFIED_JOB}")
        cluster.restart_nodes(["coordinator-0"])
        expect(page.locator("#health")).to_have_text(expected)
        expect(page.locator("#worker-legend")).to_contain_text("2 absent")


@pytest.fixture
def served_state(page, url):
    """A real response that the test may change. Every poll of the page receives it."""
    state = get_json(f"{url}/dashboard/state?{urlencode({'job': CERTIFIED_JOB})}")
    page.route("**/dashboard/state*", lambda route: route.fulfill(body=json.dumps(state)))
    return state


def set_section(state, name, content):
    state["sections"][name]["content"] = content


def test_a_thousand_workers_fit_and_markup_stays_text(page, url, served_state):
    workers = [[f"worker-{index}", "training", 64, "127.0.0.1:1"] for index in range(998)]
    workers += [[MARKUP, "absent", 0, MARKUP], ["worker-998", "slow", 9, "127.0.0.1:1"]]
    set_section(served_state, "workers", workers)
    served_state["job"] |= {"id": MARKUP, "reason": MARKUP}
    set_section(served_state, "finished_jobs", [served_state["job"]])
    served_state["health"]["causes"] = [MARKUP]
    page.goto(url)
    expect(page.locator("#workers .cell")).to_have_count(1000)
    expect(page.locator("#worker-legend")).to_contain_text("998 training")
    expect(page.locator("#workers .slow")).to_have_count(1)
    expect(page.locator("#worker-detail")).to_contain_text("slow: worker-998")
    assert page.locator("#workers").bounding_box()["height"] < 200
    for selector in ("#health", "#worker-detail", "#jobs", "#job-message"):
        expect(page.locator(selector)).to_contain_text(MARKUP)
    assert page.locator("#health img, main img, b").count() == 0


def test_a_phone_shows_long_names_and_every_absent_worker(page, url, served_state):
    name, worker_ids = "x" * 120, [f"worker-{index}" for index in range(18)]
    served_state["job"] |= {"id": name, "model": name}
    set_section(served_state, "finished_jobs", [served_state["job"]])
    set_section(served_state, "models", [{"name": name, "latest": 1, "certified": None}])
    set_section(served_state, "workers", [[item, "absent", 0, ""] for item in worker_ids])
    page.set_viewport_size({"width": 360, "height": 700})
    page.goto(url)
    expect(page.locator("#worker-detail")).to_have_text(f"absent: {', '.join(worker_ids)}")
    for element in page.locator("html, td, dd, h2").all():
        assert element.evaluate("element => element.scrollWidth <= element.clientWidth")
    page.locator("#nodes").scroll_into_view_if_needed()
    expect(page.locator("#health")).to_be_in_viewport()


def test_a_phone_shows_the_served_version_beside_a_long_model_name(page, url, served_state):
    model = next(
        item for item in served_state["sections"]["models"]["content"] if item["certified"]
    )
    model["certified"]["version"] = 12345
    set_section(served_state, "models", [model | {"name": "click_through_rate_" * 6}])
    page.set_viewport_size({"width": 390, "height": 700})
    page.goto(url)
    link = page.locator("#models").get_by_role("link", name="12345").bounding_box()
    visible = page.locator(".scrollable:has(#models)").bounding_box()
    assert link["x"] + link["width"] <= visible["x"] + visible["width"]


def test_a_wait_reason_stays_visible_beside_long_names(page, url, served_state):
    name = "click_through_rate_" * 6
    fields = {"id": name, "model": name, "state": "queued", "wait_reason": f"memory: job {name}"}
    set_section(served_state, "active_jobs", [served_state["job"] | fields])
    page.set_viewport_size({"width": 1280, "height": 800})
    page.goto(url)
    cell = page.locator("#jobs").get_by_role("cell", name="memory: job").bounding_box()
    visible = page.locator(".scrollable:has(#jobs)").bounding_box()
    assert cell["x"] + cell["width"] <= visible["x"] + visible["width"] + 1


def test_a_deleted_model_is_not_called_uncertified(page, url, served_state):
    set_section(served_state, "models", [])
    page.goto(url)
    expect(page.locator("#job-options")).to_contain_text("Served version")
    assert get_figure(page, "Served version").inner_text() == "the model was deleted"


def test_a_proxy_error_shows_its_status_and_hides_the_former_selection(page, url):
    page.goto(f"{url}/#{urlencode({'job': CERTIFIED_JOB})}")
    expect(page.locator("#job-title")).to_have_text(f"Job {CERTIFIED_JOB}")
    page.route("**/dashboard/state*", lambda route: route.fulfill(status=502, body="<html>"))
    expect(page.locator("#health")).to_contain_text("Outage")
    assert page.locator("#error-list").text_content() == "HTTP status 502"
    assert page.locator("#job-title").inner_text() == f"Job {CERTIFIED_JOB}"
    page.evaluate("location.hash = 'job=other'")
    message = "Job other cannot be read until the cluster answers"
    expect(page.locator("#job-message")).to_have_text(message)
    assert page.locator("#job-title").inner_text() == "Job"
    page.unroute("**/dashboard/state*")
    expect(page.locator("#job-message")).to_have_text("Job other does not exist")


def test_the_list_shows_every_running_job_and_why_others_wait(page, url, client, running_job):
    def submit_job(suffix, priority):
        name = f"{running_job}-{suffix}"
        body = {"id": name, "model": name, "priority": priority, **ENDLESS_JOB_FIELDS}
        send_request("POST", f"{url}/v1/jobs", body).parse_json()
        stack.callback(client.cancel_job, name)
        return page.locator("#jobs tr", has=page.get_by_role("link", name=name, exact=True))

    page.goto(url)
    with contextlib.ExitStack() as stack:
        equal, lower = submit_job("equal", 0), submit_job("lower", -1)
        expect(page.locator("#jobs .running")).to_have_count(2)
        expect(equal.locator("td").nth(-2)).to_have_text("2")
        expect(lower.locator(".state")).to_have_text("queued")
        submit_job("urgent", 1)
        expect(equal.locator(".state")).to_have_text("suspended")
        expect(equal).to_contain_text(f"higher priority: job {running_job}-urgent")
        expect(page.locator("#job-title")).to_have_text(f"Job {running_job}-urgent")
        expect(page.locator("#health")).to_have_text("Healthy")


def test_every_job_is_listed_and_updates_keep_focus_selection_and_clicks(page, url, served_state):
    template = served_state["job"] | {"round_history": []}
    jobs = [template | {"id": f"job-{index}", "submitted_at": -index} for index in range(500)]
    running = template | {"id": "running", "state": "running", "rounds": 1}
    set_section(served_state, "finished_jobs", jobs)
    set_section(served_state, "active_jobs", [running])
    page.goto(url)
    expect(page.locator("#jobs a")).to_have_count(501)
    row = page.locator("#jobs tr", has=page.get_by_role("link", name="running"))
    row.locator("a").focus()
    row.locator("td").nth(2).evaluate("cell => getSelection().selectAllChildren(cell)")
    running |= {"rounds": 777, "state": "failed"}
    set_section(served_state, "finished_jobs", [running, *jobs])
    set_section(served_state, "active_jobs", [template | {"id": "new", "submitted_at": 4e9}])
    expect(row.locator("td").nth(5)).to_have_text("777")
    expect(row.locator("a")).to_be_focused()
    assert page.evaluate("getSelection().toString()") == CERTIFIED_MODEL

    row.locator("a").hover()
    page.mouse.down()
    running["rounds"] = 778
    expect(row.locator("td").nth(5)).to_have_text("778")
    page.mouse.up()
    expect(page).to_have_url(re.compile("#job=running$"))
    page.get_by_role("link", name="job-499").click()
    expect(page).to_have_url(re.compile("#job=job-499$"))


def test_a_long_job_shows_the_time_left_and_values_under_the_pointer(page, url, served_state):
    job = served_state["job"]
    record = job["round_history"][-1]
    rounds = [
        record
        | {"round": number, "elapsed_seconds": number}
        | {"version": record["version"] | {"gap": 1 / number}}
        for number in range(1, 301)
    ]
    job |= {"state": "running", "seconds_left": 42, "round_history": rounds}
    page.goto(url)
    expect(get_figure(page, "Time left")).to_have_text("42 s")
    expect(page.locator("#gap-detail")).to_contain_text("Round 300 ")
    x, y = map(float, page.locator(".curve").get_attribute("points").split()[199].split(","))
    page.locator("#gap-chart").hover(position={"x": x, "y": y})
    expect(page.locator("#gap-detail")).to_contain_text(re.compile("Round 200 .*gap 5e-3"))
    page.locator(".round").first.hover()
    expect(page.locator("#phase-detail")).to_contain_text("Round 181:")
    expect(page.locator("#gap-detail")).to_contain_text("Round 300 ")


def test_an_unknown_job_is_named(page, url):
    page.goto(f"{url}/#job={MARKUP}")
    expect(page.locator("#job-message")).to_have_text(f"Job {MARKUP} does not exist")


def test_the_time_left_extrapolates_the_gap_history(url, running_job):
    job = get_json(f"{url}/dashboard/state?job={running_job}")["job"]
    rounds, phases = job["round_history"], ("workers", "sum", "step", "fsync", "commit")
    durations = (sum(item["phase_seconds"].get(name, 0) for name in phases) for item in rounds)
    versions = zip(accumulate(durations), (item["version"] for item in rounds), strict=True)
    gaps = [
        (seconds, item["gap"])
        for seconds, item in versions
        if item and item["gap"] and item["gap"] <= item["dual"]
    ]
    best_gaps = [
        (seconds, min(gap for time, gap in gaps if time <= seconds)) for seconds, _ in gaps
    ]
    assert job["seconds_left"] == estimate_seconds_left(best_gaps, ENDLESS_JOB_FIELDS["gap"])


def test_a_section_with_a_known_digest_is_not_sent_again(url):
    digest = get_json(f"{url}/dashboard/state")["sections"]["models"]["digest"]
    sections = get_json(f"{url}/dashboard/state?models={digest}&phases=outdated")["sections"]
    assert "models" not in sections and "phases" in sections
