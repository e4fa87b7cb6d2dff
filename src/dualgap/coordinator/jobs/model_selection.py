"""Evaluates a job's certified candidate on its validation dataset, and moves on to the next."""

from msgspec.structs import replace

from dualgap.coordinator.jobs.job_planning import write_initial_manifest
from dualgap.coordinator.state.term import Term
from dualgap.operations.dataset_evaluation import evaluate_dataset
from dualgap.protocol import candidates, transitions
from dualgap.protocol.records import Dataset, Job, Root

# The job queue repeats a failed validation with the workers that are available by then.
RETRY_TIMEOUT = 1.0


async def validate_candidate(term: Term, job: Job) -> None:
    """Only the commit at the end has an effect, so a new leader can repeat this."""
    options, version, name = job.options, job.evaluated_version, job.options.validation_dataset
    assert version is not None
    assert name is not None
    datasets = {
        key: await term.reader.read_record(digest, Dataset) for key, digest in job.datasets.items()
    }
    workers = list(term.membership.list_available_nodes("worker").values())
    metrics, _ = await evaluate_dataset(
        term.blobs,
        workers,
        version,
        name,
        datasets[name],
        RETRY_TIMEOUT,
        cached_keys=term.list_cached_keys(),
        is_validated=True,
    )
    head = None
    with term.writer.hold_write_sequence() as write_sequence:
        if remaining := job.candidates[job.candidate_index + 1 :]:
            options = candidates.get_candidate_options(options, remaining[0])
            head, _ = await write_initial_manifest(
                term, options, datasets, version, write_sequence, is_admitted=True
            )
        seconds, now = term.get_elapsed_seconds(job), term.context.get_wall_time()

        def end_candidate(root: Root) -> Root:
            current = transitions.get_job_at(root, options.job_id, job.head, is_validating=True)
            loss = metrics.sums.loss_sum / metrics.sums.weight_sum
            current = candidates.record_holdout_loss(current, loss)
            if head is None:
                return _publish_best_candidate(root, current, seconds, now)
            current = replace(current, head=head, elapsed_seconds=seconds)
            return transitions.replace_job(root, current)

        await term.writer.commit_change(end_candidate, write_sequence)


def _publish_best_candidate(root: Root, job: Job, elapsed_seconds: float, now: float) -> Root:
    """End job, the result of the last record_holdout_loss, with the model's next version."""
    assert job.best_version is not None
    root = transitions.publish_version(root, job.options.model, job.best_version, now)
    version = transitions.get_version(root, job.options.model, "latest")
    best = candidates.get_best_candidate(job)
    l2 = "1/n" if best.l1 is None and best.l2 is None else best.l2
    reason = f"l1={best.l1 or 0} and l2={l2 or 0} have the smallest holdout loss"
    root = transitions.replace_job(root, replace(job, evaluated_version=version))
    return transitions.finish_job(root, job.options.job_id, "certified", reason, elapsed_seconds)
