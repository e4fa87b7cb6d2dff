"""Listings and imports while files are moved, rotated, added or extended."""

import itertools
import shutil
import time
from pathlib import Path

import pytest

from dualgap import predict_files
from dualgap.client.datasets.local_sources import LocalFiles
from dualgap.errors import InvalidInputError
from dualgap.files.listing import MAX_WALK_COUNT, list_partition_files
from dualgap.ingest.parser_pool import ListFiles, ParserPool
from dualgap.scoring import evaluation, file_scoring
from dualgap.worker import file_listing
from tests.ingest.support import write_lines, write_rows
from tests.known_issues import KnownIssueError, mark_known_issue


def call_after_reads(monkeypatch, directory, callback):
    """Call callback with the walk's index, each time after directory's entries are read."""
    iterdir, indices = Path.iterdir, itertools.count()

    def read_directory(path):
        children = list(iterdir(path))
        if path == directory:
            callback(next(indices))
        return iter(children)

    monkeypatch.setattr(Path, "iterdir", read_directory)


def list_names(*paths):
    return [path.name for path in list_partition_files(paths)]


def rotate_by_renaming(path, rotated_path):
    path.rename(rotated_path)
    write_rows(path, 20)


def rotate_by_copying(path, rotated_path):
    shutil.copy(path, rotated_path)
    path.write_bytes(b"")


@pytest.mark.parametrize("are_named", [False, True])
@pytest.mark.parametrize("move_index", [0, 1])
def test_file_that_a_walk_misses_is_listed(tmp_path, monkeypatch, move_index, are_named):
    def move_file(index):
        if index == move_index:
            path.rename(tmp_path / "archive/web")

    paths = [write_rows(tmp_path / name, 1) for name in ("archive/old", "logs/new", "logs/web")]
    path, directories = paths[-1], [tmp_path / "archive", tmp_path / "logs"]
    call_after_reads(monkeypatch, directories[0], move_file)
    assert list_names(*(directories if are_named else [tmp_path])) == ["old", "web", "new"]


@pytest.mark.parametrize("rotate", [rotate_by_renaming, rotate_by_copying])
@pytest.mark.parametrize("rotation_index", [0, 1])
def test_rotated_file_is_listed_under_its_new_name(tmp_path, monkeypatch, rotate, rotation_index):
    path = write_rows(tmp_path / "web", 9)
    call_after_reads(
        monkeypatch,
        tmp_path,
        lambda index: index == rotation_index and rotate(path, tmp_path / "web.1"),
    )
    assert list_names(tmp_path) == ["web", "web.1"]


@pytest.mark.parametrize("walk_index", [0, 1])
def test_file_may_expire_during_a_walk(tmp_path, monkeypatch, walk_index):
    path, _ = write_rows(tmp_path / "old", 1), write_rows(tmp_path / "web", 2)
    call_after_reads(monkeypatch, tmp_path, lambda index: index == walk_index and path.unlink())
    assert list_names(tmp_path) == ["web"]


@pytest.mark.parametrize(
    "move_count",
    [2, 3, pytest.param(MAX_WALK_COUNT, marks=mark_known_issue("moving-file-is-omitted"))],
)
def test_file_that_consecutive_walks_miss_is_listed(tmp_path, monkeypatch, move_count):
    def move_file(index):
        """It enters the directory that has just been read, from the next one."""
        time.sleep(0.02)  # A directory's change time has the resolution of a timer tick.
        (tmp_path / f"{move_count - index}/web").rename(tmp_path / f"{move_count - index - 1}/web")

    for index in range(move_count):
        write_rows(tmp_path / f"{index}/old", 1)
        call_after_reads(
            monkeypatch,
            tmp_path / f"{move_count - index - 1}",
            lambda walk_index, index=index: walk_index == index and move_file(index),
        )
    write_rows(tmp_path / f"{move_count}/web", 9)
    if "web" not in list_names(tmp_path):
        raise KnownIssueError


def test_new_files_new_rows_and_hidden_files_cause_no_refusal(tmp_path, monkeypatch):
    def write_files(index):
        write_lines(tmp_path / "web", index + 2)
        write_rows(tmp_path / ".new", 1).rename(tmp_path / f"new-{index}")
        write_rows(tmp_path / ".offsets.tmp", 1).rename(tmp_path / ".offsets")

    write_lines(tmp_path / "web", 1)
    call_after_reads(monkeypatch, tmp_path, write_files)
    assert {"new-0", "web"} <= set(list_names(tmp_path))


