"""Random changes of files, disk faults and commands on a real cluster, checked by import_rules.

Run many seeds with `python -m tests.ingest.import_model FIRST_SEED SEED_COUNT`.
"""

import contextlib
import itertools
import random
import sys
import tempfile
import traceback
from collections import Counter
from dataclasses import replace
from pathlib import Path

from dualgap.errors import InvalidInputError, NotFoundError
from dualgap.protocol import api
from tests.client.interception import run_before
from tests.ingest import import_rules as rules
from tests.ingest.event_log_model import EventLogs
from tests.ingest.import_rules import CLIENT, COMPLETE_SUFFIX, UNTERMINATED_SUFFIX, ImportCommand
from tests.ingest.support import (
    NODE_IDS,
    omit_workers,
    read_stored_rows,
    report_history,
    start_worker_disks,
    write_content,
)

STEP_COUNT = 60
MAX_FILE_COUNT = 8
DIRECTORIES = "logs/day=8", "logs/day=9", "logs/day=10"
# A fifth of a real click log's rows equal another row. These rows of every ten are repeated ones.
REPEATED_INDICES, REPEATED_IDS = (4, 5), (2, 3)
# Every file then has the 8 distinct rows that identify a prefix under any name.
MIN_ROW_COUNT = 13


class ImportModel:
    """files has the rows at each location, and stored the dataset's partitions that have rows."""

    def __init__(self, disks, seed):
        self.disks, self.client, self.random = disks, disks.client, random.Random(seed)
        self.row_ids = itertools.count(100)
        self.files, self.stored, self.snapshots, self.downloaded_rows = {}, [], {}, {}
        self.history, self.counts = [f"seed={seed}"], Counter()
        self.machines = self.random.choice([NODE_IDS, NODE_IDS, (CLIENT,), (CLIENT, *NODE_IDS)])
        disks.replace_disk(CLIENT)

    def create_rows(self, row_count):
        ids = (
            self.random.choice(REPEATED_IDS)
            if index % 10 in REPEATED_INDICES
            else next(self.row_ids)
            for index in range(row_count)
        )
        return tuple(f"{row_id % 2} 0:1 1:{row_id}{COMPLETE_SUFFIX}" for row_id in ids)

    def choose_row_count(self):
        return self.random.randint(*self.random.choice([(MIN_ROW_COUNT, 31), (32, 95), (96, 200)]))

    def set_file(self, location, rows):
        path = self.disks / location[0] / location[1]
        if rows is None:
            self.history.append(f"remove {location}")
            del self.files[location]
            path.unlink()
            return
        self.history.append(f"write {location}: {rules.describe_rows(rows) if rows else 'empty'}")
        self.files[location] = rows
        ending = "\n" if rows and rules.get_complete_rows(rows) == rows else ""
        write_content(path, ("\n".join(rows) + ending).encode())

    def move_rows(self, location, target):
        self.set_file(target, self.files[location])
        self.set_file(location, None)

    def complete_rows(self, location):
        rows = self.files[location]
        if rules.get_complete_rows(rows) != rows:
            return (*rows[:-1], rows[-1].removesuffix(UNTERMINATED_SUFFIX) + COMPLETE_SUFFIX)
        return rows

    def cut_randomly(self, rows):
        if self.random.random() < 0.25:
            return (*rows[:-1], rows[-1].removesuffix(COMPLETE_SUFFIX) + UNTERMINATED_SUFFIX)
        return rows

    def grow_file(self, location):
        rows = self.complete_rows(location) + self.create_rows(
            self.random.randint(MIN_ROW_COUNT, 40)
        )
        self.set_file(location, self.cut_randomly(rows))

    def read_dataset(self, name):
        """Return the record, and the rows of each partition. No dataset has neither."""
        try:
            record = self.client.get_dataset(name)
        except NotFoundError:
            return None, []
        return record, list(map(self.download_rows, record.partitions))

    def download_rows(self, partition):
        if partition.block_list not in self.downloaded_rows:
            self.downloaded_rows[partition.block_list] = read_stored_rows(self.client, partition)
        return self.downloaded_rows[partition.block_list]

    def send_import(self, command, dataset, **options):
        """Return the identities that the import adds and deletes, or its refusal."""
        paths = [
            path if command.on_workers else self.disks / CLIENT / path for path in command.paths
        ]
        names = "on_workers", "replace", "missing", "overwrite", "append"
        options |= {name: getattr(command, name) for name in names if getattr(command, name)}
        try:
            with omit_workers(*command.absent_workers):
                result = self.client.import_files(dataset, paths, **options)
        except InvalidInputError as error:
            return error
        groups = result.added, result.deleted
        return [sorted((part.identity, part.summary.row_count) for part in item) for item in groups]

    def predict_import(self, command):
        record, _ = self.read_dataset(self.disks.dataset)
        prediction = self.send_import(command, self.disks.dataset, dry_run=True)
        assert self.read_dataset(self.disks.dataset)[0] == record, "--dry-run changed the dataset"
        return prediction

    def run_import(self, command, run_concurrently=None):
        """Return whether it was accepted. run_concurrently precedes the request of its commit."""
        self.history.append(str(command))
        self.counts["import"] += 1
        predicts = run_concurrently or self.random.random() < 0.3
        prediction = self.predict_import(command) if predicts else None
        record, _ = self.read_dataset(self.disks.dataset)
        listings = [command.select_files(self.files)]

        def run_other_command():
            nonlocal record, prediction
            self.history.append("before its commit:")
            self.counts["concurrent"] += 1
            run_concurrently()
            self.history.append(f"commit of {command}")
            record, _ = self.read_dataset(self.disks.dataset)
            listings.insert(0, command.select_files(self.files))
            # Either listing is valid, unless the earlier one lacks a file that is now stored.
            prediction = self.predict_import(command) if listings[0] == listings[1] else None
            new_rows = set(listings[0].values()) - set(listings[1].values())
            if command.replace and any(stored.rows in new_rows for stored in self.stored):
                del listings[1]

        commits = run_concurrently and not isinstance(prediction, Exception)
        with (
            run_before(api.AddPartitions, run_other_command)
            if commits
            else contextlib.nullcontext()
        ):
            outcome = self.send_import(command, self.disks.dataset)
        self.history.append(f"  {outcome!r}" if isinstance(outcome, Exception) else "  status 0")
        if isinstance(outcome, Exception):
            assert prediction is None or isinstance(prediction, Exception), "--dry-run accepted it"
            assert self.read_dataset(self.disks.dataset)[0] == record, (
                "a refusal changed the dataset"
            )
            causes = {
                cause
                for listing in listings
                for cause in rules.list_refusal_causes(self.stored, command, listing)
            }
            assert causes, f"no rule permits the refusal: {outcome}"
            self.counts.update(f"refusal: {cause}" for cause in causes)
            return False
        assert prediction in (None, outcome), f"--dry-run predicted {prediction}, not {outcome}"
        self.check_acceptance(command, listings)
        return True

    def check_acceptance(self, command, listings):
        _, after = self.read_dataset(self.disks.dataset)
        self.history.append(f"  row counts {list(map(len, after))}")
        assert all(after), "a file without rows has a position"
        violations, listing = min(
            ((rules.list_violations(self.stored, command, item, after), item) for item in listings),
            key=lambda item: len(item[0]),
        )
        assert not violations, "\n".join(violations)
        self.stored = rules.track_partitions(self.stored, command, listing, after)
        self.counts["accepted"] += 1
        if command.replace and command.missing != "keep" and listing == listings[0]:
            self.compare_with_fresh_import(command, after)

    def compare_with_fresh_import(self, command, rows):
        name = f"{self.disks.dataset}-fresh"
        command = replace(command, replace=False, missing=None, overwrite=False)
        outcome = self.send_import(command, name)
        if isinstance(outcome, Exception) and any(stored.is_appended for stored in self.stored):
            return  # An earlier --append has stated that the files are distinct.
        assert self.read_dataset(name)[1] == rows, f"a fresh import differs: {outcome}"
        self.client.delete_dataset(name)
        self.counts["fresh import"] += 1


