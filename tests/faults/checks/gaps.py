"""Promise 4: every reported gap bounds the suboptimality of the weights that readers download.

P(w) - P* <= gap follows from three checks: P(w) <= primal, dual <= P*, and primal - dual <= gap.
"""

import hashlib
import json
from collections import defaultdict
from collections.abc import Mapping
from pathlib import Path

import numpy as np

from tests.faults import reference
from tests.faults.checks.observations import Record, get_job_options, list_version_observations
from tests.faults.checks.report import Report
from tests.faults.history import History, get_model_path

# Covers the rounding error of the reference computation only.
MAX_DEFAULT_TARGET_GAP = 1e-4
RELATIVE_TOLERANCE = 1e-13
PROBLEM_DEFAULTS = {
    "datasets": (),
    "loss": "logistic",
    "l1": None,
    "l2": None,
    "fit_intercept": True,
}
VersionKey = tuple[str, int]


def get_job_files(history: History) -> dict[str, list[str]]:
    events = history.select_events("job_files")
    return {event.request["job_id"]: event.request["files"] for event in events}


def find_job_datasets(
    history: History, datasets: Mapping[str, Path]
) -> dict[str, reference.Dataset]:
    """Return the original files of each job that has all of them in datasets."""
    paths = dict(datasets) | {
        f"{path.parent.name}/{path.name}": path
        for directory in datasets.values()
        for path in reference.list_partitions(directory)
    }
    job_files, job_datasets = get_job_files(history), {}
    for job_id, options in get_job_options(history).items():
        names = job_files.get(job_id, options.get("datasets"))
        if names and paths.keys() >= set(names):
            files = (reference.list_partitions(paths[name]) for name in names)
            job_datasets[job_id] = reference.Dataset(sum(files, ()))
    return job_datasets


def check_gaps(
    history: History, datasets: Mapping[str, Path], use_optimum: bool, report: Report
) -> None:
    """datasets maps names to the original files. Jobs on other datasets get no recomputation."""
    options, job_files = get_job_options(history), get_job_files(history)
    job_datasets = find_job_datasets(history, datasets)
    evaluated: dict[VersionKey, Record] = {}
    for event, version in list_version_observations(history):
        if version["gap"] is not None:
            evaluated[version["model"], version["version"]] = version
        elif version["certified"]:
            report.add_violation("false_certificate", f"{event} returned {version}")
    model_paths = check_model_files(history, evaluated, report)
    by_problem: dict[str, dict[VersionKey, Record]] = defaultdict(dict)
    for key, version in evaluated.items():
        report.counts["gaps"] += 1
        if version["job"] not in options:
            report.add_violation("job_lost", f"no response describes the job of {version}")
            continue
        job_options = options[version["job"]]
        if not version["gap"] >= max(0, version["primal"] - version["dual"]):
            report.add_violation("gap_below_bounds", str(version))
        # The default target depends on the rows, and exceeds the maximum only for huge labels.
        target_gap = job_options.get("gap") or min(version["target_gap"], MAX_DEFAULT_TARGET_GAP)
        if version["certified"] != (version["gap"] <= target_gap):
            report.add_violation("false_certificate", f"{version} with options={job_options}")
        problem = {name: job_options.get(name, value) for name, value in PROBLEM_DEFAULTS.items()}
        problem["datasets"] = job_files.get(version["job"], problem["datasets"])
        by_problem[json.dumps(problem)][key] = version
    for problem_text, versions in by_problem.items():
        problem = json.loads(problem_text)
        # Every version of every job on this problem bounds the optimum from above.
        upper_bound = min(version["primal"] for version in versions.values())
        paths = {key: model_paths[key] for key in versions if key in model_paths}
        if paths and (dataset := job_datasets.get(versions[min(paths)]["job"])):
            recomputed = check_primals(dataset, problem, versions, paths, use_optimum, report)
            upper_bound = min(upper_bound, recomputed)
        for version in versions.values():
            if not version["dual"] <= upper_bound * (1 + RELATIVE_TOLERANCE):
                report.add_violation("dual_above_optimum", f"P* <= {upper_bound!r}, but {version}")


def check_primals(
    dataset: reference.Dataset,
    problem: Record,
    versions: dict[VersionKey, Record],
    paths: dict[VersionKey, Path],
    use_optimum: bool,
    report: Report,
) -> float:
    """Recompute P(w) for each downloaded version. Returns the least objective that was computed."""
    objective = reference.resolve_objective(problem, dataset.weight_sum)
    models = [read_model(path)[:2] for path in paths.values()]
    width = max(len(weights) for weights, _ in models)
    models = [(np.pad(weights, (0, width - len(weights))), bias) for weights, bias in models]
    values = reference.compute_objectives(dataset, objective, models)
    for key, value in zip(paths, values, strict=True):
        report.counts["recomputed_objectives"] += 1
        if not value * (1 - RELATIVE_TOLERANCE) <= versions[key]["primal"]:
            report.add_violation("primal_below_objective", f"P(w)={value!r}, but {versions[key]}")
    if use_optimum:
        optimum = reference.compute_optimum(dataset, objective, width)
        best_dual = max(version["dual"] for version in versions.values())
        report.measurements.setdefault("optima", []).append(
            problem | {"optimum": optimum, "optimum_minus_best_dual": optimum - best_dual}
        )
        values.append(optimum)
    return min(values)


def read_model(path: Path) -> tuple[np.ndarray, float, Record]:
    with np.load(path, allow_pickle=False) as arrays:
        return arrays["weights"], float(arrays["intercept"]), json.loads(str(arrays["metadata"]))


def check_model_files(
    history: History, evaluated: dict[VersionKey, Record], report: Report
) -> dict[VersionKey, Path]:
    """All downloads of a version hold the same bits and its certificate. Returns one file each."""
    paths: dict[VersionKey, Path] = {}
    digests: dict[VersionKey, tuple[bytes, float]] = {}
    for event in history.select_successes("download"):
        key = event.request["model"], event.request["version"]
        paths[key] = get_model_path(history.directory, event.response)
        weights, intercept, metadata = read_model(paths[key])
        digest = hashlib.sha256(weights.data).digest(), intercept
        if digests.setdefault(key, digest) != digest:
            report.add_violation("weights_changed", f"{event} differs from an earlier download")
        certificate, version = metadata["certificate"], evaluated.get(key)
        if (metadata["model"], metadata["version"]) != key or (
            certificate
            and version
            and any(certificate[name] != version[name] for name in ("gap", "primal", "manifest"))
        ):
            report.add_violation("wrong_model_file", f"{event} returned {metadata} for {version}")
    return paths
