"""Backups without a cluster. Each character of a text is a blob."""

import itertools

import pytest

from dualgap.client.backups import store as store_module
from dualgap.client.backups.store import BackupStore
from dualgap.protocol.records import Root
from dualgap.protocol.snapshots import Snapshot
from dualgap.storage.digests import compute_digest
from dualgap.storage.records import encode_record

_SEQUENCES = itertools.count(1)


@pytest.fixture
def store(tmp_path, monkeypatch):
    monkeypatch.setattr(store_module.os, "fsync", lambda _: None)
    return BackupStore(tmp_path / "backups")


def encode_blobs(text):
    return {compute_digest(item.encode() * 8): item.encode() * 8 for item in text}


def take_snapshot(
    text, cluster_ids=("a", ""), store_id="store", sequence=None, restored_id="", day=0
):
    root, blobs = encode_record(Root()), list(encode_blobs(text))
    sequence = sequence or next(_SEQUENCES)
    return Snapshot(*cluster_ids, day * 86_400.0, root, blobs, store_id, sequence, restored_id)


def copy_blobs(store, backup_id, snapshot, text, is_full=False):
    """Return whether the backup has begun."""
    files = store.list_reusable_files(backup_id, snapshot, is_full)
    manifest = store.begin_backup(backup_id, snapshot, list(filter(store.is_file_intact, files)))
    for key in manifest.blobs.items() if manifest else ():
        if key[1] == backup_id:
            store.write_blob(key, encode_blobs(text)[key[0]])
    return manifest is not None


def write_backup(store, text, is_full=False, is_completed=True, **options):
    backup_id, snapshot = store.create_backup_id(), take_snapshot(text, **options)
    if copy_blobs(store, backup_id, snapshot, text, is_full) and is_completed:
        return store.complete_backup(backup_id, snapshot)
    return None


def read_stored_text(store):
    return "".join(sorted(path.read_text()[0] for path in store.location.glob("blobs/*")))


def find_blob_path(store, character):
    (path,) = store.location.glob(f"blobs/{compute_digest(character.encode() * 8)}.*")
    return path
