"""Backups and prunings of one location, interrupted and interleaved at every file operation."""

import contextlib
import json
import random
import stat
import threading

import pytest

from dualgap.client.backups import store as store_module
from dualgap.client.backups.store import BackupStore
from dualgap.errors import ConflictError, FormatVersionError, InvalidInputError, NotFoundError
from tests.client.backups.support import find_blob_path, read_stored_text, write_backup
from tests.client.backups.support import store as store


def test_pruning_erases_the_blobs_that_only_deleted_backups_have(store):
    backups = [write_backup(store, text) for text in ("abc", "bcd", "cde")]
    assert [backup.copied_byte_count for backup in backups] == [24, 8, 8]
    other_file = store.location / "manifests" / "notes.txt"
    other_file.touch()
    assert store.prune_backups(2) == [backups[0].backup_id]
    assert (store.list_backups(), read_stored_text(store)) == (backups[1:], "bcde")
    assert other_file.exists() and stat.S_IMODE(store.location.stat().st_mode) == 0o700
    with pytest.raises(InvalidInputError, match="keep_last=0"):
        store.prune_backups(0)


def test_interrupted_backup_is_resumed_and_then_pruned(store):
    write_backup(store, "abx", is_completed=False)
    with pytest.raises(NotFoundError, match="no complete backup"):
        store.verify_backup(None)
    find_blob_path(store, "b").write_text("b")
    assert write_backup(store, "abc").copied_byte_count == 16
    write_backup(store, "cd", is_completed=False)
    assert store.prune_backups(1) == [] and read_stored_text(store) == "abcd"


def test_every_damaged_file_is_detected(store):
    write_backup(store, "ab")
    for path in filter(lambda path: path.is_file(), list(store.location.rglob("*"))):
        content = path.read_bytes()
        changed = [
            content[:index] + bytes([content[index] ^ mask]) + content[index + 1 :]
            for index in range(len(content))
            for mask in (1, 128)
        ]
        for damaged in [None, *changed, *[content[:-1]] * bool(content)]:
            path.unlink() if damaged is None else path.write_bytes(damaged)
            with pytest.raises(InvalidInputError):
                store.verify_backup(None)
        path.write_bytes(content)
    assert store.verify_backup(None).blob_count == 2


def test_damaged_newest_backup_replaces_no_other(store):
    first, _ = write_backup(store, "a"), write_backup(store, "b")
    find_blob_path(store, "b").unlink()
    for operation in lambda: store.prune_backups(1), lambda: store.verify_backup(None):
        with pytest.raises(NotFoundError, match="is incomplete"):
            operation()
    assert store.list_backups() == [store.verify_backup(first.backup_id)] == [first]


def test_full_backup_replaces_a_corrupt_file(store):
    write_backup(store, "ab")
    find_blob_path(store, "a").write_text("x" * 8)
    assert write_backup(store, "ab", is_full=True).copied_byte_count == 16
    assert write_backup(store, "abc") == store.verify_backup(None)


def test_location_belongs_to_one_cluster_and_its_restored_successor(store):
    write_backup(store, "ab")
    with pytest.raises(ConflictError, match="another cluster"):
        write_backup(store, "", cluster_ids=("b", ""))
    assert write_backup(store, "ab", cluster_ids=("b", "a")).copied_byte_count == 0
    assert write_backup(store, "ab") == store.verify_backup(None)


def test_later_format_is_neither_read_nor_changed(store):
    write_backup(store, "a")
    path = store.location / "manifests" / f"{write_backup(store, 'b').backup_id}.json"
    path.write_text(json.dumps({"format_version": 3}))
    for operation in lambda: write_backup(store, "c"), lambda: store.prune_backups(1):
        with pytest.raises(FormatVersionError, match="format_version=3"):
            operation()
    assert read_stored_text(store) == "ab"


class Interruption(BaseException):
    pass


