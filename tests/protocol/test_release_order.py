"""`promote --if-newer` after the loss of a plan."""

from types import SimpleNamespace

import pytest

from dualgap.protocol.records import Dataset, ModelRecord, Version
from dualgap.protocol.release_order import is_newer
from tests.protocol.window_support import HOUR, create_hours


def create_version(number, manifest):
    return Version("model", number, "job", 1, manifest, 1e-4, 1.0, 1, 1e9, certified=True)


@pytest.mark.parametrize(("last_hour", "expected"), [(2, False), (3, True)])
def test_rollback_holds_if_only_the_withdrawn_plan_is_lost(last_hour, expected):
    specification = SimpleNamespace(event_time=SimpleNamespace(resolution=HOUR))
    files = tuple(create_hours(range(last_hour + 1)))
    rows = {"good": Dataset(specification, files[:2]), "new": Dataset(specification, files)}
    versions = tuple(map(create_version, (1, 2, 3), ("good", "lost", "good")))
    record = ModelRecord(4, versions, last_release=2, last_release_time=2 * HOUR)
    assert is_newer(create_version(9, "new"), record, rows) == expected


def test_release_of_a_deleted_model_blocks_no_new_rows():
    specification = SimpleNamespace(event_time=SimpleNamespace(resolution=HOUR))
    files = tuple(create_hours(range(3)))
    rows = {"first": Dataset(specification, files[:2]), "new": Dataset(specification, files)}
    record = ModelRecord(4, (create_version(3, "first"),), last_release_time=100 * HOUR)
    assert is_newer(create_version(9, "new"), record, rows)
