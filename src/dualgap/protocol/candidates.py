"""The candidates of a job with a validation dataset: their order, and the choice of the best."""

from msgspec.structs import replace

from dualgap.model.objective import resolve_objective
from dualgap.protocol.records import Candidate, Job, JobOptions


def list_candidates(options: JobOptions, weight_sum: float) -> tuple[Candidate, ...]:
    """Return the distinct pairs of penalties, the strongest first and each near its predecessor."""
    candidates: dict[float, dict[float, Candidate]] = {}
    for l1 in options.l1_path or [options.l1]:
        for l2 in options.l2_path or [options.l2]:
            objective = resolve_objective(options.loss, l1, l2, options.fit_intercept, weight_sum)
            candidates.setdefault(objective.l1, {})[objective.l2] = Candidate(l1, l2)
    return tuple(
        candidates[l1][l2]
        for index, l1 in enumerate(sorted(candidates, reverse=True))
        for l2 in sorted(candidates[l1], reverse=index % 2 == 0)
    )


def get_candidate_options(options: JobOptions, candidate: Candidate) -> JobOptions:
    return replace(options, l1=candidate.l1, l2=candidate.l2, l1_path=(), l2_path=())


def record_holdout_loss(job: Job, holdout_loss: float) -> Job:
    """Add the result of the candidate at job.head."""
    version, candidates, index = job.evaluated_version, list(job.candidates), job.candidate_index
    assert version is not None
    candidates[index] = replace(
        candidates[index], holdout_loss=holdout_loss, gap=version.gap, rounds=version.round
    )
    job = replace(job, candidates=tuple(candidates), evaluated_version=None, is_validating=False)
    is_best = get_best_candidate(job) is candidates[index]
    return replace(job, best_version=version) if is_best else job


def get_best_candidate(job: Job) -> Candidate:
    """Of equal losses, the first has the stronger penalties."""
    return min(job.candidates[: job.candidate_index], key=lambda item: item.holdout_loss or 0.0)
