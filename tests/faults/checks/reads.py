"""Promise 3: reads are linearizable and return only committed versions, which never change."""

from collections import defaultdict

from tests.faults.checks.observations import (
    HighWaterMark,
    Record,
    list_committed_versions,
    list_version_observations,
)
from tests.faults.checks.report import Report
from tests.faults.history import Event, History

IMMUTABLE_FIELDS = ("job", "round", "manifest", "included_workers", "round_deadline_seconds")
CERTIFICATE_FIELDS = ("gap", "primal", "dual", "certified")
RETAINED_VERSION_COUNT = 3
Observations = list[tuple[Event, Record]]


def check_reads(history: History, report: Report) -> None:
    by_model: dict[str, Observations] = defaultdict(list)
    by_version: dict[tuple[str, int], Observations] = defaultdict(list)
    for event, version in list_version_observations(history):
        by_model[version["model"]].append((event, version))
        by_version[version["model"], version["version"]].append((event, version))
    requests = history.select_events("read", "download")
    for model in {event.request["model"] for event in requests}:
        model_requests = [event for event in requests if event.request["model"] == model]
        check_real_time_order(model_requests, by_model[model], report)
        check_retention(model_requests, report)
    for observations in by_version.values():
        check_immutability(observations, report)
    check_commitment(history, report)
    report.counts["versions"] = len(by_version)


def get_selector(event: Event) -> str:
    return str(event.request["selector" if event.kind == "read" else "version"])


def check_real_time_order(requests: list[Event], versions: Observations, report: Report) -> None:
    """No request may miss a version that any client had received before the request started."""
    latest = HighWaterMark((event, item["version"]) for event, item in versions)
    certified = HighWaterMark(
        (event, item["version"]) for event, item in versions if item["certified"]
    )
    for event in requests:
        if event.status in (None, 503):
            report.counts[f"refused_{event.kind}s"] += 1
            continue
        report.counts[f"answered_{event.kind}s"] += 1
        selector = get_selector(event)
        earlier, mark = (certified if selector == "certified" else latest).get_high_water_mark(
            event.start
        )
        if event.status == 404:
            if mark >= (int(selector) if selector.isdecimal() else 1):
                report.add_violation("version_lost", f"{event}, but {earlier} returned {mark}")
        elif event.is_success and event.kind == "read":
            version = event.response
            if (
                version["model"] != event.request["model"]
                or (selector.isdecimal() and version["version"] != int(selector))
                or (selector == "certified" and not version["certified"])
            ):
                report.add_violation("wrong_version", f"{event} returned {version}")
            elif not selector.isdecimal() and version["version"] < mark:
                report.add_violation(
                    "stale_read",
                    f"{event} returned {version['version']}, but {earlier} returned {mark}",
                )


def check_retention(requests: list[Event], report: Report) -> None:
    """A version that was reported as collected is never again a recent or the certified one."""
    collected: dict[str, Event] = {}
    for event in requests:
        selector = get_selector(event)
        if event.status == 410:
            collected.setdefault(selector, event)
            if not selector.isdecimal():
                report.add_violation("head_collected", str(event))
        elif event.is_success and not selector.isdecimal():
            earlier = collected.get(str(event.response["version"]))
            if earlier is not None and earlier.end < event.start:
                report.add_violation("head_collected", f"{earlier}, but {event} returned it")
            for distance in range(1, RETAINED_VERSION_COUNT) if selector == "latest" else ():
                earlier = collected.get(str(event.response["version"] - distance))
                if earlier is not None and earlier.end < event.start:
                    message = f"{earlier}, but {event} returned {event.response['version']}"
                    report.add_violation("recent_version_collected", message)


def check_immutability(observations: Observations, report: Report) -> None:
    """The only change of a version is that it gains its certificate, once."""
    evaluated = [item for item in observations if item[1]["gap"] is not None]
    for items, names in (observations, IMMUTABLE_FIELDS), (evaluated, CERTIFICATE_FIELDS):
        for event, version in items[1:]:
            if any(version[name] != items[0][1][name] for name in names):
                report.add_violation(
                    "version_changed", f"{event} returned {version}, another read {items[0][1]}"
                )
    evaluation_time = min((event.end for event, _ in evaluated), default=float("inf"))
    for event, version in observations:
        if version["gap"] is None and event.start > evaluation_time:
            report.add_violation(
                "certificate_lost", f"{event} has no gap for version {version['version']}"
            )


def check_commitment(history: History, report: Report) -> None:
    """Every version that was read is in the last round history of its job that has its round."""
    last_reads = {}
    manifests = defaultdict(dict)  # by job id and round
    for event in history.select_successes("job"):
        job_id = event.request["job_id"]
        last_reads[job_id] = event
        for version in list_committed_versions(event.response):
            manifests[job_id][version["round"]] = version["manifest"]
    for event in history.select_successes("read"):
        version = event.response
        job_id = version["job"]
        if job_id in last_reads and event.end < last_reads[job_id].start:
            report.counts["reads_compared_with_commits"] += 1
            is_lost = version["round"] > last_reads[job_id].response["rounds"]
            if is_lost or manifests[job_id].get(version["round"]) != version["manifest"]:
                report.add_violation(
                    "uncommitted_read", f"{event} returned {version}, which its job does not list"
                )
