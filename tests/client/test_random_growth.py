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