def test_listing_is_refused_if_a_file_moves_during_every_walk(tmp_path, monkeypatch):
    path = write_rows(tmp_path / "web", 9)
    call_after_reads(
        monkeypatch, tmp_path, lambda index: rotate_by_renaming(path, tmp_path / f"web.{index}")
    )
    with pytest.raises(InvalidInputError, match="web was moved, replaced or truncated"):
        list_names(tmp_path)
    assert len(list(tmp_path.glob("web.*"))) == MAX_WALK_COUNT


def test_worker_lists_a_file_that_moves_during_the_first_walk(tmp_path, monkeypatch):
    path, directory = write_rows(tmp_path / "logs/web", 9), tmp_path / "archive"
    directory.mkdir()
    call_after_reads(monkeypatch, directory, lambda index: index or path.rename(directory / "web"))
    files = file_listing.create_listing(tmp_path, ("archive", "logs")).files
    assert [item.file.name for item in files] == ["archive/web"]


@pytest.mark.parametrize("rotate", [rotate_by_renaming, rotate_by_copying])
def test_worker_refuses_a_log_that_is_rotated_after_its_listing(tmp_path, monkeypatch, rotate):
    inspect_file = file_listing.inspect_file

    def rotate_and_inspect(path, name):
        rotate(path, tmp_path / "web.1")
        return inspect_file(path, name)

    write_rows(tmp_path / "web", 9)
    monkeypatch.setattr(file_listing, "inspect_file", rotate_and_inspect)
    with pytest.raises(InvalidInputError, match="web was moved, replaced or truncated"):
        file_listing.create_listing(tmp_path, (".",))


@pytest.mark.parametrize("rotate", [rotate_by_renaming, rotate_by_copying])
def test_local_import_refuses_a_log_that_is_rotated_after_its_listing(
    shared_client, unique_name, tmp_path, monkeypatch, rotate
):
    collect_replies = ParserPool.collect_replies

    async def rotate_after_listing(pool, request):
        replies = await collect_replies(pool, request)
        if isinstance(request, ListFiles) and not rotated_path.exists():
            rotate(path, rotated_path)
        return replies

    path, rotated_path = write_rows(tmp_path / "web", 9), tmp_path / "web.1"
    write_rows(tmp_path / "app", 3)
    monkeypatch.setattr(ParserPool, "collect_replies", rotate_after_listing)
    with pytest.raises(InvalidInputError, match="web was moved, replaced or truncated"):
        shared_client.import_files(unique_name, tmp_path)
    added = shared_client.import_files(unique_name, tmp_path).added
    assert {3, 9} <= {part.summary.row_count for part in added}


def test_local_import_succeeds_if_a_stored_file_expires_after_it_is_hashed(
    shared_client, unique_name, tmp_path, monkeypatch
):
    describe_files = LocalFiles.describe_files

    async def describe_and_remove(*arguments, **options):
        described = await describe_files(*arguments, **options)
        paths[0].unlink(missing_ok=True)
        return described

    paths = [write_rows(tmp_path / f"hour-{count}", count) for count in (1, 2)]
    shared_client.import_files(unique_name, paths[0])
    monkeypatch.setattr(LocalFiles, "describe_files", describe_and_remove)
    added = shared_client.import_files(unique_name, paths).added
    assert [part.summary.row_count for part in added] == [2]


@pytest.mark.parametrize("rotate", [rotate_by_renaming, rotate_by_copying])
def test_scoring_refuses_a_log_that_is_rotated_after_its_listing(
    shared_client, unique_name, tmp_path, monkeypatch, rotate
):
    open_source = evaluation.open_source

    def rotate_and_open(path, *arguments, **options):
        rotate(path, tmp_path / "web.1")
        return open_source(path, *arguments, **options)

    shared_client.import_files(unique_name, write_rows(tmp_path / "web", 30))
    shared_client.train_model(unique_name, unique_name, l2=0.1)
    model = shared_client.download_model(unique_name)
    for module, score_files in (
        (evaluation, evaluation.evaluate_files),
        (file_scoring, predict_files),
    ):
        monkeypatch.setattr(module, "open_source", rotate_and_open)
        with pytest.raises(InvalidInputError, match="web was moved, replaced or truncated"):
            list(score_files(write_rows(tmp_path / "web", 30), model))