class ArbitraryChanges(ImportModel):
    """Any change of files, any fault of a disk, and any options."""

    def run_steps(self):
        operations = {
            self.write_file: 8,
            self.grow_file: 4,
            self.copy_file: 2,
            self.copy_first_rows: 1,
            self.move_file: 3,
            self.rotate_file: 2,
            self.compress_file: 1,
            self.correct_file: 2,
            self.rewrite_file: 1,
            self.reverse_file: 0.5,
            self.concatenate_files: 0.7,
            self.trim_file: 0.7,
            self.truncate_file: 1,
            self.empty_file: 0.7,
            self.remove_file: 2,
            self.take_snapshot: 2,
            self.revert_disk: 1,
            self.lose_disk: 0.7,
        }
        with report_history(self.history):
            for _ in range(STEP_COUNT):
                (operation,) = self.random.choices(list(operations), operations.values())
                if not (locations := self.list_locations()):
                    operation = self.write_file
                elif len(locations) > MAX_FILE_COUNT:
                    operation = self.remove_file
                self.counts[operation.__name__] += 1
                operation(self.random.choice(locations or [None]))
                if self.random.random() < 0.4:
                    self.run_command()

    def list_locations(self):
        return [location for location, rows in self.files.items() if rows]

    def choose_location(self):
        """Names are reused, on one machine and across machines."""
        while True:
            path = f"{self.random.choice(DIRECTORIES)}/part-{self.random.randrange(7, 13)}"
            if not self.files.get(location := (self.random.choice(self.machines), path)):
                return location

    def choose_target(self, location):
        mirror = self.random.choice(self.machines), location[1]
        is_mirror = mirror not in self.files and self.random.random() < 0.6
        return mirror if is_mirror else self.choose_location()

    def write_file(self, _):
        self.rewrite_file(self.choose_location())

    def rewrite_file(self, location):
        self.set_file(location, self.cut_randomly(self.create_rows(self.choose_row_count())))

    def copy_file(self, location):
        self.set_file(self.choose_target(location), self.files[location])

    def choose_first_rows(self, location):
        rows = self.complete_rows(location)
        return self.cut_randomly(rows[: self.random.randint(MIN_ROW_COUNT, len(rows))])

    def copy_first_rows(self, location):
        self.set_file(self.choose_target(location), self.choose_first_rows(location))

    def truncate_file(self, location):
        self.set_file(location, self.choose_first_rows(location))

    def move_file(self, location):
        self.move_rows(location, self.choose_target(location))

    def rotate_file(self, location):
        self.set_file((location[0], f"{location[1]}.{next(self.row_ids)}"), self.files[location])
        self.rewrite_file(location)

    def compress_file(self, location):
        if not location[1].endswith(".gz"):
            self.move_rows(location, (location[0], f"{location[1]}.gz"))

    def correct_file(self, location):
        rows = list(self.complete_rows(location))
        index = self.random.choice([0, -1, self.random.randrange(len(rows))])
        rows[index] = f"{1 - int(rows[index][0])}{rows[index][1:]}"
        self.set_file(location, tuple(rows))

    def reverse_file(self, location):
        self.set_file(location, self.complete_rows(location)[::-1])

    def trim_file(self, location):
        rows = self.complete_rows(location)
        self.set_file(location, rows[-self.random.randint(MIN_ROW_COUNT, len(rows)) :])

    def concatenate_files(self, location):
        parts = dict.fromkeys([location, self.random.choice(self.list_locations())])
        self.set_file(self.choose_location(), sum(map(self.complete_rows, parts), ()))
        for part in parts if self.random.random() < 0.7 else ():
            self.set_file(part, None)

    def empty_file(self, location):
        self.set_file(self.random.choice([location, self.choose_location()]), ())

    def remove_file(self, location):
        self.set_file(location, None)

    def take_snapshot(self, location):
        self.snapshots[location[0]] = {
            key: rows for key, rows in self.files.items() if key[0] == location[0]
        }

    def lose_disk(self, location):
        self.history.append(f"lose the disk of {location[0]}")
        self.files = {key: rows for key, rows in self.files.items() if key[0] != location[0]}
        self.disks.replace_disk(location[0])

    def revert_disk(self, location):
        self.lose_disk(location)
        for key, rows in self.snapshots.get(location[0], {}).items():
            self.set_file(key, rows)

    def choose_import(self):
        """Return None if a named path would have no file."""
        on_workers = self.random.choice(self.machines) != CLIENT
        is_replacement = self.random.random() < 0.5
        has_absence = on_workers and self.random.random() < 0.15
        (option,) = self.random.choices(["", "overwrite", "append"], [6, 3, 1])
        missing = self.random.choice([None, "keep", "delete"])
        command = ImportCommand(
            ("logs",),
            on_workers,
            is_replacement,
            missing if on_workers and is_replacement else None,
            option == "overwrite",
            option == "append",
            tuple(self.random.sample(NODE_IDS, self.random.randint(1, 2) * has_absence)),
        )
        if not (paths := [path for _, path in command.select_files(self.files)]):
            return None
        directories = [name for name in DIRECTORIES if any(name in path for path in paths)]
        window = directories[self.random.randrange(len(directories)) :]
        named = self.random.choice([["logs"], ["logs"], window, [self.random.choice(paths)]])
        return replace(command, paths=tuple(named))

    def run_command(self, allows_concurrency=True):
        if self.stored and self.random.random() < 0.12:
            self.run_deletion()
        elif command := self.choose_import():
            is_concurrent = allows_concurrency and self.random.random() < 0.25
            if not self.run_import(command, self.run_other_command if is_concurrent else None):
                self.remove_overlapping_files()

    def run_other_command(self):
        """No listed file changes, because an import may fail if it has to read such a file."""
        if self.random.random() < 0.5:
            directory, machine = self.random.choice(DIRECTORIES), self.random.choice(self.machines)
            self.rewrite_file((machine, f"{directory}/late-{next(self.row_ids)}"))
        if self.stored and self.random.random() < 0.3:
            self.run_deletion()
        elif command := self.choose_import():
            self.run_import(command)

    def remove_overlapping_files(self):
        """Without this, most later imports would have the same refusal."""
        for location in [key for key, rows in self.files.items() if not rows]:
            self.remove_file(location)
        for location, other in itertools.combinations(self.list_locations(), 2):
            files = self.files.get(location), self.files.get(other)
            if all(files) and rules.may_detect_overlap(*files) and self.random.random() < 0.7:
                self.remove_file(location)

    def run_deletion(self):
        record, _ = self.read_dataset(self.disks.dataset)
        index = self.random.randrange(len(self.stored))
        options, kept = self.random.choices(
            [
                ({"keep_last": len(self.stored) - index}, self.stored[index:]),
                (
                    {"selectors": [record.partitions[index].identity]},
                    self.stored[:index] + self.stored[index + 1 :],
                ),
                ({}, []),
            ],
            [4, 4, 1],
        )[0]
        self.history.append(f"delete {options}, index={index}")
        self.counts["deletion"] += 1
        prediction = self.client.delete_partitions(self.disks.dataset, **options, dry_run=True)
        assert self.read_dataset(self.disks.dataset)[0] == record, "--dry-run changed the dataset"
        assert self.client.delete_partitions(self.disks.dataset, **options) == prediction
        assert self.read_dataset(self.disks.dataset)[1] == [stored.rows for stored in kept]
        self.stored = kept


