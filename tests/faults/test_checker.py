"""The checker accepts a correct history, and names the violated rule in each altered one."""

import json
import subprocess
import sys

import numpy as np
import pytest
from sklearn.linear_model import ElasticNet

from tests.faults import reference
from tests.faults.checker import check_history
from tests.faults.checks import observations
from tests.faults.example_history import (
    FEATURE_COUNT,
    LABELS,
    MATRIX,
    OPTIMUM,
    OPTIONS,
    ROW_COUNT,
    UNEVALUATED,
    WEIGHTS,
    ExampleHistory,
    compute_primal,
)
from tests.faults.history import History
from tests.faults.scenario import REPOSITORY_DIRECTORY

ALTERATIONS = [
    ("stale_read", lambda run: run.add_read(6.2, "latest", run.versions[1])),
    ("version_lost", lambda run: run.add_read(3.2, "latest", None, 404)),
    ("version_lost", lambda run: run.add_read(6.2, "2", None, 404)),
    ("version_lost", lambda run: run.add_read(9.2, "certified", None, 404)),
    ("version_lost", lambda run: run.add_download(13, 3, WEIGHTS[3], 404)),
    ("wrong_version", lambda run: run.add_read(13, "1", run.versions[2])),
    ("wrong_version", lambda run: run.add_read(7, "certified", run.versions[2])),
    ("head_collected", lambda run: run.add_download(9.5, 3, WEIGHTS[3], 410)),
    (
        "recent_version_collected",
        lambda run: (run.add_read(13, "1", None, 410), run.add_read(14, "latest", run.versions[3])),
    ),
    ("version_unpublished", lambda run: run.add_unpublished_model(primal=1.3)),
    ("version_unpublished", lambda run: run.add_unpublished_model(primal=None)),
    ("round_sequence", lambda run: run.add_unpublished_model(primal=1.4, next_version=6)),
    ("version_changed", lambda run: run.add_read(20, "2", run.versions[2] | {"manifest": "other"})),
    ("version_changed", lambda run: run.add_read(7, "2", run.versions[2] | {"gap": 1.0})),
    ("certificate_lost", lambda run: run.add_read(13, "3", run.versions[3] | UNEVALUATED)),
    (
        "uncommitted_read",
        lambda run: run.add_read(13, "4", run.versions[2] | {"version": 4, "manifest": "aborted"}),
    ),
    ("unexpected_status", lambda run: run.add_read(13, "latest", None, 500)),
    ("audit_failed", lambda run: run.add_event("audit", 13, {}, 1, "v differs")),
    ("weights_changed", lambda run: run.add_download(5, 1, np.nextafter(WEIGHTS[1], 0))),
    ("wrong_model_file", lambda run: run.add_download(13, 2, WEIGHTS[2], 200, run.versions[3])),
    ("primal_below_objective", lambda run: run.set_bounds(3, OPTIMUM - 1e-11, OPTIMUM - 1e-6)),
    ("dual_above_optimum", lambda run: run.set_bounds(1, 1.0, OPTIMUM + 1e-11)),
    ("gap_below_bounds", lambda run: run.versions[3].update(gap=9e-7)),
    ("false_certificate", lambda run: run.versions[3].update(gap=2e-4)),
    ("job_lost", lambda run: run.add_job(2, None, 404)),
    ("round_lost", lambda run: [run.add_job(9 - n, run.create_job(n, "running")) for n in (1, 2)]),
    ("result_changed", lambda run: run.add_job(7, run.create_job(2, "cancelled"))),
    ("job_changed", lambda run: run.add_job(2, run.create_job(0, "queued") | {"options": {}})),
    ("round_sequence", lambda run: run.add_job(7, run.create_job(2, "running") | {"rounds": 1})),
    ("head_not_certified", lambda run: run.add_job_list(13, ["other"], "certified")),
    ("concurrent_jobs", lambda run: run.add_job_list(2, ["job", "other"], "queued")),
    ("job_duplicated", lambda run: run.add_job_list(2, ["other", "other"], "failed")),
    ("import_lost", lambda run: run.add_dataset(13, [])),
    ("import_lost", lambda run: run.add_import(5, "other.npz")),
    ("import_duplicated", lambda run: run.add_dataset(13, ["part.npz", "part.npz"])),
    ("import_partial", lambda run: run.add_dataset(0, ["part.npz"], ROW_COUNT - 1)),
    ("deletion_lost", lambda run: run.add_deletion(11)),
    ("slow_reassignment", lambda run: run.delay_reassignment(6.01)),
    ("blocks_not_reassigned", lambda run: run.events.remove(run.reassignment)),
    ("rounds_stopped", lambda run: [run.versions[n].update(included_workers=3) for n in (2, 3)]),
    ("incomplete_history", lambda run: run.events.clear()),
]
PERMITTED_VARIATIONS = {
    "unchanged": lambda run: None,
    "slow_read_of_old_version": lambda run: run.add_read(4, "latest", run.versions[1], seconds=9),
    "diverged_model": lambda run: run.add_unpublished_model(primal=1.4),
    "unevaluated_model": lambda run: run.add_unpublished_model(
        primal=None, unevaluated_block_count=1
    ),
    "refused_read": lambda run: run.add_read(13, "latest", None, 503),
    "collected_old_version": lambda run: run.add_download(13, 1, WEIGHTS[1], 410),
    "gap_arrives_later": lambda run: run.add_read(5.9, "latest", run.versions[2] | UNEVALUATED),
    "unacknowledged_import": lambda run: run.add_import(5, "other.npz", status=4),
    "unacknowledged_deletion": lambda run: (run.add_deletion(11, 4), run.add_dataset(13, [])),
    "reassignment_within_bound": lambda run: run.delay_reassignment(5.7),
}


