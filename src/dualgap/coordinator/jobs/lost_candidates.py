"""Trains the candidates of a penalty selection again if weights that it needs are lost."""

import logging

from msgspec.structs import replace

from dualgap.coordinator.jobs.job_planning import write_initial_manifest
from dualgap.coordinator.jobs.lost_state import find_intact_weights
from dualgap.coordinator.state.term import Term
from dualgap.protocol import transitions
from dualgap.protocol.candidates import get_candidate_options
from dualgap.protocol.records import Candidate, Dataset, Job, Root, Version

logger = logging.getLogger(__name__)


async def discard_lost_candidates(term: Term, job: Job) -> bool:
    """Return whether the job, whose validation has failed, continues with a lost candidate.

    The job retains no candidate besides the best and the current one, so a loss of the best repeats
    the whole selection.
    """

    async def is_lost(version: Version | None) -> bool:
        return version is not None and not await find_intact_weights(term.blobs, version.weights)

    if await is_lost(job.best_version):
        index, best = 0, None
    elif await is_lost(job.evaluated_version):
        index, best = job.candidate_index, job.best_version
    else:
        return False
    repeated = tuple(Candidate(item.l1, item.l2) for item in job.candidates[index:])
    options = get_candidate_options(job.options, repeated[0])
    datasets = {
        key: await term.reader.read_record(digest, Dataset) for key, digest in job.datasets.items()
    }
    with term.writer.hold_write_sequence() as write_sequence:
        head, _ = await write_initial_manifest(
            term, options, datasets, best, write_sequence, is_admitted=True
        )

        def repeat_candidates(root: Root) -> Root:
            current = replace(
                transitions.get_job_at(root, options.job_id, job.head, is_validating=True),
                head=head,
                candidates=job.candidates[:index] + repeated,
                best_version=best,
                evaluated_version=None,
                is_validating=False,
            )
            return transitions.replace_job(root, current)

        await term.writer.commit_change(repeat_candidates, write_sequence)
    logger.warning("lost_state_discarded job=%s candidate_index=%d", options.job_id, index)
    return True
