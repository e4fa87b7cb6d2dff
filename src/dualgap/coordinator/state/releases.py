"""Reads the training rows that `promote --if-newer` compares."""

from dualgap.coordinator.state.references import PlanReference
from dualgap.coordinator.state.root_writer import Transition
from dualgap.coordinator.state.term import Term
from dualgap.errors import MissingBlobError, UnavailableError
from dualgap.protocol import transitions
from dualgap.protocol.api import PromoteVersion
from dualgap.protocol.records import Dataset
from dualgap.protocol.release_order import find_release_time, is_newer, list_compared_versions
from dualgap.runtime.concurrency import gather_results, run_blocking
from dualgap.storage.digests import Digest

READ_TIMEOUT = 20.0


async def plan_release(term: Term, request: PromoteVersion) -> Transition:
    """No other change may run meanwhile. A version whose plan is lost is not compared."""
    root, wall_time = term.writer.root, term.context.get_wall_time()
    source = transitions.get_certified_version(root, request.source_model, request.selector)
    record = transitions.get_model(root, request.model)
    rows: dict[Digest, Dataset] = {}

    async def read_rows(digest: Digest) -> None:
        try:
            manifest = await term.blobs.get_record(digest, PlanReference, READ_TIMEOUT)
            # The plans of every release have the fields of a dataset.
            rows[digest] = await term.blobs.get_record(manifest.plan, Dataset, READ_TIMEOUT)
        except MissingBlobError as error:
            if term.is_error_transient(error):
                raise UnavailableError(str(error)) from error

    digests = dict.fromkeys(item.manifest for item in (source, *list_compared_versions(record)))
    await gather_results(map(read_rows, filter(None, digests)))
    if not await run_blocking(is_newer, source, record, rows):
        return lambda root: root
    own_rows = rows.get(source.manifest)
    rows_time = await run_blocking(find_release_time, own_rows, wall_time) if own_rows else None
    return lambda root: transitions.release_version(
        root, request.model, source, wall_time, rows_time
    )
