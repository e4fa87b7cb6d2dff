"""A restore into an existing directory loses no partition, and a window on intact disks slides."""

import gzip
import os
import random
import shutil

import pytest

from tests.ingest.support import write_rows

WINDOW_SIZE = 4
STEP_COUNT = 25
ROTATED = "log.{age}"
LAYOUTS = ["hour-{hour}", "day={hour}/part-0", "{hour}/0/part", ROTATED]


def remove_path(path):
    shutil.rmtree(path) if path.is_dir() else path.unlink()


def remove_contents(directory):
    for path in directory.iterdir():
        remove_path(path)


class WindowModel:
    """The file of an hour has that many rows, and the hour as its modification time."""

    def __init__(self, disks, backup, layout):
        self.logs, self.backup, self.layout = disks / "a/logs", backup, layout
        self.hour, self.paths, self.backup_paths, self.lost = 0, {}, {}, set()

    def write_next_file(self):
        self.hour += 1
        for age, hour in reversed(list(enumerate([self.hour, *sorted(self.paths, reverse=True)]))):
            path = self.logs / self.layout.format(hour=hour, age=age)
            if previous := self.paths.get(hour):
                path = previous.rename(f"{path}.gz" if previous.suffix == ".gz" else path)
            else:
                os.utime(write_rows(path, hour), (hour, hour))
            self.paths[hour] = path

    def remove_expired_files(self):
        for hour in sorted(self.paths)[:-WINDOW_SIZE]:
            remove_path(self.logs / self.paths.pop(hour).relative_to(self.logs).parts[0])

    def compress_files(self, hours):
        for hour in hours:
            if (path := self.paths[hour]).suffix != ".gz":
                self.paths[hour] = path.with_name(f"{path.name}.gz")
                self.paths[hour].write_bytes(gzip.compress(path.read_bytes()))
                shutil.copystat(path, self.paths[hour])
                path.unlink()

    def create_backup(self):
        shutil.rmtree(self.backup, ignore_errors=True)
        shutil.copytree(self.logs, self.backup)
        self.backup_paths = dict(self.paths)

    def restore_backup(self, copy_file=shutil.copy2):
        remove_contents(self.logs)
        shutil.copytree(self.backup, self.logs, copy_function=copy_file, dirs_exist_ok=True)
        self.lost = (self.lost | self.paths.keys()) - self.backup_paths.keys()
        self.paths = dict(self.backup_paths)

    def list_expected(self):
        return sorted({*self.paths, *self.lost})


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("is_compressed", [False, True])
@pytest.mark.parametrize("copy_file", [shutil.copy, shutil.copy2])
def test_files_that_a_backup_lacks_are_kept(disks, tmp_path, layout, is_compressed, copy_file):
    model = WindowModel(disks, tmp_path / "backup", layout)
    for hour in range(1, 5):
        model.write_next_file()
        if hour == 2:
            model.create_backup()
    disks.import_files()
    model.restore_backup(copy_file)
    model.compress_files([1, 2] if is_compressed else [])
    model.write_next_file()
    assert disks.import_files() == disks.import_files() == [1, 2, 3, 4, 5]


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("seed", range(3))
def test_random_restores_keep_exactly_the_lost_files(disks, tmp_path, layout, seed):
    model, generator = WindowModel(disks, tmp_path / "backup", layout), random.Random(seed)
    for step in range(STEP_COUNT):
        if step and generator.random() < 0.2:
            model.restore_backup()
        model.compress_files([hour for hour in sorted(model.paths) if generator.random() < 0.4])
        model.write_next_file()
        model.remove_expired_files()
        assert disks.import_files() == model.list_expected()
        if not step or generator.random() < 0.2:
            model.create_backup()


@pytest.mark.parametrize("layout", LAYOUTS[:2])
@pytest.mark.parametrize("seed", range(2))
def test_random_incomplete_restores_keep_exactly_the_lost_files(disks, tmp_path, layout, seed):
    model, generator = WindowModel(disks, tmp_path / "backup", layout), random.Random(seed)
    for _ in range(STEP_COUNT):
        if len(model.paths) > 2 and generator.random() < 0.3:
            model.create_backup()
            omitted = model.backup_paths.pop(generator.choice(sorted(model.paths)[1:]))
            remove_path(model.backup / omitted.relative_to(model.logs).parts[0])
            model.restore_backup()
        model.write_next_file()
        model.remove_expired_files()
        assert disks.import_files() == model.list_expected()
    assert model.lost


@pytest.mark.parametrize("pattern", ["hour-{hour}", "web-2-{day}-{hour_of_day}.svm"])
def test_refilled_window_slides_in_any_write_order(disks, pattern):
    for first_hour in range(9, 14):
        remove_contents(disks / "a/logs")
        hours = list(range(first_hour, first_hour + 3))
        for timestamp, hour in enumerate(reversed(hours), 10 * first_hour):
            name = pattern.format(hour=hour, day=hour // 4, hour_of_day=hour % 4)
            os.utime(write_rows(disks / "a/logs" / name, hour), (timestamp, timestamp))
        assert disks.import_files() == hours
