"""The checks of version numbers and unpublished models, on histories that are written as
strings.
"""

import pytest

from tests.faults.checks import observations
from tests.faults.checks.jobs import check_jobs
from tests.faults.checks.publication import check_unpublished_models
from tests.faults.checks.report import Report
from tests.faults.example_history import WEIGHTS, ExampleHistory
from tests.faults.history import History
from tests.faults.workload import get_last_version

# A letter is a round whose model is good, diverged or unevaluated, and published if in upper case.
# "C" calibrates the intercept, and "." has no model. The constant model's objective is 0.69.
# "N" certifies the previous round's model with its own duals.
PRIMALS = {"G": 1.3, "C": 1.3, "N": 1.3, "D": 1.4, "U": None}


@pytest.fixture
def run(tmp_path, monkeypatch):
    monkeypatch.setattr(observations, "COMPLETE_ROUND_COUNT", 1)
    run = ExampleHistory(tmp_path)
    run.events.clear()
    return run


def add_job(run, letters, omitted_rounds=(), state="cancelled", **fields):
    """The job was submitted at time 0, and commits round N at time N."""
    records, version_number = [], 0
    for number, letter in enumerate(letters, 1):
        version_number += letter.isupper()
        primal = PRIMALS.get(letter.upper())
        model = {"version": version_number * letter.isupper(), "primal": primal, "gap": primal}
        model |= {"next_manifest": "next", "certified": True} if letter in "Nn" else {}
        record = {
            "round": number,
            "elapsed_seconds": number,
            "included_workers": 0 if letter == "C" else 3,
            "unevaluated_block_count": int(letters[number - 2] == "u"),
            "version": None if letter == "." else run.versions[1] | model | {"round": number},
        }
        records += [record] * (number not in omitted_rounds)
    job = run.create_job(0, state) | {"reason": None, "warm_start_version": None} | fields
    job.update(rounds=len(letters), train_seconds=len(letters), round_history=records)
    run.add_job(len(letters), job)
    return job


def list_violated_rules(run):
    history, report = History(run.writer.directory, run.events), Report()
    check_jobs(history, report)
    check_unpublished_models(history, {"clicks": run.directory}, report)
    return list(report.violations)


@pytest.mark.parametrize(
    ("letters", "fields", "expected_rules"),
    [
        ("..UGduGu", {}, []),
        ("GGUC", {}, []),
        ("GgN", {}, []),
        ("Ggn", {}, ["version_unpublished"]),
        ("GgG", {}, ["version_unpublished"]),
        ("GGu", {"reason": "reached max_rounds=3"}, ["version_unpublished"]),
        ("GDG", {}, ["diverged_version"]),
        ("GUG", {}, ["unevaluated_version"]),
        ("GGU", {}, ["unevaluated_version"]),
        ("UGG", {"warm_start_version": 1}, ["unevaluated_version"]),
        ("G.G", {}, ["round_sequence"]),
        ("d.G", {}, ["round_sequence"]),
    ],
)
def test_complete_history(run, letters, fields, expected_rules):
    add_job(run, letters, **fields)
    assert list_violated_rules(run) == expected_rules


def test_downloaded_version_without_a_gap_is_compared_with_the_limit(run):
    add_job(run, "UG")
    run.add_download(1, 1, -10 * WEIGHTS[3])
    assert list_violated_rules(run) == ["diverged_version"]


@pytest.mark.parametrize("difference", [-2, -1, 0, 1])
def test_omitted_rounds_take_one_number_each(run, difference):
    job = add_job(run, "GGGG", omitted_rounds=(2, 3))
    job["round_history"][-1]["version"]["version"] += difference
    assert list_violated_rules(run) == ["round_sequence"] * bool(difference)


@pytest.mark.parametrize(
    ("letters", "earlier_letters", "expected_rules"),
    [
        ("GdGG", "GdG", []),
        ("GGGG", "Gu", []),
        ("GdGG", "", ["round_sequence"]),
        ("GuGG", "Gu", ["round_sequence"]),
        ("GGGG", "Gdu", ["round_sequence"]),
        ("GgGG", "GgG", ["version_unpublished"]),
        ("Gddd", "", ["incomplete_history"]),
        ("uGGG", "", ["version_unpublished", "incomplete_history"]),
    ],
)
def test_omitted_round_needs_an_earlier_response(run, letters, earlier_letters, expected_rules):
    add_job(run, earlier_letters, state="running")
    add_job(run, letters, omitted_rounds=[2])
    assert list_violated_rules(run) == expected_rules


@pytest.mark.parametrize(
    ("letters", "block_counts", "leader", "expected_rules"),
    [
        ("GuuuuGuuuuG", [2, 2, 2], "first", []),
        ("GuuuuuGG", [2, 2, 2], "first", ["too_many_unevaluated_models"]),
        ("GuuuuuGG", [1, 3, 2], "first", ["too_many_unevaluated_models"]),
        ("GuuuuuGG", [0, 2, 2], "first", []),
        ("GuuuuuGG", [2, 2, 2], "second", []),
    ],
)
def test_limit_of_unevaluated_models(run, letters, block_counts, leader, expected_rules):
    """block_counts and leader apply from time 5 on."""
    add_job(run, letters)
    for time in range(13):
        event = run.add_status(time, [2, 2, 2] if time < 5 else block_counts)
        event.response["leader"] = "first" if time < 5 else leader
    assert list_violated_rules(run) == expected_rules


def test_workload_audits_the_first_version_if_all_later_models_diverged(run):
    assert get_last_version(add_job(run, "Udd", version=None)) == 1
    assert get_last_version(add_job(run, "UGd", version=2)) == 2
    for letters in "UGd", "Udu":
        with pytest.raises(AssertionError):
            get_last_version(add_job(run, letters, version=None))
