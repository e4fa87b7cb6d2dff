"""Which backups remain despite short listings, damaged files and overlapping commands."""

import contextlib
import itertools
import shutil
from pathlib import Path

import pytest

from dualgap.client.backups import store as store_module
from dualgap.client.backups.store import BackupStore
from dualgap.errors import ConflictError, DualgapError, InvalidInputError
from tests.client.backups.support import (
    copy_blobs,
    encode_blobs,
    find_blob_path,
    read_stored_text,
    take_snapshot,
    write_backup,
)
from tests.client.backups.support import store as store
from tests.known_issues import KnownIssueError, mark_known_issue

RELEASED_BACKUP = Path(__file__).parents[2] / "compatibility/fixtures/0.4.0/backups.tar.xz"
OMISSIONS = {
    "all": lambda files: [],
    "last_page": lambda files: files[: len(files) // 2],
    "first_page": lambda files: files[len(files) // 2 :],
    "marker": lambda files: [
        file for file in files if "00000003" not in file[0][0] or "json" in file[0][0]
    ],
    "backup": lambda files: [file for file in files if "00000003" not in file[0][0]],
}


def corrupt_file(path):
    path.write_bytes(path.read_bytes()[:-1] + b"?")


def verify_backups(store, backups):
    assert [store.verify_backup(backup.backup_id) for backup in backups] == backups


@contextlib.contextmanager
def shorten_listings(store, omission, indices):
    list_files, counter = store._list_files, itertools.count()

    def list_some_files(directory_name):
        files = sorted(list_files(directory_name), key=lambda file: file[0][0])
        return OMISSIONS[omission](files) if next(counter) in indices else files

    with pytest.MonkeyPatch.context() as patch, contextlib.suppress(DualgapError):
        patch.setattr(store, "_list_files", list_some_files)
        yield


@pytest.mark.parametrize("omission", OMISSIONS)
@pytest.mark.parametrize("keep_last", [1, 2, 3, 7])
def test_short_listings_delete_no_retained_backup(store, tmp_path, omission, keep_last):
    backups = [write_backup(store, text) for text in ("abz", "bcz", "cdz", "dez")]
    for start, length in itertools.product(range(8), [1, 2, 3, 100]):
        copy = BackupStore(shutil.copytree(store.location, tmp_path / f"{start}-{length}"))
        with shorten_listings(copy, omission, range(start, start + length)):
            copy.prune_backups(keep_last)
        verify_backups(copy, backups[-keep_last:])


@pytest.mark.parametrize("start", range(7))
@pytest.mark.parametrize("length", [1, 2, 3, 100])
def test_backup_during_empty_listings_is_the_newest_or_fails(store, start, length):
    backups = [write_backup(store, text) for text in ("ab", "bc")]
    with shorten_listings(store, "all", range(start, start + length)):
        if backup := write_backup(store, "cd"):
            backups.append(backup)
    verify_backups(store, backups)
    assert store.verify_backup(None).backup_id >= max(item.backup_id for item in backups)
    assert sorted(backups, key=lambda item: item.backup_id) == backups


@pytest.mark.parametrize("suffix", ["0" * 16, "f" * 16])
def test_backup_that_pauses_after_its_snapshot_does_not_become_the_newest(store, suffix):
    backup_id, snapshot = f"00000001-{suffix}", take_snapshot("a")
    later = write_backup(store, "b")
    if copy_blobs(store, backup_id, snapshot, "a"):
        store.complete_backup(backup_id, snapshot)
    store.prune_backups(1)
    assert store.list_backups() == [later]


def test_backup_that_pauses_before_its_snapshot_needs_a_new_id(store):
    backup_id = store.create_backup_id()
    backups = [write_backup(store, text) for text in "ab"]
    assert not copy_blobs(store, backup_id, take_snapshot("c"), "c")
    assert store.list_backup_ids("json") == [backup.backup_id for backup in backups]


def test_cluster_whose_directories_were_restored_continues_its_backups(store):
    write_backup(store, "ab", sequence=100)
    assert write_backup(store, "a", sequence=50) == store.verify_backup(None)


def test_each_store_of_a_cluster_prunes_only_its_own_backups(store, caplog):
    originals = [write_backup(store, text) for text in ("ab", "bc")]
    copies = [write_backup(store, text, store_id="copy") for text in ("bx", "by")]
    assert store.prune_backups(1) == [copies[0].backup_id]
    assert all(backup.backup_id in caplog.text for backup in originals)
    verify_backups(store, [*originals, copies[1]])
    newest = write_backup(store, "cd")
    assert store.prune_backups(2) == [originals[0].backup_id]
    verify_backups(store, [originals[1], copies[1], newest])
    assert read_stored_text(store) == "bccdy"


@pytest.mark.parametrize("omission", OMISSIONS)
def test_short_listing_deletes_no_backup_of_another_history(store, tmp_path, omission):
    backups = [write_backup(store, text) for text in "abc"]
    write_backup(store, "d", store_id="copy")
    for index in range(8):
        copy = BackupStore(shutil.copytree(store.location, tmp_path / str(index)))
        with shorten_listings(copy, omission, [index]):
            copy.prune_backups(1)
        verify_backups(copy, backups[-1:])


def test_default_restore_is_refused_until_one_history_remains(store):
    former, current = write_backup(store, "a"), write_backup(store, "b", store_id="replaced")
    with pytest.raises(ConflictError, match=f"--backup .*{current.backup_id}.*{former.backup_id}"):
        store.require_single_history()
    for path in store.location.glob(f"manifests/{former.backup_id}.*"):
        path.unlink()
    store.require_single_history()
    store.prune_backups(1)
    assert read_stored_text(store) == "b"


@pytest.mark.parametrize("restored_index, deleted_count", [(0, 0), (1, 2)])
def test_restored_cluster_prunes_a_predecessor_only_without_later_backups(
    store, restored_index, deleted_count
):
    backup_ids = [write_backup(store, text).backup_id for text in "ab"]
    write_backup(store, "c", cluster_ids=("b", "a"), restored_id=backup_ids[restored_index], day=14)
    assert store.prune_backups(1) == backup_ids[:deleted_count]
    assert write_backup(store, "d") == store.verify_backup(None)


def test_original_continues_after_the_backup_of_an_upgraded_copy(store):
    write_backup(store, "ab", store_id="")
    write_backup(store, "a", store_id="copy")
    assert write_backup(store, "ab") == store.verify_backup(None)


@pytest.mark.parametrize("is_restored", [False, True])
def test_copy_retains_the_backup_that_it_appears_to_continue(store, is_restored):
    """The original makes a backup every week, and the copy every day."""
    store_id = "store" if is_restored else ""
    originals = [write_backup(store, "ab", store_id=store_id)]
    restored = {"cluster_ids": ("b", "a"), "restored_id": originals[0].backup_id}
    copies = []
    for day in range(1, 22):
        if day % 7 == 0:
            originals.append(write_backup(store, "ab", store_id=store_id, day=day))
        options = restored if is_restored else {}
        copies.append(write_backup(store, "ac", store_id="copy", day=day, **options).backup_id)
        assert store.prune_backups(1) == copies[-2:-1]
        verify_backups(store, originals)


def test_copy_with_the_same_store_id_retains_backups_of_later_states(store):
    originals = [write_backup(store, text, sequence=20 + i) for i, text in enumerate(["ab", "ac"])]
    copy = write_backup(store, "ad", sequence=10)
    assert store.prune_backups(1) == []
    write_backup(store, "ad", sequence=11)
    assert store.prune_backups(1) == [copy.backup_id]
    verify_backups(store, originals)
    with pytest.raises(ConflictError, match="2 histories"):
        store.require_single_history()
    write_backup(store, "ac", sequence=22)
    assert store.prune_backups(1) == [item.backup_id for item in originals]
    assert read_stored_text(store) == "acd"


@mark_known_issue("copy-with-equal-addresses-prunes-backups")
def test_busy_copy_with_the_same_store_id_retains_the_original(store):
    write_backup(store, "ab", sequence=20)
    write_backup(store, "ad", sequence=30)
    if deleted_ids := store.prune_backups(1):
        raise KnownIssueError(f"the copy has deleted {deleted_ids}")


def test_warning_lists_an_incomplete_backup_that_retains_files(store, caplog):
    first = write_backup(store, "ab")
    write_backup(store, "ab", is_completed=False)
    write_backup(store, "a", cluster_ids=("b", "a"), restored_id=first.backup_id)
    store.prune_backups(1)
    for backup_id in caplog.text.rpartition("backups=")[2].strip().split(","):
        for path in store.location.glob(f"manifests/{backup_id}.*"):
            path.unlink()
    store.prune_backups(1)
    assert read_stored_text(store) == "a"


def test_only_one_of_two_clusters_completes_a_first_backup(store):
    backup_id, snapshot = store.create_backup_id(), take_snapshot("a", cluster_ids=("b", ""))
    assert copy_blobs(store, backup_id, snapshot, "a")
    write_backup(store, "b")
    with pytest.raises(ConflictError, match="another cluster"):
        store.complete_backup(backup_id, snapshot)


@pytest.mark.parametrize("earlier_text", ["", "a"])
def test_backup_that_completes_during_a_pruning_is_retained(store, monkeypatch, earlier_text):
    backups = [write_backup(store, text) for text in earlier_text]
    backup_id, snapshot = store.create_backup_id(), take_snapshot("b")
    assert copy_blobs(store, backup_id, snapshot, "b")
    backups.append(write_backup(store, "c"))
    list_blob_sizes = store.list_blob_sizes

    def complete_and_list():
        monkeypatch.setattr(store, "list_blob_sizes", list_blob_sizes)
        backups.insert(-1, store.complete_backup(backup_id, snapshot))
        return list_blob_sizes()

    monkeypatch.setattr(store, "list_blob_sizes", complete_and_list)
    assert store.prune_backups(2) == []
    assert store.list_backups() == backups


@pytest.mark.parametrize("text", ["ab", "abc"])
def test_corrupt_newest_backup_replaces_no_other(store, text):
    first = write_backup(store, "a")
    write_backup(store, "ab"), write_backup(store, text)
    corrupt_file(find_blob_path(store, text[-1]))
    with pytest.raises(InvalidInputError, match="is corrupt"):
        store.prune_backups(1)
    verify_backups(store, [first])


@pytest.mark.parametrize("damage_file", [corrupt_file, Path.unlink])
@pytest.mark.parametrize("is_manifest", [False, True])
def test_damaged_backup_does_not_count_as_retained(store, damage_file, is_manifest):
    backups = [write_backup(store, text) for text in ("az", "bz", "cz", "dz")]
    manifest_path = store.location / "manifests" / f"{backups[2].backup_id}.json"
    damage_file(manifest_path if is_manifest else find_blob_path(store, "c"))
    assert store.prune_backups(2) == [backups[0].backup_id]
    verify_backups(store, backups[1::2])
    write_backup(store, "ez")
    assert store.prune_backups(2) == [backup.backup_id for backup in backups[1:3]]
    assert read_stored_text(store) == "dez"


def test_pruning_reads_only_the_files_that_a_deleted_backup_lacks(store, monkeypatch):
    write_backup(store, "abc"), write_backup(store, "bcd")
    paths, read_file = [], store_module._read_file
    monkeypatch.setattr(
        store_module, "_read_file", lambda path: paths.append(path) or read_file(path)
    )
    store.prune_backups(1)
    assert [path for path in paths if path.parent.name == "blobs"] == [find_blob_path(store, "d")]


def test_cancellation_frees_only_the_files_of_incomplete_backups(store):
    write_backup(store, "ax", is_completed=False)
    backup = write_backup(store, "ab")
    backup_id, snapshot = store.create_backup_id(), take_snapshot("bc")
    assert copy_blobs(store, backup_id, snapshot, "bc")
    store.cancel_incomplete_backups()
    assert store.complete_backup(backup_id, snapshot) is None
    assert (store.list_backups(), read_stored_text(store)) == ([backup], "ab")


def test_file_that_a_cancelled_backup_writes_later_is_pruned(store):
    write_backup(store, "a")
    ((digest, content),) = encode_blobs("x").items()
    store.write_blob((digest, f"00000002-{'f' * 16}"), content)
    write_backup(store, "a")
    store.prune_backups(1)
    assert read_stored_text(store) == "a"


def test_backup_of_format_version_1_is_continued_and_pruned(store):
    shutil.unpack_archive(RELEASED_BACKUP, store.location, filter="data")
    released = store.verify_backup(None)
    manifest = store.read_manifest(released.backup_id)
    day = manifest.created_at // 86_400 + 15
    backup = write_backup(store, "a", cluster_ids=(manifest.cluster_id, ""), day=day)
    assert store.prune_backups(2) == []
    verify_backups(store, [released, backup])
    assert store.prune_backups(1) == [released.backup_id] and read_stored_text(store) == "a"
