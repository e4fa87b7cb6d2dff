"""The checker accepts a correct history, and names the violated rule in each altered one."""

import io
import json
import subprocess
import sys

import numpy as np
import pytest
from scipy import sparse
from sklearn.linear_model import ElasticNet, LogisticRegression

from tests.faults import reference
from tests.faults.checker import check_history
from tests.faults.checks import observations
from tests.faults.history import Event, History, HistoryWriter
from tests.faults.scenario import REPOSITORY_DIRECTORY

ROW_COUNT, FEATURE_COUNT = 200, 5
OPTIONS = {"job_id": "job", "model": "model", "datasets": ["clicks"], "l2": "1/n", "gap": 1e-4}
MATRIX = np.random.default_rng(0).normal(size=(ROW_COUNT, FEATURE_COUNT))
LABELS = (MATRIX[:, 0] > np.random.default_rng(1).normal(size=ROW_COUNT)).astype(float)
SOLUTION = LogisticRegression(tol=1e-12, solver="newton-cholesky").fit(MATRIX, LABELS)
INTERCEPT = SOLUTION.intercept_[0]
WEIGHTS = {number: SOLUTION.coef_[0] * number / 3 for number in (1, 2, 3)}


def compute_primal(weights):
    losses = np.log1p(np.exp((1 - 2 * LABELS) * (MATRIX @ weights + INTERCEPT)))
    return float(losses.mean() + weights @ weights / 2 / ROW_COUNT)


OPTIMUM = compute_primal(WEIGHTS[3])
UNEVALUATED = {"gap": None, "primal": None, "dual": None, "certified": False}


class ExampleHistory:
    """A correct run until time 20: an import, and a job whose versions appear at 3, 6 and 9.

    One of three workers fails at time 4, and its blocks have moved at time 5.
    """

    def __init__(self, directory):
        self.directory = directory
        self.writer = HistoryWriter(directory / "history")
        self.events = []
        matrix = sparse.csr_array(MATRIX)
        arrays = {name: getattr(matrix, name) for name in ("data", "indices", "indptr", "shape")}
        np.savez(directory / "part.npz", labels=LABELS, **arrays)
        self.versions = {}
        for number in WEIGHTS:
            self.versions[number] = {
                "model": "model",
                "version": number,
                "job": "job",
                "round": number,
                "manifest": f"manifest-{number}",
                "included_workers": 3 if number == 1 else 2,
                "round_deadline_seconds": 1.0,
                "target_gap": 1e-4,
            }
            self.set_bounds(number, compute_primal(WEIGHTS[number]), OPTIMUM - 1e-6)
            self.add_read(3 * number, "latest", self.versions[number])
            self.add_download(3 * number + 1, number, WEIGHTS[number])
        self.add_import(0, "part.npz")
        self.add_event("submit", 1, OPTIONS, 200, self.create_job(0, "queued"))
        self.add_read(2, "latest", None, 404)
        self.add_read(7, "certified", None, 404)
        self.add_read(10, "certified", self.versions[3])
        self.add_status(3.5, [2, 2, 2])
        self.add_event("worker_outage", 4, {"nodes": ["worker-0"]}, None, None)
        self.reassignment = self.add_status(5, [0, 3, 3])
        self.add_event("audit", 11, {}, 0, {})
        self.add_dataset(12, ["part.npz"])
        self.add_job(19, self.create_job(3, "certified"))

    def set_bounds(self, number, primal, dual):
        gap = primal - dual
        self.versions[number].update(primal=primal, dual=dual, gap=gap, certified=gap <= 1e-4)

    def create_job(self, round_count, state):
        numbers = range(1, round_count + 1)
        return {
            "id": "job",
            "model": "model",
            "state": state,
            "rounds": round_count,
            "version": round_count,
            "gap": None,
            "options": OPTIONS,
            "round_history": [{"round": key, "version": self.versions[key]} for key in numbers],
        }

    def add_event(self, kind, time, request, status, response, seconds=0.1):
        self.events.append(Event(kind, "client", time, time + seconds, request, status, response))
        return self.events[-1]

    def add_read(self, time, selector, version, status=200, seconds=0.1):
        request = {"model": "model", "selector": selector}
        self.add_event("read", time, request, status, version, seconds)

    def add_download(self, time, number, weights, status=200, certificate=None):
        stream = io.BytesIO()
        metadata = json.dumps({"model": "model", "version": number, "certificate": certificate})
        np.savez(stream, weights=weights, intercept=INTERCEPT, metadata=metadata)
        digest = self.writer.store_model(stream.getvalue())
        self.add_event("download", time, {"model": "model", "version": number}, status, digest)

    def add_job(self, time, job, status=200):
        self.add_event("job", time, {"job_id": "job"}, status, job)

    def add_unpublished_model(self, primal, unevaluated_block_count=0, next_version=5):
        """Add a job that does not publish its second model.

        The constant model's objective is 0.69.
        """
        job = self.create_job(3, "cancelled") | {"id": "other"}
        for record, number in zip(job["round_history"], (4, 0, next_version), strict=True):
            record["version"] = record["version"] | {"job": "other", "version": number}
            record["unevaluated_block_count"] = unevaluated_block_count
        job["round_history"][1]["version"].update(UNEVALUATED, primal=primal)
        self.add_event("job", 20, {"job_id": "other"}, 200, job)

    def add_job_list(self, time, job_ids, state):
        jobs = [self.create_job(0, state) | {"id": job_id} for job_id in job_ids]
        self.add_event("jobs", time, {}, 200, {"jobs": jobs})

    def add_import(self, time, name, status=0):
        self.add_event("import", time, {"dataset": "clicks", "files": [name]}, status, {})

    def add_deletion(self, time, status=0):
        self.add_event("delete", time, {"dataset": "clicks"}, status, {})

    def add_dataset(self, time, names, row_count=ROW_COUNT):
        partitions = [{"name": name, "identity": name, "row_count": row_count} for name in names]
        status = 0 if names else 2
        self.add_event("dataset", time, {"dataset": "clicks"}, status, {"partitions": partitions})

    def add_status(self, time, block_counts):
        nodes = [
            {"node_id": f"worker-{index}", "role": "worker", "block_count": count}
            for index, count in enumerate(block_counts)
        ]
        return self.add_event("status", time, {}, 200, {"nodes": nodes})

    def delay_reassignment(self, incomplete_time):
        self.events.remove(self.reassignment)
        self.add_status(incomplete_time, [0, 3, 2])
        self.add_status(incomplete_time + 0.2, [0, 3, 3])

    def find_violations(self, use_optimum=True):
        history = History(self.writer.directory, self.events)
        return check_history(history, {"clicks": self.directory}, use_optimum).violations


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
