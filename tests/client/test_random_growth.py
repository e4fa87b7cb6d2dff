"""Random appends, rotations, copies and imports, against a model of each log's rows."""

import gzip
import itertools
import random
from dataclasses import dataclass

import pytest

STEP_COUNT = 80


@dataclass
class Log:
    """values has one feature value per row. An unterminated log lacks the last one's last digit."""

    values: list
    is_unterminated: bool = False
    is_compressed: bool = False

    def write_file(self, path):
        content = "".join(f"{value % 2} 1:{value}\n" for value in self.values).encode()
        content = content[:-2] if self.is_unterminated else content
        if self.is_compressed:
            path, content = path.with_name(f"{path.name}.gz"), gzip.compress(content, mtime=0)
        if not path.exists() or path.read_bytes() != content:
            path.write_bytes(content)
        return path


class GrowthModel:
    """Worker a has every log, and worker b a copy of the one called mirrored."""

    def __init__(self, disks, seed):
        self.disks, self.random, self.counter = disks, random.Random(seed), itertools.count(1000)
        self.rotated = [self.create_log()]  # log, log.1, log.2 and so on.
        self.sites = [self.create_log()]
        self.mirrored_counts = {"a": 3, "b": 3}

    def create_log(self, values=()):
        log = Log(list(values))
        self.append_rows(log)
        return log

    def append_rows(self, log):
        log.values += itertools.islice(self.counter, self.random.randint(1, 40))
        log.is_unterminated = not log.is_compressed and self.random.random() < 0.4

    def grow_log(self):
        self.append_rows(self.random.choice(self.rotated[:2]))

    def rotate_logs(self):
        log = self.random.choice(self.rotated[:2])
        log.is_compressed |= self.random.random() < 0.5
        self.append_rows(log)
        self.rotated.insert(0, self.create_log())

    def add_site(self):
        """The new file starts with all the rows of the file called site."""
        self.sites.append(self.create_log(self.sites[0].values))

    def grow_site(self):
        self.append_rows(self.sites[0])

    def grow_mirrors(self):
        for node_id in self.random.choice(["a", "b", "ab"]):
            self.mirrored_counts[node_id] += self.random.randint(1, 60)

    def import_files(self, replace):
        logs = {
            f"{name}{separator}{index}" if index else name: log
            for name, separator, group in (("log", ".", self.rotated), ("site", "-", self.sites))
            for index, log in enumerate(group)
        }
        paths = {log.write_file(self.disks / "a/logs" / name) for name, log in logs.items()}
        for node_id, count in self.mirrored_counts.items():
            mirror = Log(list(range(100_000, 100_000 + count)))
            paths.add(mirror.write_file(self.disks / node_id / "logs/mirrored"))
        for path in set((self.disks / "a/logs").iterdir()) - paths:
            path.unlink()
        expected = [max(self.mirrored_counts.values()), *(len(log.values) for log in logs.values())]
        assert self.disks.import_files(replace=replace) == sorted(expected)


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(
    "operations",
    [
        "grow_log rotate_logs",
        "add_site grow_site",
        "grow_mirrors",
        "grow_log rotate_logs add_site grow_site grow_mirrors",
    ],
)
def test_each_row_of_a_growing_log_is_stored_once(disks, operations, seed):
    model = GrowthModel(disks, seed)
    model.import_files(replace=False)
    for _ in range(STEP_COUNT):
        getattr(model, model.random.choice(operations.split()))()
        if (draw := model.random.random()) < 0.4:
            model.import_files(replace=draw < 0.1)


class MirrorModel:
    """Worker a rotates a log by copy and truncation. Worker b receives parts of its files.

    A generation is the rows that the log has between two rotations.
    """

    def __init__(self, disks, seed, is_compressed):
        self.disks, self.random, self.is_compressed = disks, random.Random(seed), is_compressed
        self.generation = 0
        self.files = {"a/logs/log": (0, 200)}  # The generation and row count of each path.
        self.unterminated_paths, self.imported_counts = set(), {}

    def set_file(self, path, generation, row_count):
        self.files[path] = generation, row_count
        self.unterminated_paths.discard(path)
        if self.random.random() < 0.3:
            self.unterminated_paths.add(path)

    def grow_log(self):
        row_count = self.files["a/logs/log"][1] + self.random.randint(1, 60)
        self.set_file("a/logs/log", self.generation, row_count)

    def advance_rotation(self):
        rotated = f"a/logs/log-{20260101 + self.generation}"
        if rotated in self.files:
            self.generation += 1
            self.set_file("a/logs/log", self.generation, 200)
        else:
            self.set_file(rotated, *self.files["a/logs/log"])

    def copy_first_rows(self, node_id="b"):
        path = self.random.choice([path for path in self.files if path.startswith("a")])
        generation, row_count = self.files[path]
        row_count = self.random.choice([row_count, self.random.randint(150, row_count)])
        self.set_file(node_id + path[1:], generation, row_count)

    def truncate_file(self):
        self.copy_first_rows("a")

    def remove_file(self):
        if paths := [path for path in self.files if path != "a/logs/log"]:
            del self.files[self.random.choice(paths)]

    def import_files(self):
        paths = set()
        for path, (generation, row_count) in self.files.items():
            start = 100_000 * (generation + 1)
            values = list(range(start, start + row_count))
            log = Log(values, path in self.unterminated_paths, self.is_compressed)
            paths.add(log.write_file(self.disks / path))
            self.imported_counts[generation] = max(
                row_count, self.imported_counts.get(generation, 0)
            )
        for path in set(self.disks.directory.glob("[ab]/logs/*")) - paths:
            path.unlink()
        assert self.disks.import_files(replace=False) == sorted(self.imported_counts.values())


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("is_compressed", [False, True])
def test_each_generation_of_a_mirrored_log_is_stored_once(disks, is_compressed, seed):
    model = MirrorModel(disks, seed, is_compressed)
    operations = {
        model.grow_log: 3,
        model.advance_rotation: 2,
        model.copy_first_rows: 3,
        model.truncate_file: 1,
        model.remove_file: 2,
        model.import_files: 5,
    }
    for operation in model.random.choices(list(operations), operations.values(), k=STEP_COUNT):
        operation()
