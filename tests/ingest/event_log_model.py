"""An hourly pipeline with event times, whose true rows are known, and the incidents that it meets.

It uses no rule of the product. Each row has a unique id, which is stored as its offset.
"""

import itertools
import os
import random
import shutil
from collections import Counter
from types import SimpleNamespace
from typing import NamedTuple
from unittest import mock

import numpy as np
import pyarrow.csv

from dualgap import ReadOptions
from dualgap.client.datasets import imports
from dualgap.errors import InvalidInputError
from tests.ingest.import_rules import CLIENT
from tests.ingest.support import download_rows, report_history, write_content

STEP_COUNT = 12
START = 1_577_836_800  # 2020-01-01, so that no result depends on the current time.
HOUR_ROW_COUNT = 200
MAX_EXPIRED_FILE_COUNT = 3
COLUMNS = "site", "user", "device"


class Row(NamedTuple):
    id: int
    label: int
    hour: int
    is_stray: bool = False


class EventLogs:
    """files has the rows under each path in logs/, and hour is the true time."""

    def __init__(self, disks, seed):
        self.disks, self.client, self.random = disks, disks.client, random.Random(seed)
        self.history, self.counts, self.ids = [f"seed={seed}"], Counter(), itertools.count(1)
        self.on_workers = self.random.random() < 0.4
        machine = "a" if self.on_workers else CLIENT
        disks.replace_disk(machine)
        self.root = disks / machine
        self.files, self.downloaded_rows, self.hour = {}, {}, 1000
        self.window = self.random.choice([3, 4, 6])
        self.feature_columns = COLUMNS[:2]
        self.file_columns = COLUMNS[: self.random.choice([2, 3])]
        self.stray_kind = self.random.choice([None, None, "sentinel", "offset", "scattered"])

    def run_steps(self):
        operations = {
            self.add_hour: 6,
            self.add_late_file: 1,
            self.catch_up: 1,
            self.resume_after_pause: 0.7,
            self.add_file_with_wrong_clock: 1.5,
            self.run_backtest: 1,
            self.import_copy: 1,
            self.correct_file: 2,
            self.rerun_under_new_names: 1,
            self.restore_expired_file: 1,
            self.rotate_logs: 1.5,
            self.delete_by_path: 1.5,
            self.add_column: 1,
            self.rename_column: 0.7,
            self.empty_file: 0.7,
            self.repeat_stream: 0.7,
        }
        with report_history(self.history):
            for _ in range(self.window + 1):
                self.write_hour()
            self.import_logs()
            for operation in self.random.choices(
                list(operations), operations.values(), k=STEP_COUNT
            ):
                self.history.append(operation.__name__)
                self.counts[operation.__name__] += 1
                operation()
                self.remove_expired_files()

    def create_rows(self, hours, row_count, has_strays=True):
        hours = [hour for hour in hours for _ in range(row_count)]
        rows = [Row(next(self.ids), self.random.randrange(2), hour) for hour in hours]
        for _ in range(len(rows) // self.random.choice([25, 150]) * has_strays):
            stray_hour = {
                "sentinel": 100_000,
                "offset": hours[0] + 72,
                "scattered": hours[0] + self.random.randint(30, 3000),
            }.get(self.stray_kind)
            if stray_hour:
                rows.insert(
                    self.random.randrange(len(rows)), Row(next(self.ids), 0, stray_hour, True)
                )
        return rows

    def write_rows(self, path, rows, columns=None):
        columns = columns or self.file_columns
        lines = [",".join(["id", "label", "time", *columns])]
        for row in rows:
            cells = (f"{name}-{row.id % 997}" for name in columns)
            lines.append(f"{row.id},{row.label},{START + 3600 * row.hour},{','.join(cells)}")
        self.history.append(f"  write {path}: {dict(Counter(row.hour for row in rows))}")
        write_content(self.root / path, "\n".join([*lines, ""]).encode())

    def set_file(self, path, rows):
        """A path in a directory is published by pointing a symbolic link to a new directory."""
        self.files[path] = rows
        if path.count("/") == 1:
            return self.write_rows(path, rows)
        target, link = f"attempts/{next(self.ids)}", (self.root / path).parent
        self.write_rows(f"{target}/part.csv", rows)
        link.unlink(missing_ok=True)
        link.symlink_to(f"../{target}")

    def remove_file(self, path):
        del self.files[path]
        (self.root / "/".join(path.split("/")[:2])).unlink()

    def write_hour(self, row_count=HOUR_ROW_COUNT):
        self.hour += 1
        path = f"logs/hour-{self.hour}" + self.random.choice([".csv", "/part.csv"])
        self.set_file(path, self.create_rows([self.hour], row_count))

    def list_files(self, is_current=True):
        def has_current_rows(rows):
            return any(row.hour > self.hour - self.window and not row.is_stray for row in rows)

        return [path for path, rows in self.files.items() if has_current_rows(rows) == is_current]

    def remove_expired_files(self):
        stored_ids = {row_id for rows in self.read_partitions() for row_id, *_ in rows}
        for path in self.list_files(is_current=False)[:-MAX_EXPIRED_FILE_COUNT]:
            if self.files[path][0].id not in stored_ids:
                self.remove_file(path)

    def locate_file(self, path):
        return path if self.on_workers else str(self.root / path)

    def create_options(self):
        return ReadOptions(
            time_column="time", offset_column="id", feature_columns=self.feature_columns
        )

    def send_import(self, path="logs", dataset=None, **rules):
        """Return whether it was accepted."""
        before = dataset or self.read_partitions()
        self.counts["import"] += 1
        try:
            self.client.import_files(
                dataset or self.disks.dataset,
                self.locate_file(path),
                self.create_options(),
                on_workers=self.on_workers,
                window=f"{self.window}h",
                **rules,
            )
        except InvalidInputError as error:
            self.history.append(f"  import {path} {rules}: {error}")
            assert before == (dataset or self.read_partitions()), "a refusal changed the dataset"
            return False
        self.history.append(f"  import {path} {rules}")
        self.counts["accepted"] += 1
        return True

    def read_partitions(self, dataset=None):
        """Return the id, label, hour and feature count of the unexpired rows of each partition."""
        record = self.client.list_datasets().get(dataset or self.disks.dataset)
        partitions = []
        for part in record.partitions if record else ():
            if part.block_list not in self.downloaded_rows:
                rows = download_rows(self.client, part)
                columns = rows.base_margins, rows.labels, (rows.times - START) // 3600
                counts = np.diff(rows.binary_offsets) + np.diff(rows.valued_offsets)
                self.downloaded_rows[part.block_list] = (
                    np.c_[(*columns, counts)].astype(int).tolist()
                )
            first_hour = (record.min_interval - START) // 3600
            partitions.append(
                [x for x in self.downloaded_rows[part.block_list] if x[2] >= first_hour]
            )
        return partitions

    def check_rows(self, is_exact=True):
        """The window has each of its rows once. With is_exact, nothing else stays but strays."""
        partitions = self.read_partitions()
        actual = Counter((row_id, label) for rows in partitions for row_id, label, *_ in rows)
        rows = [row for rows in self.files.values() for row in rows]
        hours = range(self.hour - self.window + 1, self.hour + 1)
        expected = {(row.id, row.label) for row in rows if row.hour in hours and not row.is_stray}
        assert not (lost := expected - actual.keys()), f"lost: {len(lost)} rows"
        assert len(actual) == actual.total() == len(dict(actual.keys())), "doubled rows"
        if is_exact:
            allowed = {(row.id, row.label) for row in rows if row.hour >= hours[0]}
            assert not (extra := actual.keys() - allowed), f"retained: {len(extra)} rows"
            assert all(any(row[2] in hours for row in rows) for rows in partitions), (
                "growth: a partition has no row in the window"
            )

    def import_logs(self, *options, is_exact=True):
        """Run the scheduled import, which must succeed."""
        options = options or self.random.choices([(), ("overwrite",), ("replace",)], [3, 1, 1])[0]
        assert self.send_import(**dict.fromkeys(options, True)), "refused: an ordinary import"
        self.check_rows(is_exact)
        if options:
            # Two keys of a row have the same index with a probability of 2e-7.
            counts = [row[3] for rows in self.read_partitions() for row in rows]
            assert np.mean(counts) > len(self.feature_columns) - 0.002, "columns: some are missing"
        if "replace" in options:
            self.compare_with_fresh_import("logs")

    def compare_with_fresh_import(self, path):
        name = f"{self.disks.dataset}-fresh"
        assert self.send_import(path, name), "refused: a fresh import"
        assert self.read_partitions(name) == self.read_partitions(), "replace: a fresh one differs"
        self.client.delete_dataset(name)

    def add_hour(self):
        self.write_hour(self.random.choice([HOUR_ROW_COUNT, HOUR_ROW_COUNT, 60, 20]))
        self.import_logs()

    def add_late_file(self):
        """It is a backfill if its hour has expired."""
        hour = self.hour - self.random.randrange(2 * self.window)
        self.set_file(f"logs/late-{next(self.ids)}.csv", self.create_rows([hour], 80))
        self.import_logs()

    def catch_up(self):
        """The oldest logs of the outage may be gone."""
        self.hour += self.random.choice([0, 30, 400])
        for _ in range(self.window + self.random.randrange(3)):
            self.write_hour()
        self.import_logs()

    def resume_after_pause(self):
        self.hour += self.random.choice([1, self.window, 400])
        for index in range(self.window):
            self.write_hour()
            self.import_logs(is_exact=index == self.window - 1)

    def add_file_with_wrong_clock(self):
        current_count = sum(len(self.files[path]) for path in self.list_files())
        first = self.hour + self.window + self.random.choice([1, 70, 720, 10_000])
        hours = range(first, first + self.random.choice([1, 1, self.window + 1]))
        row_count = max(1, current_count // self.random.choice([3, 10, 50]) // len(hours))
        self.write_rows(path := "logs/host-7.csv", self.create_rows(hours, row_count, False))
        is_stored = self.send_import(replace=self.random.random() < 0.3)
        self.check_rows(is_exact=False)
        (self.root / path).unlink()
        if is_stored:
            self.client.delete_partitions(self.disks.dataset, self.locate_file(path))
        self.import_logs()

    def run_backtest(self):
        """One of its rows has the current time."""
        for hour in range(100, 100 + self.window):
            strays = [Row(next(self.ids), 0, self.hour, True)] * (hour == 101)
            self.write_rows(f"old/{hour}.csv", self.create_rows([hour], HOUR_ROW_COUNT) + strays)
        assert self.send_import("old", replace=True), "refused: a backtest"
        self.compare_with_fresh_import("old")
        self.import_logs("replace")

    def import_copy(self):
        path = self.random.choice(self.list_files())
        shutil.rmtree(self.root / "backup", ignore_errors=True)
        write_content(self.root / f"backup/{next(self.ids)}.csv", (self.root / path).read_bytes())
        assert self.send_import("backup"), "refused: a copy"
        self.check_rows()
        if self.random.random() < 0.7:
            self.correct_file(path)

    def correct_file(self, path=None):
        """A rerun has the same events in another order, and some other labels."""
        path = path or self.random.choice(self.list_files())
        rows = self.random.sample(self.files[path], len(self.files[path]))
        rows[::5] = [row._replace(label=1 - row.label) for row in rows[::5]]
        self.set_file(path, rows)
        if self.random.random() < 0.4:
            assert not self.send_import(), "doubled: a rerun was added without --overwrite"
        self.import_logs("overwrite", *["replace"] * (self.random.random() < 0.3))

    def rerun_under_new_names(self):
        """The same rows are in another order, and may be divided into two files."""
        path = max(self.list_files(), key=lambda path: len(self.files[path]))
        rows = self.random.sample(self.files[path], len(self.files[path]))
        count = self.random.choice([1, 2])
        for index in range(count):
            self.write_rows(f"rerun/part-{index}.csv", rows[index::count])
        self.send_import("rerun")
        self.check_rows()
        shutil.rmtree(self.root / "rerun")

    def restore_expired_file(self):
        """An export gives an expired file the current time, and is then undone."""
        if paths := [path for path in self.list_files(is_current=False) if path.count("/") == 1]:
            rows = self.files[path := self.random.choice(paths)]
            for content in self.create_rows([self.hour], 60), rows:
                self.set_file(path, content)
                self.import_logs("overwrite")

    def rotate_logs(self):
        for _ in range(2):
            names = (f"logs/app.{index}.csv" for index in itertools.count())
            free_name = next(name for name in names if name not in self.files)
            for index in reversed(range(int(free_name.split(".")[1]))):
                path, target = f"logs/app.{index}.csv", f"logs/app.{index + 1}.csv"
                os.rename(self.root / path, self.root / target)
                self.files[target] = self.files.pop(path)
            self.set_file("logs/app.0.csv", self.create_rows([self.hour], 40))
            self.import_logs()
        self.delete_by_path(f"logs/app.{self.random.randrange(2)}.csv")

    def delete_by_path(self, path=None):
        """The command is repeated, and the next import adds the file again."""
        path = path or self.random.choice(self.list_files())
        self.history.append(f"  delete {path}")
        ids = {row.id for row in self.files[path]}
        expected = [rows for rows in self.read_partitions() if rows[0][0] not in ids]
        for _ in range(2):
            try:
                self.client.delete_partitions(self.disks.dataset, self.locate_file(path))
            except InvalidInputError as error:
                raise AssertionError("refused: a deletion by the current path") from error
            assert self.read_partitions() == expected, "deletion: it removed other rows"
        self.import_logs()

    def add_column(self):
        """Files that lack it are rewritten, and a plain import may precede the backfill."""
        self.feature_columns = COLUMNS
        if self.file_columns != COLUMNS:
            self.file_columns = COLUMNS
            for path, rows in self.files.items():
                self.write_rows(path, rows)
        if self.random.random() < 0.5:
            assert self.send_import(), "refused: an added column"
            self.check_rows()
        self.import_logs(self.random.choice(["overwrite", "replace"]))

    def rename_column(self):
        columns = [name.replace("user", "user_id") for name in self.file_columns]
        self.write_rows(path := "logs/renamed.csv", self.create_rows([self.hour], 60), columns)
        is_accepted = self.send_import(self.random.choice(["logs", path]))
        assert not is_accepted, "columns: a renamed one is missing"
        (self.root / path).unlink()

    def empty_file(self):
        file = self.root / self.random.choice(self.list_files())
        content = file.read_bytes()
        file.write_bytes(self.random.choice([b"", content[: content.index(b"\n") + 1]]))
        self.send_import(**{self.random.choice(["overwrite", "replace"]): True})
        self.check_rows()
        file.write_bytes(content)

    def repeat_stream(self):
        """The first attempt consumes the stream, and commits nothing."""
        file = (self.root / self.random.choice(self.list_files())).resolve()
        name = str(file.relative_to(self.root.resolve()) if self.on_workers else file)
        stream = pyarrow.csv.read_csv(file).to_reader()
        arguments = self.disks.dataset, stream, self.create_options()
        self.client.import_table(*arguments, name=name, overwrite=True, dry_run=True)
        try:
            self.client.import_table(*arguments, name=name, overwrite=True)
        except InvalidInputError:
            return self.check_rows()
        raise AssertionError("retry: a consumed stream was accepted")


class LiveEventLogs(EventLogs):
    """The client's clock is at the end of the true hour, so it can tell a wrong date."""

    def run_steps(self):
        clock = SimpleNamespace(time=lambda: START + 3600 * (self.hour + 1))
        with mock.patch.object(imports, "time", clock):
            super().run_steps()

    def add_file_with_wrong_clock(self):
        """Up to three windows of full files stay for some hours."""
        first = self.hour + self.random.choice([24, 120, 10_000])
        hours = range(first, first + self.random.randint(2, 3 * self.window))
        for hour in hours:
            self.write_rows(f"logs/ahead-{hour}.csv", self.create_rows([hour], 300, False))
        for _ in range(3):
            self.import_logs(is_exact=False)
            self.write_hour()
        paths = [f"logs/ahead-{hour}.csv" for hour in hours]
        self.client.delete_partitions(self.disks.dataset, list(map(self.locate_file, paths)))
        for path in paths:
            (self.root / path).unlink()
        self.import_logs()
