"""A restore among other changes of the root."""

import pytest
from msgspec.structs import replace

from dualgap.errors import ConflictError, StaleRequestError
from dualgap.protocol import api
from dualgap.protocol.records import ModelRecord, Root
from dualgap.protocol.snapshots import RestoreRoot, RestoreSource, check_restore, restore_root
from dualgap.protocol.transitions import record_response, require_recent_request

SOURCE = RestoreSource("id", "cluster", Root(datasets={"rows": "a"}, models={"b": ModelRecord(4)}))


def commit_request(root, request):
    return record_response(root, "request", 0, b"", request.list_changed_names())


def test_change_that_was_planned_before_a_restore_is_stale():
    root = commit_request(restore_root(Root(), SOURCE), RestoreRoot(SOURCE, 0))
    request = api.DeleteDataset("rows", request_id="deletion")
    with pytest.raises(StaleRequestError):
        require_recent_request(root, request)
    require_recent_request(root, replace(request, min_response_index=1))


def test_delayed_restore_does_not_undo_a_deletion():
    root = commit_request(Root(), api.DeleteDataset("rows"))
    with pytest.raises(StaleRequestError):
        require_recent_request(root, RestoreRoot(SOURCE, 0, request_id="restore"))


def test_restore_is_repeatable_until_the_next_command():
    root = restore_root(Root(models={"a": ModelRecord(9)}), SOURCE)
    root = commit_request(root, RestoreRoot(SOURCE, 0))
    assert check_restore(root, SOURCE) and root.models["a"].next_version == 9
    with pytest.raises(ConflictError, match="not empty"):
        check_restore(root, replace(SOURCE, backup_id="other"))
    with pytest.raises(ConflictError, match="not empty"):
        check_restore(record_response(root, "later", 0, b""), SOURCE)