@pytest.mark.parametrize(("rule", "alter"), ALTERATIONS, ids=[rule for rule, _ in ALTERATIONS])
def test_altered_history_violates_its_rule(rule, alter, tmp_path):
    run = ExampleHistory(tmp_path)
    alter(run)
    assert list(run.find_violations()) == [rule]


@pytest.mark.parametrize("name", PERMITTED_VARIATIONS)
def test_correct_history_is_accepted(name, tmp_path):
    run = ExampleHistory(tmp_path)
    PERMITTED_VARIATIONS[name](run)
    assert run.find_violations() == {}


@pytest.mark.parametrize(
    ("is_recorded", "manifest", "expected_rules"),
    [
        (True, "manifest-2", []),
        (True, "aborted", ["version_changed", "uncommitted_read"]),
        (False, "aborted", ["uncommitted_read"]),
    ],
)
def test_read_of_an_omitted_round_is_compared(
    is_recorded, manifest, expected_rules, tmp_path, monkeypatch
):
    monkeypatch.setattr(observations, "COMPLETE_ROUND_COUNT", 1)
    run = ExampleHistory(tmp_path)
    del run.events[-1].response["round_history"][1]
    if is_recorded:
        run.add_job(7, run.create_job(2, "running"))
    (read,) = (event for event in run.events if event.response is run.versions[2])
    read.response = run.versions[2] | {"manifest": manifest}
    assert list(run.find_violations()) == expected_rules


def test_only_the_optimum_exposes_a_consistent_false_certificate(tmp_path):
    """This test runs the command, whose exit status is the result of a run on many machines."""
    run = ExampleHistory(tmp_path)
    run.events = [event for event in run.events if event.request.get("version") != 3]
    weights = 0.9 * WEIGHTS[3]
    run.set_bounds(3, compute_primal(weights), compute_primal(weights) - 1e-6)
    run.add_download(10, 3, weights)
    for event in run.events:
        run.writer.write_event(event)
    command = [sys.executable, "-m", "tests.faults", "check", "--history", run.writer.directory]
    command += ["--dataset", f"clicks={tmp_path}"]
    for options, rules in ([], ["dual_above_optimum"]), (["--no-optimum"], []):
        result = subprocess.run(command + options, cwd=REPOSITORY_DIRECTORY, stdout=subprocess.PIPE)
        assert list(json.loads(result.stdout)["violations"]) == rules
        assert result.returncode == len(rules)


def test_reference_optimum_agrees_with_scikit_learn(tmp_path):
    dataset = reference.Dataset(reference.list_partitions(ExampleHistory(tmp_path).directory))
    logistic = reference.resolve_objective(OPTIONS, dataset.weight_sum)
    optimum = reference.compute_optimum(dataset, logistic, FEATURE_COUNT)
    assert optimum == pytest.approx(OPTIMUM, rel=1e-12)
    estimator = ElasticNet(alpha=0.04, l1_ratio=0.5, tol=1e-14).fit(MATRIX, LABELS)
    squared = reference.Objective("squared", 0.02, 0.02, fit_intercept=True)
    models = [(estimator.coef_, estimator.intercept_)]
    expected = reference.compute_objectives(dataset, squared, models)[0]
    optimum = reference.compute_optimum(dataset, squared, FEATURE_COUNT)
    assert optimum == pytest.approx(expected, rel=1e-12)


@pytest.mark.parametrize(
    ("l2", "max_rounds", "is_violation"), [("10/n", 2, True), ("10/n", 3, False), ("1/n", 2, False)]
)
def test_rounds_of_well_conditioned_jobs_are_bounded(tmp_path, l2, max_rounds, is_violation):
    run = ExampleHistory(tmp_path)
    run.add_job(20, run.create_job(3, "certified") | {"options": OPTIONS | {"l2": l2}})
    report = check_history(History(run.writer.directory, run.events), {}, max_rounds=max_rounds)
    assert ("too_many_rounds" in report.violations) == is_violation