def run_before_write(monkeypatch, action, is_interrupted=False):
    """Call action before the next write of a file, and optionally stop that writer after it."""
    write_file = store_module._write_file

    def run_and_write(*arguments):
        monkeypatch.setattr(store_module, "_write_file", write_file)
        action()
        write_file(*arguments)
        if is_interrupted:
            raise Interruption

    monkeypatch.setattr(store_module, "_write_file", run_and_write)


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_delayed_deletion_damages_no_later_backup(store, monkeypatch, is_interrupted):
    """A backup has chosen to reuse a file when a pruning decides to delete it, and then pauses."""
    write_backup(store, "a")
    deleted_paths = []

    def delay_deletions(function, items):
        is_deletion = function is store_module._delete_file
        list(map(deleted_paths.append if is_deletion else function, items))

    def prune_slowly():
        with monkeypatch.context() as patch:
            patch.setattr(store, "create_backup_id", lambda: f"00000002-{'0' * 16}")
            write_backup(store, "b")
            patch.setattr(store_module, "_call_in_threads", delay_deletions)
            store.prune_backups(1)

    run_before_write(monkeypatch, prune_slowly, is_interrupted)
    with contextlib.suppress(Interruption):
        assert write_backup(store, "a") is None
    backup = write_backup(store, "a")
    (path,) = deleted_paths
    path.unlink()
    assert store.verify_backup(None) == backup


def test_pruning_repeats_a_listing_that_has_missed_a_manifest(store, monkeypatch):
    """A paged listing can omit a manifest that is created while its predecessor is deleted."""
    write_backup(store, "a")
    backup = write_backup(store, "ab")
    list_manifests, list_backup_ids = store._list_manifests, store.list_backup_ids

    def omit_manifests(_):
        monkeypatch.setattr(store, "list_backup_ids", list_backup_ids)
        return []

    def list_after_omission(newest_id):
        monkeypatch.setattr(store, "list_backup_ids", omit_manifests)
        return list_manifests(newest_id)

    monkeypatch.setattr(store, "_list_manifests", list_after_omission)
    store.prune_backups(1)
    assert store.verify_backup(None) == backup


@pytest.mark.parametrize("has_cancellations", [False, True])
@pytest.mark.parametrize("seed", range(150))
def test_interleaved_and_interrupted_commands_damage_no_backup(
    store, monkeypatch, seed, has_cancellations
):
    """One thread runs at a time. Its weight makes it rare, like a paused process, or frequent."""
    generator, local = random.Random(seed), threading.local()
    has_stopped, permits, errors = threading.Semaphore(0), {}, []
    write_backup(store, "abcd")

    def add_switch(function):
        def call_function(*arguments):
            if hasattr(local, "permit"):
                has_stopped.release()
                local.permit.acquire()
                if generator.random() < 0.02:
                    raise Interruption
            return function(*arguments)

        return call_function

    def run_commands(permit):
        local.permit = permit
        permit.acquire()
        for _ in range(3):
            try:
                if (choice := generator.random()) < 0.5:
                    write_backup(store, generator.sample("abcdef", 3))
                elif has_cancellations and choice < 0.75:
                    store.cancel_incomplete_backups()
                else:
                    store.prune_backups(1)
            except Interruption:
                pass
            except Exception as error:
                errors.append(error)
        del permits[permit]
        has_stopped.release()

    for name in "_read_file", "_write_file", "_rename_temporary_file", "_delete_file":
        monkeypatch.setattr(store_module, name, add_switch(getattr(store_module, name)))
    monkeypatch.setattr(BackupStore, "_list_files", add_switch(BackupStore._list_files))
    monkeypatch.setattr(store_module, "_call_in_threads", lambda *pair: list(map(*pair)))
    for _ in range(4):
        permits[permit := threading.Semaphore(0)] = None
        threading.Thread(target=run_commands, args=[permit], daemon=True).start()
    while permits:
        if generator.random() < 0.1 or None in permits.values():
            permits.update({permit: 30 ** generator.random() for permit in permits})
        generator.choices(list(permits), list(permits.values()))[0].release()
        has_stopped.acquire()
        complete_ids = set(store.list_backup_ids()) & set(store.list_backup_ids("json"))
        for backup_id in None, *complete_ids:
            store.verify_backup(backup_id)
        sequences = [store.read_manifest(item).sequence for item in sorted(complete_ids)]
        assert sequences == sorted(sequences)
    assert errors == []
    last = write_backup(store, "ab")
    store.prune_backups(1)
    assert (store.list_backups(), read_stored_text(store)) == ([last], "ab")
    assert len(list(store.location.glob("manifests/*"))) == 2
