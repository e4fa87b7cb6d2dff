"""Checks --on-workers --replace of a client up to release 0.2.0, which reads no volume markers."""

from collections import defaultdict
from collections.abc import Collection

from dualgap.concurrency import gather_results
from dualgap.coordinator.term import Term
from dualgap.errors import InvalidInputError, LostRecordError, UnavailableError
from dualgap.node.worker_calls import create_operation_id, run_operation
from dualgap.protocol.api import AddPartitions
from dualgap.protocol.records import Dataset, Partition
from dualgap.protocol.worker_operations import FileListing, ListWorkerFiles


async def find_lost_identities(term: Term, request: AddPartitions) -> set[str]:
    """Return the partitions that request deletes, and whose files were on a lost volume."""
    root, members = term.writer.root, term.membership.members
    is_new = request.dataset in root.datasets and request.request_id not in root.responses
    if request.retries_conflicts or request.kept_identities is None or not is_new:
        return set()
    try:
        dataset = await term.reader.read_dataset(root, request.dataset)
    except LostRecordError:  # The request's handler commits this refusal.
        return set()
    volumes = dataset.listing_history.volumes if dataset.listing_history else {}
    deleted = _list_checked_deletions(dataset, request)
    origins = {part.identity: dataset.origins.get(part.identity, ()) for part in deleted}
    required_workers = set(filter(volumes.get, root.file_workers)) - set(root.drained_nodes)
    assigned = defaultdict(list)
    for origin in (origin for files in origins.values() for origin in files):
        for node_id in origin.workers:
            if node_id in members and term.membership.is_live(members[node_id]):
                assigned[node_id].append(origin)
        absent = required_workers.intersection(origin.workers)
        if absent and assigned.keys().isdisjoint(origin.workers):
            raise UnavailableError(
                f"--replace needs worker {min(absent)!r} to confirm the removal of {origin.name}"
            )

    async def check_files(node_id: str) -> FileListing:
        listing = ListWorkerFiles(
            create_operation_id(), (), node_id, tuple(assigned[node_id]), volumes.get(node_id, ())
        )
        return await run_operation(term.context.network, [members[node_id].identity], listing, 0.0)

    listings = dict(zip(assigned, await gather_results(map(check_files, assigned)), strict=True))
    present = {file.fingerprint for listing in listings.values() for file in listing.origins}
    lost = set[str]()
    for node_id, listing in listings.items():
        if listing.lost_mount_points:
            lost |= {file.fingerprint for file in assigned[node_id]} - set(listing.removed_files)
    return {
        identity
        for identity, files in origins.items()
        if any(file.fingerprint in lost for file in files)
        and not any(file.fingerprint in present for file in files)
    }


def refuse_unproven_deletions(
    dataset: Dataset, request: AddPartitions, lost_identities: Collection[str]
) -> None:
    """Also apply the result of the last listing by a later release."""
    unproven = set(lost_identities)
    if dataset.listing_history:
        unproven.update(dataset.listing_history.unproven_identities)
    for partition in _list_checked_deletions(dataset, request):
        if partition.identity in unproven:
            raise InvalidInputError(
                f"--replace would delete partition {partition.name!r}, whose file may have been "
                "lost; upgrade this client, or use `dataset delete --partition` first"
            )


def _list_checked_deletions(dataset: Dataset, request: AddPartitions) -> list[Partition]:
    """Return none if the client read the files, as the added partitions show, or else the kept."""
    if request.retries_conflicts or request.kept_identities is None:
        return []
    identities = set(request.kept_identities)
    kept = [part for part in dataset.partitions if part.identity in identities]
    if all(part.volume_id is None for part in request.partitions or kept):
        return []
    return [part for part in dataset.partitions if part.identity not in identities]
