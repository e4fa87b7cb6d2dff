"""Random file operations, disk faults and imports, against a model of what the owner removed.

A content is a row count (worker_disks.format_rows).
"""

import gzip
import itertools
import random
import shutil
from collections import Counter, defaultdict
from contextlib import suppress

import pytest

from dualgap.errors import InvalidInputError
from dualgap.worker.volume_markers import MARKER_NAME
from tests.client.test_loss_during_import import import_with_delayed_commit
from tests.ingest.support import NODE_IDS, write_rows

STEP_COUNT = 120
PERMANENT_CONTENT = 1


class FileModel:
    def __init__(self, disks, seed, path, restore_weight):
        self.path, self.restore_weight = path, restore_weight
        self.disks, self.random = disks, random.Random(seed)
        self.counter = itertools.count(PERMANENT_CONTENT + 1)
        self.files = {}  # The content of each path. A truncated file has no entry.
        self.unmodified_paths = set()
        self.snapshots = {}
        self.listed_files = {}
        self.listed_inodes = {}  # The listed content of each surviving inode, by its current path.
        self.rewritten_paths = set()
        # By worker: contents that an import has seen there, and that the owner has not removed.
        self.seen = defaultdict(set)
        self.history = defaultdict(set)  # Every content that a worker or a path has had.
        self.lost = set()  # Must stay in the dataset.
        self.affected = set()  # May stay, because they were once on a disk that had a fault.
        self.deleted_count = 0
        self.has_unlisted_fault = False
        self.possibly_moved = set()  # May stay, until an import lists them again.
        write_rows(disks / "a/logs/permanent", PERMANENT_CONTENT)

    def run_step(self):
        operations = {
            self.write_file: 8,
            self.overwrite_file: 2,
            self.remove_file: 5,
            self.move_file: 2,
            self.copy_file: 2,
            self.rotate_file: 2,
            self.compress_file: 1,
            self.change_mode: 1,
            self.truncate_file: 0.7,
            self.lose_disk: 0.7,
            self.take_snapshot: 2,
            self.revert_disk: 1,
            self.restore_directory: self.restore_weight,
        }
        (operation,) = self.random.choices(list(operations), operations.values())
        node_id = self.random.choice(NODE_IDS)
        paths = self.list_paths(node_id)
        path = self.random.choice(paths) if paths else None
        (operation if paths else self.write_file)(node_id, path)
        write_rows(self.disks / "a/logs/permanent", PERMANENT_CONTENT)
        for node_id in NODE_IDS:
            self.seen[node_id] &= self.list_contents(node_id)
            self.history[node_id] |= self.list_contents(node_id)

    def list_paths(self, node_id):
        return [path for path in self.files if path.is_relative_to(self.disks / node_id)]

    def list_contents(self, node_id):
        return {self.files[path] for path in self.list_paths(node_id)}

    def set_content(self, path, content):
        self.files[path] = content
        self.history[path].add(content)
        self.unmodified_paths.discard(path)

    def write_file(self, node_id, _):
        """Names are reused, on one disk and across disks."""
        paths = (self.disks / f"{node_id}/logs/part-{index}" for index in itertools.count())
        self.overwrite_file(node_id, next(path for path in paths if not path.exists()))

    def overwrite_file(self, _, path):
        self.set_content(path, next(self.counter))
        write_rows(path, self.files[path])

    def remove_file(self, _, path):
        path.unlink()
        self.listed_inodes.pop(path, None)
        del self.files[path]

    def copy_file(self, _, path):
        target = self.disks / self.random.choice(NODE_IDS) / "logs" / path.name
        if not target.exists():
            shutil.copy2(path, target)
            self.rewritten_paths.add(target)
            self.set_content(target, self.files[path])

    def move_file(self, node_id, path):
        self.copy_file(node_id, path)
        self.remove_file(node_id, path)

    def rotate_file(self, node_id, path):
        target = path.rename(f"{path}.{next(self.counter)}")
        self.listed_inodes[target] = self.listed_inodes.pop(path, None)
        self.set_content(target, self.files[path])
        self.overwrite_file(node_id, path)

    def compress_file(self, node_id, path):
        target = path.with_name(f"{path.name}.gz")
        if ".gz" not in path.name and not target.exists():
            target.write_bytes(gzip.compress(path.read_bytes(), mtime=next(self.counter)))
            self.set_content(target, self.files[path])
            self.remove_file(node_id, path)

    def change_mode(self, _, path):
        path.chmod(0o640)
        self.rewritten_paths.add(path)

    def truncate_file(self, _, path):
        if path in self.unmodified_paths:
            path.write_bytes(b"")
            self.affected |= self.history[path]  # An import cannot tell which one was truncated.
            self.lost.add(self.files.pop(path))

    def move_and_lose_file(self):
        """A listed file moves to another disk, which is lost before the next import."""
        self.import_files(replace=False)
        source, target = self.random.sample(NODE_IDS, 2)
        if paths := self.list_paths(source):
            self.seen[target].add(self.files[paths[0]])
            self.remove_file(source, paths[0])
            self.lose_disk(target, None)

    def record_fault(self, node_id):
        self.has_unlisted_fault = True
        self.lost |= self.seen.pop(node_id, set())
        self.affected |= self.history[node_id]
        for path in self.list_paths(node_id):
            del self.files[path]

    def lose_disk(self, node_id, _):
        self.record_fault(node_id)
        self.disks.replace_disk(node_id)

    def take_snapshot(self, node_id, _):
        paths = sorted(path for path in (self.disks / node_id).rglob("*") if path.is_file())
        self.snapshots[node_id] = {
            path: (path.read_bytes(), self.files.get(path)) for path in paths
        }

    def revert_disk(self, node_id, _):
        """The marker and the directories keep their inodes, as in a block-level snapshot."""
        if node_id in self.snapshots:
            snapshot = self.snapshots[node_id]
            restored = self.seen[node_id] & {content for _, content in snapshot.values()}
            self.seen[node_id] -= restored
            self.record_fault(node_id)
            self.seen[node_id] = restored
            (self.disks / node_id / MARKER_NAME).write_bytes(b"")
            for path in (self.disks / node_id / "logs").iterdir():
                path.unlink()
            for path, (data, content) in snapshot.items():
                path.write_bytes(data)
                if content:
                    self.set_content(path, content)

    def restore_directory(self, node_id, _):
        """The marker stays, logs/ is replaced by a backup, and the owner writes another file."""
        if node_id in self.snapshots:
            marker, logs = self.disks / node_id / MARKER_NAME, self.disks / node_id / "logs"
            entries = marker.read_bytes() if marker.exists() else b""
            replaced = logs.rename(self.disks / "replaced")
            logs.mkdir()
            shutil.rmtree(replaced)
            self.revert_disk(node_id, None)
            marker.write_bytes(entries)
            self.write_file(node_id, None)

    def record_possible_restores(self):
        """A disk whose newest file was rewritten with its old modification time may be restored."""
        for path in self.rewritten_paths.intersection(self.listed_files, self.files):
            times = (other.stat().st_mtime_ns for other in path.parent.iterdir())
            if path.stat().st_mtime_ns == max(times):
                listed = self.listed_files.items()
                self.affected |= {
                    content for other, content in listed if other.parent == path.parent
                }
        self.listed_files, self.rewritten_paths = dict(self.files), set()

    def record_possible_moves(self):
        """A file that was unlinked since the last import may have moved to a faulty disk."""
        if self.has_unlisted_fault:
            unlinked = Counter(self.listed_files.values()) - Counter(self.listed_inodes.values())
            self.possibly_moved.update(unlinked)
        self.listed_inodes = dict(self.files)
        self.possibly_moved.difference_update(self.files.values())
        self.has_unlisted_fault = False

    def import_files(self, replace):
        self.record_possible_moves()
        self.record_possible_restores()
        previous = set(self.disks.list_row_counts())
        counts, existing = Counter(self.disks.import_files(self.path, replace)), self.files.values()
        self.lost -= set(existing)
        self.unmodified_paths = set(self.files)
        for node_id in NODE_IDS:
            self.seen[node_id] = self.list_contents(node_id)
        assert counts.keys() >= {*existing, *self.lost}
        if replace:
            kept = counts - Counter([*existing, PERMANENT_CONTENT])
            assert kept.keys() <= self.affected | self.possibly_moved
            self.deleted_count += len(previous - counts.keys())

    def import_concurrently(self):
        """Files change, and another import commits, between a listing and its commit."""

        def run_other_import():
            for _ in range(3):
                self.run_step()
            self.import_files(replace=self.random.random() < 0.5)
            self.run_step()

        self.import_files(replace=False)
        with suppress(InvalidInputError):  # It fails if it must read a file that has changed.
            import_with_delayed_commit(self.disks, run_other_import, self.path)
        assert set(self.disks.list_row_counts()) >= self.lost.union(*self.seen.values())


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize(("path", "restore_weight"), [("logs", 0), (".", 2)])
def test_replacements_delete_exactly_what_the_owner_removed(disks, seed, path, restore_weight):
    model = FileModel(disks, seed, path, restore_weight)
    disks.import_files()
    for _ in range(STEP_COUNT):
        model.run_step()
        if (draw := model.random.random()) < 0.3:
            model.import_files(replace=draw < 0.24)
        elif draw < 0.35:
            model.import_concurrently()
    assert model.deleted_count


@pytest.mark.parametrize("seed", range(3))
def test_replacements_keep_files_that_were_moved_and_lost(disks, seed, monkeypatch):
    # These disks often have one file, and its replacement by an older one resembles a restore.
    monkeypatch.setattr(shutil, "copy2", shutil.copy)
    model = FileModel(disks, seed, "logs", 0)
    disks.import_files()
    for step in range(STEP_COUNT // 2):
        if step % 10 == 9:
            model.move_and_lose_file()
        model.run_step()
        if model.random.random() < 0.4:
            model.import_files(replace=True)
    assert model.deleted_count
