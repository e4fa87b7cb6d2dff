"""Runs a table of imports. Each step states all files, the options and the expected dataset."""

import gzip
from contextlib import suppress
from dataclasses import dataclass

import pytest

from dualgap.errors import InvalidInputError, NotFoundError
from tests.ingest.support import (
    LINES,
    format_rows,
    omit_workers,
    read_stored_rows,
    write_content,
)

# Unrelated files.
A, B, C, D, E = map(format_rows, range(41, 46))


def format_log(row_count):
    return b"".join(LINES[:row_count])


def cut_last_value(content):
    return content[:-3]


def flip_label(content, row_index):
    lines = content.splitlines(keepends=True)
    lines[row_index] = b"%d%s" % (1 - int(lines[row_index][:1]), lines[row_index][1:])
    return b"".join(lines)


class Refusal:
    """Exit status 2 with a message that contains all fragments."""

    def __init__(self, *fragments):
        self.fragments = fragments


@dataclass(frozen=True)
class Step:
    """The keys of files are WORKER/PATH below logs. expected has the content of each partition.

    options has flags of `dualgap import`, and paths the arguments below logs.
    """

    files: dict[str, bytes]
    expected: list[bytes] | Refusal
    options: str = ""
    paths: str = "."
    absent_workers: str = ""


def set_files(disks, files):
    paths = {disks / name.replace("/", "/logs/", 1): content for name, content in files.items()}
    for directory in disks.directory.glob("[abc]/logs"):
        for path in sorted(directory.rglob("*"), reverse=True):
            if path.is_file() and path not in paths:
                path.unlink()
            elif path.is_dir() and not any(path.iterdir()):
                path.rmdir()
    for path, content in paths.items():
        decode = gzip.decompress if path.suffix == ".gz" else bytes
        if not path.exists() or decode(path.read_bytes()) != content:
            write_content(path, content)


def parse_rows(lines):
    return [tuple(map(float, line.replace(":", " ").split())) for line in lines if line]


def find_dataset(disks):
    with suppress(NotFoundError):
        return disks.client.get_dataset(disks.dataset)


def run_scenario(disks, steps, on_workers=True):
    """A local import reads the files of worker a."""
    for step_index, step in enumerate(steps):
        print(f"step_index={step_index}")
        set_files(disks, step.files)
        with omit_workers(*step.absent_workers):
            run_step(disks, step, on_workers)


def run_step(disks, step, on_workers):
    def import_files(**options):
        for flag in step.options.split():
            name, _, value = flag.removeprefix("--").partition("=")
            options[name] = value or True
        directory = "logs" if on_workers else disks / "a/logs"
        paths = [f"{directory}/{path}".removesuffix("/.") for path in step.paths.split()]
        return disks.client.import_files(disks.dataset, paths, on_workers=on_workers, **options)

    def list_identities(result):
        groups = result.partitions, result.added, result.deleted
        return [[part.identity for part in group] for group in groups]

    before = find_dataset(disks)
    if isinstance(step.expected, Refusal):
        for dry_run in (True, False):
            with pytest.raises(InvalidInputError) as error:
                import_files(dry_run=dry_run)
            assert all(text in str(error.value) for text in step.expected.fragments), error.value
            assert find_dataset(disks) == before
        return
    prediction = import_files(dry_run=True)
    assert find_dataset(disks) == before
    assert list_identities(import_files()) == list_identities(prediction)
    partitions = find_dataset(disks).partitions
    stored = [parse_rows(read_stored_rows(disks.client, part)) for part in partitions]
    expected = [parse_rows(content.decode().splitlines()) for content in step.expected]
    assert list(map(len, stored)) == list(map(len, expected)), list(map(len, stored))
    assert stored == expected, [rows[-1] for rows in stored]
    repetition = list_identities(import_files())
    assert repetition == [[part.identity for part in partitions], [], []], repetition
