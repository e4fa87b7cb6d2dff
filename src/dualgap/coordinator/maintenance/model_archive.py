"""Moves the records of deleted models out of the root, which every commit rewrites, and back.

No other change of a model without an active job may run during a call.
"""

from typing import Any

from msgspec.structs import replace

from dualgap.coordinator.state.term import Term
from dualgap.errors import LostRecordError
from dualgap.protocol.api import Change
from dualgap.protocol.records import ModelArchive, Root

MAX_UNARCHIVED_MODEL_COUNT = 64


async def archive_models(term: Term) -> None:
    """The record of a model that never had a version stays as long as its metrics show its job."""
    root = term.writer.root
    records = {name: record for name, record in root.models.items() if not record.versions}
    if len(records) <= MAX_UNARCHIVED_MODEL_COUNT:
        return
    for job in await term.reader.read_archived_jobs(root) + root.jobs:
        name = job.options.model
        if name in records and (job.is_active or not records[name].has_deleted_job):
            del records[name]
    if len(records) <= MAX_UNARCHIVED_MODEL_COUNT:
        return
    archive = ModelArchive({})
    try:
        if root.model_archive:
            archive = await term.reader.read_record(root.model_archive, ModelArchive)
    except LostRecordError:  # It may become readable again.
        return
    with term.writer.hold_write_sequence() as write_sequence:
        digest = await term.put_record(ModelArchive(archive.models | records), write_sequence)

        def remove_records(root: Root) -> Root:
            models = {name: record for name, record in root.models.items() if name not in records}
            return replace(root, models=models, model_archive=digest)

        await term.writer.commit_change(remove_records, write_sequence)


async def restore_models(term: Term, request: Change[Any]) -> None:
    """Return the archived records of the models that request names to the root."""
    root = term.writer.root
    names = [name for kind, name in request.list_accessed_names() if kind == "model"]
    if names := [name for name in names if name not in root.models]:
        archived = await term.reader.read_archived_models(root)
        if records := {name: archived[name] for name in names if name in archived}:
            await term.writer.commit_change(
                lambda root: replace(root, models=root.models | records)
            )
