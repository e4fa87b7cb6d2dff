"""A correct history, which the tests of the checkers falsify."""

import io
import json

import numpy as np
from scipy import sparse
from sklearn.linear_model import LogisticRegression

from tests.faults.checker import check_history
from tests.faults.history import Event, History, HistoryWriter

ROW_COUNT, FEATURE_COUNT = 200, 5
OPTIONS = {"job_id": "job", "model": "model", "datasets": ["clicks"], "l2": "1/n", "gap": 1e-4}
MATRIX = np.random.default_rng(0).normal(size=(ROW_COUNT, FEATURE_COUNT))
LABELS = (MATRIX[:, 0] > np.random.default_rng(1).normal(size=ROW_COUNT)).astype(float)
SOLUTION = LogisticRegression(tol=1e-12, solver="newton-cholesky").fit(MATRIX, LABELS)
INTERCEPT = SOLUTION.intercept_[0]
WEIGHTS = {number: SOLUTION.coef_[0] * number / 3 for number in (1, 2, 3)}
UNEVALUATED = {"gap": None, "primal": None, "dual": None, "certified": False}


def compute_primal(weights):
    losses = np.log1p(np.exp((1 - 2 * LABELS) * (MATRIX @ weights + INTERCEPT)))
    return float(losses.mean() + weights @ weights / 2 / ROW_COUNT)


OPTIMUM = compute_primal(WEIGHTS[3])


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
