from fractions import Fraction
from itertools import pairwise
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from dualgap.errors import (
    CollectedError,
    ConflictError,
    InvalidInputError,
    NotFoundError,
    UnavailableError,
)
from dualgap.protocol import transitions
from dualgap.protocol.records import Job, JobOptions, Root, RoundRecord, Version
from dualgap.protocol.validation import validate_name
from dualgap.solver.certificate.bounds import Bounds

TARGET_GAP = 0.1


def submit_job(root, job_id, model="m"):
    first_version = transitions.get_model(root, model).next_version
    job = Job(JobOptions(job_id, model, ("data",)), f"{job_id}/0", 0.0, first_version, None)
    return transitions.add_job(root, job)


def commit_round(root, job_id, base=None):
    job = transitions.find_job(root, job_id)
    model, index = job.options.model, job.round_count + 1
    head, number = f"{job_id}/{index}", transitions.get_model(root, model).next_version
    version = Version(model, number, job_id, index, head, TARGET_GAP, 1.0, 1, 0.0)
    record = RoundRecord(index, 0.0, 0, 1.0, 1, {}, {}, (), 0, version)
    return transitions.commit_round(root, job_id, base or job.head, head, record)


def evaluate_head(root, job_id, bounds, head=None):
    head = head or transitions.find_job(root, job_id).head
    return transitions.record_evaluation(root, job_id, head, bounds, 0.0)


def run_job(root, job_id, round_count, state):
    root = submit_job(root, job_id)
    for _ in range(round_count):
        root = commit_round(root, job_id)
    if state == "certified":
        root = evaluate_head(root, job_id, Bounds(0.5, 0.45))
    return root if state == "running" else transitions.finish_job(root, job_id, state, "", 0.0)


# Version 2 is certified. Versions 3 to 7 belong to a cancelled job, and 8 to a running one.
IDLE_ROOT = run_job(run_job(Root(), "first", 2, "certified"), "second", 5, "cancelled")
ACTIVE_ROOT = run_job(IDLE_ROOT, "third", 1, "running")


@pytest.mark.parametrize(
    ("selector", "expected"), [("latest", 8), ("certified", 2), ("2", 2), ("7", 7)]
)
def test_selector_names_version(selector, expected):
    assert transitions.get_version(ACTIVE_ROOT, "m", selector).version == expected


@pytest.mark.parametrize(
    ("model", "selector", "expected_error"),
    [
        ("other", "latest", NotFoundError),
        *(("m", selector, NotFoundError) for selector in ["0", "9", "-1", "", "head", "9" * 5000]),
        ("m", "1", CollectedError),
        ("m", "3", CollectedError),
    ],
    ids=lambda value: str(value)[:10],
)
def test_selector_is_refused(model, selector, expected_error):
    with pytest.raises(expected_error):
        transitions.get_version(ACTIVE_ROOT, model, selector)


CONFLICTS = {
    "second_job_on_model": lambda root: submit_job(root, "fourth"),
    "round_on_stale_base": lambda root: commit_round(root, "third", base="third/0"),
    "round_after_cancellation": lambda root: commit_round(root, "second"),
    "certificate_of_old_head": lambda root: evaluate_head(root, "third", Bounds(1, 1), "third/0"),
    "certificate_after_cancellation": lambda root: evaluate_head(root, "second", Bounds(1, 1)),
    "promotion_during_job": lambda root: transitions.promote_version(root, "m", "m", "2", 0),
    "uncertified_promotion": lambda root: transitions.promote_version(root, "n", "m", "7", 0),
    "deletion_during_job": lambda root: transitions.delete_model(root, "m"),
    "attachment_with_other_options": lambda root: transitions.require_same_options(
        root.jobs[-1], replace(root.jobs[-1].options, gap=0.5)
    ),
}


@pytest.mark.parametrize("case_name", CONFLICTS)
def test_conflicting_change_is_refused(case_name):
    with pytest.raises(ConflictError):
        CONFLICTS[case_name](ACTIVE_ROOT)


@pytest.mark.parametrize("job_id", ["first", "second", "unknown"])
def test_finished_job_keeps_its_result(job_id):
    assert transitions.finish_job(ACTIVE_ROOT, job_id, "failed", "late", 1.0) == ACTIVE_ROOT


# The bounds of each round, and the last version's gap, dual manifest and certified flag.
GAP_CASES = {
    "incomplete_evaluation": ([Bounds(1.0, 0.5), None], None, None, False),
    "bound_of_earlier_job_is_unused": ([Bounds(0.5, 0.25)], 0.25, "job/1", False),
    "earlier_dual_is_better": ([Bounds(1, 0.5), None, Bounds(0.55, 0.25)], 0.05, "job/1", True),
    "own_dual_is_better": ([Bounds(1.0, 0.25), Bounds(1.0, 0.5)], 0.5, "job/2", False),
}


