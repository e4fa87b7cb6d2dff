"""Exempts stored partitions from the check for shared rows, as `import --append` does for files."""

from collections.abc import Sequence

from msgspec.structs import replace

from dualgap.client.datasets.deletions import select_partitions
from dualgap.client.datasets.import_lease import RenewedLease, run_with_lease
from dualgap.client.datasets.row_identities import wait_for_row_identities
from dualgap.client.session.connection import Connection
from dualgap.protocol.api import AddPartitions, GetDataset
from dualgap.protocol.duplicates import remove_duplicates
from dualgap.protocol.records import Partition


async def accept_overlap(
    connection: Connection, name: str, selectors: Sequence[str] | None
) -> tuple[Partition, ...]:
    """Return the exempted partitions. Without selectors, all are. Equal ones still count once."""
    accepted: tuple[Partition, ...] = ()

    async def commit_exemptions(lease: RenewedLease) -> None:
        async def plan_change() -> AddPartitions:
            nonlocal accepted
            dataset = await connection.send_read(GetDataset(name))
            selected = {
                part.identity
                for item in selectors or ()
                for part in select_partitions(dataset, item)
            }
            accepted = tuple(
                replace(part, is_appended=True)
                for part in remove_duplicates(dataset.partitions)
                if selectors is None or part.identity in selected
            )
            return AddPartitions(name, dataset.specification, accepted, lease.write_sequence)

        await connection.send_planned_change(plan_change)

    await wait_for_row_identities(connection, [name])
    await run_with_lease(connection, commit_exemptions)
    return accepted
