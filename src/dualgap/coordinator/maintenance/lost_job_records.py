"""Removes the references to a lost job archive or round history, which no command can name."""

import logging

from msgspec.structs import replace

from dualgap.checkpoints.committed_state import RECORD_TIMEOUT
from dualgap.coordinator.state.term import Term
from dualgap.errors import LostRecordError
from dualgap.protocol.records import Job, JobArchive, RoundHistory
from dualgap.storage.blob_messages import ProtectedWriteSequences
from dualgap.storage.digests import Digest
from dualgap.storage.durability import DurabilityCheck

logger = logging.getLogger(__name__)


async def remove_lost_job_records(term: Term) -> None:
    """The archive must not change during this call."""
    root = term.writer.root
    archive, archived_jobs = root.job_archive, await term.reader.read_archived_jobs(root)
    references = [archive, *(job.history for job in archived_jobs + root.jobs)]
    digests = list(filter(None, references))
    check = DurabilityCheck(
        term.blobs.network, term.blobs.server_set, ProtectedWriteSequences(0), digests
    )
    lost: set[Digest] = set()

    def remove_histories(jobs: tuple[Job, ...]) -> tuple[Job, ...]:
        return tuple(replace(job, history=None) if job.history in lost else job for job in jobs)

    with term.writer.hold_write_sequence() as write_sequence:
        for digest in await check.find_lost_blobs():
            record_type = JobArchive if digest == archive else RoundHistory
            try:
                cached_record = await term.reader.read_record(digest, record_type)
                await term.blobs.put_record(cached_record, write_sequence, RECORD_TIMEOUT)
            except LostRecordError:
                lost.add(digest)
        if not lost:
            return
        if archive in lost:
            archive = None
        elif (jobs := remove_histories(archived_jobs)) != archived_jobs:
            archive = await term.blobs.put_record(JobArchive(jobs), write_sequence, RECORD_TIMEOUT)
        await term.writer.commit_change(
            lambda root: replace(root, jobs=remove_histories(root.jobs), job_archive=archive),
            write_sequence,
        )
    logger.warning("lost_job_records_removed digests=%s", sorted(lost))