@pytest.mark.parametrize("case_name", GAP_CASES)
def test_gap_uses_best_dual_of_job(case_name):
    round_bounds, expected_gap, *expected_fields = GAP_CASES[case_name]
    root = submit_job(IDLE_ROOT, "job")
    for bounds in round_bounds:
        root = evaluate_head(commit_round(root, "job"), "job", bounds)
    version = transitions.get_version(root, "m", "latest")
    assert version.gap == pytest.approx(expected_gap)
    assert [version.dual_manifest, version.certified] == expected_fields


@pytest.mark.parametrize(("primal", "dual"), [(1.0, -1e-30), (0.3, 0.1), (0.7, 1e-17), (0.5, 0.5)])
def test_gap_is_rounded_up(primal, dual):
    assert transitions.compute_gap(Bounds(primal, dual), None) >= Fraction(primal) - Fraction(dual)


def test_retention_keeps_newest_certified_and_recent_versions():
    root = Root()
    for index in range(20):
        root = run_job(root, f"job-{index}", 1, "certified")
    root = run_job(root, "last", 20, "failed")
    assert [version.version for version in root.models["m"].versions] == [
        *range(21 - transitions.RETAINED_CERTIFIED_VERSIONS, 21),
        *range(41 - transitions.RETAINED_RECENT_VERSIONS, 41),
    ]


def test_unpinning_removes_a_version_that_only_its_pin_has_retained():
    root = transitions.pin_version(run_job(Root(), "first", 1, "certified"), "m", "1", True)
    for index in range(6):
        root = run_job(root, f"job-{index}", 1, "certified")
    for _ in range(2):
        root = transitions.pin_version(root, "m", "1", False)
        assert [version.version for version in root.models["m"].versions] == [3, 4, 5, 6, 7]


@pytest.mark.parametrize(("model", "expected_number"), [("m", 8), ("production", 1)])
def test_promotion_appends_one_version(model, expected_number):
    root = transitions.promote_version(IDLE_ROOT, model, "m", "2", 0.0)
    version = transitions.get_version(root, model, "certified")
    assert (version.model, version.version, version.manifest) == (model, expected_number, "first/2")
    assert transitions.promote_version(root, model, "m", "2", 1.0) == root


def test_version_counter_survives_deletion():
    root = transitions.delete_model(IDLE_ROOT, "m")
    with pytest.raises(NotFoundError):
        transitions.get_version(root, "m", "latest")
    assert transitions.get_version(run_job(root, "job", 1, "running"), "m", "latest").version == 8


def test_history_replaces_only_archived_rounds():
    job = transitions.find_job(transitions.set_history(IDLE_ROOT, "second", "blob", 3), "second")
    assert (job.history, [record.round for record in job.recent_rounds]) == ("blob", [4, 5])


def test_write_sequence_below_gc_watermark_is_refused():
    transitions.validate_write_sequence(Root(gc_watermark=5), 5)
    with pytest.raises(UnavailableError):
        transitions.validate_write_sequence(Root(gc_watermark=5), 4)


def test_only_recent_responses_are_retained():
    root, request_ids = Root(), [f"{index:016}" for index in range(600)]
    for request_id in request_ids:
        root = transitions.record_response(root, request_id, 0, b"\xc0")
    assert 256 <= len(root.responses) < len(request_ids)
    assert list(root.responses) == request_ids[-len(root.responses) :]
    assert transitions.record_response(root, "", 0, b"") is root


@pytest.mark.parametrize("name", ["", "../x", "a/b", ".hidden", "a b", "a\n", "a" * 129])
def test_invalid_name_is_refused(name):
    with pytest.raises(InvalidInputError):
        validate_name("model", name)


@pytest.mark.parametrize("round_count", [1, 500, 501, 4000, 100_000])
def test_history_keeps_the_newest_rounds_and_a_bounded_sample_of_the_others(round_count):
    rounds = ()
    for start in range(0, round_count, 1000):
        stop = min(start + 1000, round_count)
        added = (SimpleNamespace(round=index + 1) for index in range(start, stop))
        rounds = transitions.sample_rounds((*rounds, *added), stop)
    numbers = [record.round for record in rounds]
    assert len(numbers) <= 1000
    assert numbers[0] == 1
    assert numbers[-500:] == list(range(1, round_count + 1))[-500:]
    assert all(second - first <= 1 + round_count / 250 for first, second in pairwise(numbers))
