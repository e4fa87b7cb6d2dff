"""An old client's replacement whose worker dies between the listing and the commit."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from dualgap.coordinator.old_replacements import find_lost_identities
from dualgap.errors import UnavailableError


def check_replacement(file_workers, drained_nodes):
    deleted, kept = Mock(identity="deleted"), Mock(identity="kept")
    dataset = Mock(partitions=(deleted, kept), origins={"deleted": (Mock(workers=("worker",)),)})
    dataset.listing_history.volumes = {"worker": (Mock(),)}
    term = Mock()
    term.membership.members = {}
    term.reader.read_dataset = AsyncMock(return_value=dataset)
    term.writer.root = Mock(
        datasets={"window": ""},
        responses={},
        file_workers=file_workers,
        drained_nodes=drained_nodes,
    )
    request = Mock(
        dataset="window", retries_conflicts=False, kept_identities=("kept",), partitions=()
    )
    return asyncio.run(find_lost_identities(term, request))


def test_deletion_waits_for_an_absent_worker():
    with pytest.raises(UnavailableError, match="worker 'worker'"):
        check_replacement(("worker",), ())


def test_deletion_does_not_wait_for_a_drained_or_expired_worker():
    assert check_replacement(("worker",), ("worker",)) == check_replacement((), ()) == set()
