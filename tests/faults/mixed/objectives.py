"""Recomputes P(w) of every downloaded version, and an upper bound on P*, with only SciPy."""

import hashlib
import json
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
from scipy import optimize, sparse

from tests.faults import reference
from tests.faults.checks.gaps import read_model
from tests.faults.checks.observations import get_job_options
from tests.faults.history import History, get_model_path
from tests.faults.mixed.readers import hash_weights

PROBLEM_FIELDS = ("loss", "l1", "l2", "fit_intercept", "half_life")
DOWNLOADS_PER_TASK = 100


class Problem:
    def __init__(self, description: str, directory: Path, width: int) -> None:
        options = json.loads(description)
        dataset = reference.Dataset(tuple(directory / name for name in options["files"]))
        matrices, labels, row_weights = zip(*dataset.read_partitions(width), strict=True)
        ages = np.arange(len(matrices))[::-1]
        scales = 2.0 ** (-ages / options.get("half_life", np.inf))
        weights = np.concatenate(list(map(np.multiply, row_weights, scales)))
        self.matrix, self.labels = sparse.vstack(matrices, format="csr"), np.concatenate(labels)
        self.objective = reference.resolve_objective(options, float(weights.sum()))
        self.row_weights = weights / weights.sum()

    def compute_value(self, weights: np.ndarray, intercept: float) -> tuple[float, np.ndarray]:
        """Return P(w, b), and the derivatives of its losses by the margins."""
        objective = self.objective
        margins = self.matrix @ weights + intercept
        losses, slopes = reference.compute_losses(objective.loss, margins, self.labels)
        penalty = objective.l1 * np.abs(weights).sum() + objective.l2 / 2 * np.sum(weights**2)
        return float(np.sum(self.row_weights * losses) + penalty), self.row_weights * slopes

    def improve_model(self, weights: np.ndarray, intercept: float, iterations: int) -> float:
        """Return the least P that L-BFGS-B reaches. With l1, each weight stays in one orthant."""
        objective = self.objective
        _, slopes = self.compute_value(weights, intercept)
        signs = np.sign(np.where(weights, weights, -(self.matrix.T @ slopes)))
        signs[signs == 0] = 1
        curvatures = 0.03 * (self.matrix.power(2).T @ self.row_weights) + objective.l2
        scales, values = 0.1 * signs * curvatures**-0.5, []

        def compute_value_and_gradient(variables: np.ndarray) -> tuple[float, np.ndarray]:
            point = variables[:-1] * scales
            value, slopes = self.compute_value(point, variables[-1] * objective.fit_intercept)
            values.append(value)
            gradient = self.matrix.T @ slopes + objective.l2 * point + objective.l1 * signs
            return value, np.append(gradient * scales, slopes.sum() * objective.fit_intercept)

        optimize.minimize(
            compute_value_and_gradient,
            np.append(weights / scales, intercept),
            jac=True,
            method="L-BFGS-B",
            bounds=[(0, None)] * len(weights) + [(None, None)] if objective.l1 else None,
            options={"maxfun": iterations, "maxcor": 20, "ftol": 0, "gtol": 0},
        )
        return min(values)


def describe_problems(history: History) -> dict[str, str]:
    """Return by job id a description that is equal for jobs with the same rows and objective."""
    options, descriptions = get_job_options(history), {}
    for event in history.select_events("job_files"):
        job_id, files = event.request["job_id"], event.request["files"]
        values = {name: options.get(job_id, {}).get(name) for name in PROBLEM_FIELDS}
        values["files"] = files if values["half_life"] else sorted(files)
        descriptions[job_id] = json.dumps({k: v for k, v in values.items() if v is not None})
    return descriptions


def read_padded_model(path: Path, width: int) -> tuple[np.ndarray, float]:
    weights, intercept, _ = read_model(path)
    return np.pad(weights, (0, width - len(weights))), intercept


def evaluate_files(description: str, directory: Path, width: int, paths: list[Path]) -> list[float]:
    problem = Problem(description, directory, width)
    return [problem.compute_value(*read_padded_model(path, width))[0] for path in paths]


def improve_file(description: str, directory: Path, path: Path, iterations: int) -> float:
    weights, intercept, _ = read_model(path)
    problem = Problem(description, directory, len(weights))
    return problem.improve_model(weights, intercept, iterations)


def evaluate_downloads(history: History, directory: Path, process_count: int) -> dict[str, Any]:
    """Return each file's metadata and objective, and each problem's best file, by their digests."""
    problems, files = describe_problems(history), {}
    models: dict[str, dict[str, Path]] = defaultdict(dict)
    for digest in {event.response for event in history.select_successes("download")}:
        path = get_model_path(history.directory, digest)
        assert hashlib.sha256(path.read_bytes()).hexdigest() == digest
        weights, intercept, metadata = read_model(path)
        problem, weights_hash = problems[metadata["job"]], hash_weights(weights, intercept)
        files[digest] = {"metadata": metadata, "weights": weights_hash, "width": len(weights)}
        files[digest] |= {"problem": problem, "intercept": intercept}
        models[problem][weights_hash] = path
    width, values = max(file["width"] for file in files.values()), {}
    with ProcessPoolExecutor(process_count) as executor:
        futures = {}
        for problem, paths in models.items():
            for start in range(0, len(paths), DOWNLOADS_PER_TASK):
                keys = tuple(paths)[start : start + DOWNLOADS_PER_TASK]
                arguments = problem, directory, width, [paths[key] for key in keys]
                futures[problem, keys] = executor.submit(evaluate_files, *arguments)
        for (problem, keys), future in futures.items():
            values.update(zip(((problem, key) for key in keys), future.result(), strict=True))
    for file in files.values():
        file["objective"] = values[file["problem"], file["weights"]]
    ordered = sorted(files, key=lambda digest: -files[digest]["objective"])
    return {"files": files, "best": {files[digest]["problem"]: digest for digest in ordered}}


def bound_optima(
    history: History, best: dict[str, str], directory: Path, process_count: int, iterations: int
) -> dict[str, float]:
    with ProcessPoolExecutor(process_count) as executor:
        futures = {
            problem: executor.submit(
                improve_file, problem, directory, get_model_path(history.directory, key), iterations
            )
            for problem, key in best.items()
        }
        return {problem: future.result() for problem, future in futures.items()}
