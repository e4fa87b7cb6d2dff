"""Removes the references to a lost job archive or round history, which no command can name."""

import logging

from msgspec.structs import replace

from dualgap.coordinator.term import Term
from dualgap.errors import LostRecordError
from dualgap.node.committed_state import RECORD_TIMEOUT
from dualgap.protocol.records import Job, JobArchive, RoundHistory
from dualgap.storage.blob_messages import ProtectedStamps
from dualgap.storage.digests import Digest
from dualgap.storage.durability import DurabilityCheck

logger = logging.getLogger(__name__)


async def remove_lost_job_records(term: Term) -> None:
    """The archive must not change during this call."""
    root = term.writer.root
    archive, archived_jobs = root.job_archive, await term.reader.read_archived_jobs(root)
    references = [archive, *(job.history for job in archived_jobs + root.jobs)]
    digests = list(filter(None, references))
    check = DurabilityCheck(term.blobs.network, term.blobs.server_set, ProtectedStamps(0), digests)
    lost: set[Digest] = set()

    def remove_histories(jobs: tuple[Job, ...]) -> tuple[Job, ...]:
        return tuple(replace(job, history=None) if job.history in lost else job for job in jobs)

    with term.writer.hold_stamp() as stamp:
        for digest in await check.find_lost_blobs():
            record_type = JobArchive if digest == archive else RoundHistory
            try:
                cached_record = await term.reader.read_record(digest, record_type)
                await term.blobs.put_record(cached_record, stamp, RECORD_TIMEOUT)
            except LostRecordError:
                lost.add(digest)
        if not lost:
            return
        if archive in lost:
            archive = None
        elif (jobs := remove_histories(archived_jobs)) != archived_jobs:
            archive = await term.blobs.put_record(JobArchive(jobs), stamp, RECORD_TIMEOUT)
        await term.writer.commit_change(
            lambda root: replace(root, jobs=remove_histories(root.jobs), job_archive=archive), stamp
        )
    logger.warning("lost_job_records_removed digests=%s", sorted(lost))