class HourlyOperation(ImportModel):
    """Each machine writes one log per hour, and a scheduler imports the window of the last hours.

    No import needs an option, and the dataset has every row of the window once.
    """

    WINDOW_SIZE = 3

    def run_steps(self):
        self.machines = self.random.choice([NODE_IDS, (CLIENT,)])
        self.hour, self.logs = 7, {}
        operations = {
            self.start_hour: 2,
            self.grow_log: 4,
            self.rotate_log: 2,
            self.mirror_log: 2,
            self.archive_log: 2,
            self.add_empty_file: 0.5,
            self.import_window: 6,
        }
        with report_history(self.history):
            self.start_hour()
            for operation in self.random.choices(
                list(operations), operations.values(), k=STEP_COUNT
            ):
                operation()

    def start_hour(self):
        self.hour += 1
        for machine in self.random.sample(self.machines, min(2, len(self.machines))):
            location = self.logs[machine] = machine, f"logs/hour={self.hour}/web"
            self.set_file(location, self.cut_randomly(self.create_rows(self.choose_row_count())))
        self.logs = {key: item for key, item in self.logs.items() if f"={self.hour}/" in item[1]}

    def choose_log(self):
        return self.random.choice(list(self.logs.values()))

    def grow_log(self):
        self.grow_file(self.choose_log())

    def rotate_log(self):
        """An import may run after the copy and before the truncation."""
        machine, path = location = self.choose_log()
        self.set_file(location, self.complete_rows(location))
        for index in reversed(range(1, STEP_COUNT)):
            if (machine, f"{path}.{index}") in self.files:
                self.move_rows((machine, f"{path}.{index}"), (machine, f"{path}.{index + 1}"))
        self.set_file((machine, f"{path}.1"), self.files[location])
        if self.random.random() < 0.3:
            self.import_window()
        self.set_file(location, self.create_rows(self.choose_row_count()))

    def mirror_log(self):
        """The copy may lag."""
        machine, path = location = self.choose_log()
        rows = self.complete_rows(location)
        target = self.random.choice(self.machines), f"{path}-{machine}-copy-{next(self.row_ids)}"
        self.set_file(
            target, self.cut_randomly(rows[: self.random.randint(MIN_ROW_COUNT, len(rows))])
        )

    def archive_log(self):
        """A finished log is compressed, and may move to another machine."""
        closed = [key for key in self.files if f"={self.hour}/" not in key[1]]
        if locations := [key for key in closed if not key[1].endswith(".gz")]:
            machine, path = location = self.random.choice(locations)
            self.move_rows(location, (self.random.choice(self.machines), f"{path}-{machine}.gz"))

    def add_empty_file(self):
        machine, path = self.choose_log()
        self.set_file((machine, f"{path}-idle"), ())

    def import_window(self):
        hours = range(max(8, self.hour - self.WINDOW_SIZE + 1), self.hour + 1)
        paths, on_workers = tuple(f"logs/hour={hour}" for hour in hours), CLIENT not in self.logs
        command = ImportCommand(paths, on_workers, replace=self.random.random() < 0.6)
        assert self.run_import(command), "ordinary operation was refused"
        if command.replace:
            window = {key[1].split("/")[1] for key in command.select_files(self.files)}
            for location in [key for key in self.files if key[1].split("/")[1] not in window]:
                self.set_file(location, None)


def run_seeds(first_seed, seed_count):
    models = HourlyOperation, *[ArbitraryChanges] * 3, *[EventLogs] * 4
    counts, failure_count = Counter(), 0
    with tempfile.TemporaryDirectory() as directory, start_worker_disks(Path(directory)) as disks:
        for seed in range(first_seed, first_seed + seed_count):
            disks.reset_disks(f"seed-{seed}")
            model = models[seed % len(models)](disks, seed)
            try:
                model.run_steps()
            except Exception:
                failure_count += 1
                print(traceback.format_exc(), flush=True)
            counts += model.counts
            for name in disks.client.list_datasets():
                disks.client.delete_dataset(name)
    print(f"{failure_count} of {seed_count} seeds failed: {dict(sorted(counts.items()))}")
    return failure_count


if __name__ == "__main__":
    sys.exit(bool(run_seeds(*map(int, sys.argv[1:]))))
