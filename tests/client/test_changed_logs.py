"""Imports distinguish truncations, copies and restores from the changes that resemble them."""

import gzip
import os
import shutil

import pytest

from tests.client.test_known_limits import mark_open_bug
from tests.client.test_restored_files import remove_contents
from tests.ingest.support import LINES, write_lines, write_rows


def write_content(path, content):
    path.write_bytes(gzip.compress(content) if path.suffix == ".gz" else content)


def format_urls(row_count):
    rows = (f"{index % 2},/{'x' * 150}/{index}\n" for index in range(row_count))
    return ("label,url\n" + "".join(rows)).encode()


@pytest.mark.parametrize("name", ["log", "log.1", "archive"])
@pytest.mark.parametrize("byte_count", [0, len(LINES[0]) - 3, 5 * len(LINES[0])])
def test_renamed_and_truncated_file_is_kept_until_its_removal(disks, name, byte_count):
    path = write_lines(disks / "a/logs/log", 1000)
    write_rows(disks / "a/logs/other", 7)
    disks.import_files()
    path = path.rename(path.with_name(name))
    os.truncate(path, byte_count)
    assert disks.import_files() == disks.import_files() == [7, 1000]
    path.unlink()
    assert disks.import_files() == [7]


def test_truncated_file_is_kept_after_a_move_to_another_worker(disks):
    write_rows(disks / "c/logs/other", 7)
    for row_count in (1000, 600):
        path = write_lines(disks / "a/logs/log", row_count)
        disks.import_files()
    moved = shutil.move(path, disks / "b/logs")
    assert disks.import_files() == disks.import_files() == [7, 1000]
    os.unlink(moved)
    assert disks.import_files() == [7]


def test_window_slides_next_to_an_ephemeral_import_directory(disks):
    """Only the first replacement of that directory is indistinguishable from a disk's loss."""
    for hour in range(1, 6):
        remove_contents(disks / "a/logs")
        write_rows(disks / f"a/logs/hour-{hour}", hour)
        disks.replace_disk("b")
        assert disks.import_files() == disks.import_files() == sorted({1, hour})


def test_file_that_expired_before_the_last_import_is_deleted_after_a_disk_loss(disks):
    paths = [write_rows(disks / f"a/logs/hour-{hour}", hour) for hour in (1, 2)]
    disks.import_files()
    paths[0].unlink()
    disks.import_files(replace=False)
    disks.replace_disk("b")
    assert disks.import_files() == [2]


def test_file_that_was_overwritten_in_place_is_deleted_after_a_disk_loss(disks):
    for row_count in (1, 2):
        write_rows(disks / "a/logs/log", row_count)
        disks.replace_disk("b")
        assert disks.import_files() == [row_count]


@pytest.mark.parametrize("step", [1, 2])
def test_refilled_window_slides_across_midnight(disks, step):
    for first_hour in range(18, 27, step):
        remove_contents(disks / "a/logs")
        hours = list(range(first_hour, first_hour + 6))
        for hour in hours:
            path = write_rows(disks / f"a/logs/hour-{hour % 24:02}", hour)
            os.utime(path, (0, 100 * first_hour + hour % 24))
        assert disks.import_files() == hours


def test_removal_after_an_intact_file_deletes_its_partition(disks, tmp_path):
    paths = [write_rows(disks / f"a/logs/part-{index}", index) for index in range(1, 6)]
    disks.import_files()
    os.replace(shutil.copy(paths[0], tmp_path), paths[0])
    paths[2].unlink()
    assert disks.import_files() == [1, 2, 4, 5]


@pytest.mark.parametrize("on_workers", [False, True])
@pytest.mark.parametrize(
    "states",
    [[{"log.1": 900, "log.1.gz": 900}, {"log.1.gz": 900}], [{"log.1": 700}], [{"log": 60}]],
)
def test_compressed_and_shorter_copies_count_once(disks, on_workers, states):
    logs = disks / "a/logs"
    for state in ({"log": 900}, *states):
        remove_contents(logs)
        for name, row_count in state.items():
            write_content(logs / name, format_urls(row_count))
        path = "logs" if on_workers else logs
        disks.client.import_files(disks.dataset, path, on_workers=on_workers)
        assert disks.list_row_counts() == [900]


@pytest.mark.parametrize(
    ("name", "prefix", "endings"),
    [
        ("log", b"".join(LINES), (b"0 1:99999999", b"0 1:2.5")),
        ("log.gz", b"".join(LINES[:15]), (b"0 1:1\n", b"1 1:1\n", b"0 1:1\n")),
        ("log.csv", format_urls(100), (b"0,/incorrect", b"0,/home")),
    ],
    ids=["value", "label", "category"],
)
def test_replacement_imports_a_corrected_last_row(disks, name, prefix, endings):
    for ending in endings:
        write_content(disks / "a/logs" / name, prefix + ending)
        result = disks.client.import_files(disks.dataset, "logs", on_workers=True, replace=True)
        assert len(result.added) == len(disks.list_row_counts()) == 1


@mark_open_bug("damage-resembles-a-removal")
def test_table_that_is_cut_within_its_last_cell_keeps_its_partition(disks):
    for content in (format_urls(100), format_urls(100)[:-2]):
        write_content(disks / "a/logs/log.csv", content)
        result = disks.client.import_files(disks.dataset, "logs", on_workers=True, replace=True)
    assert not result.deleted


@mark_open_bug("damage-resembles-a-removal")
def test_file_that_is_lost_in_an_ephemeral_import_directory_keeps_its_partition(disks):
    paths = [write_rows(disks / f"a/logs/hour-{hour}", hour) for hour in (1, 2)]
    for _ in range(2):
        disks.replace_disk("b")
        disks.import_files()
    shutil.move(paths[0], disks / "b/logs")
    disks.replace_disk("b")
    assert disks.import_files() == [1, 2]


def refill_directory(disks, row_counts):
    """row_counts maps the number in each file's name to its row count."""
    remove_contents(disks / "a/logs")
    for number, row_count in row_counts.items():
        write_rows(disks / f"a/logs/part-{number:02}", row_count)
    return disks.import_files()


@pytest.mark.parametrize(
    ("numbers", "new_number"),
    [
        ((0, 1, 2, 3, 4, 5), 2),
        ((0, 1, 2, 5), 2),
        ((0, 1, 3, 4, 5), 2),
        ((0, 5, 10, 15), 10),
        ((0, 5, 10, 15), 8),
        pytest.param((0, 1, 5), 2, marks=mark_open_bug("restore-resembles-wrapped-numbers")),
    ],
)
def test_restore_followed_by_a_new_file_keeps_the_later_partitions(disks, numbers, new_number):
    expected = refill_directory(disks, {number: number + 1 for number in numbers})
    restored = {number: number + 1 for number in numbers[:2]}
    row_counts = refill_directory(disks, restored | {new_number: 99})
    assert set(row_counts) >= set(expected) - {new_number + 1}


@pytest.mark.parametrize("stride", [1, 5])
def test_each_wrapped_number_displaces_one_file(disks, stride):
    for numbers in ((0, 9, 10, 11), (0, 1)):
        row_counts = refill_directory(disks, {stride * number: number + 1 for number in numbers})
    assert row_counts == [1, 2, 11, 12]


@pytest.mark.parametrize(
    "row", ["1,site0,us", pytest.param("0,other,us", marks=mark_open_bug("corrected-last-row"))]
)
def test_replacement_imports_one_new_unterminated_row(disks, row):
    for rows in ([f"{index % 2},site{index},us" for index in range(500)], [row]):
        (disks / "a/logs/log.csv").write_text("\n".join(["label,site,country", *rows]))
        assert disks.import_files() == [len(rows)]


@pytest.mark.parametrize(
    ("value", "length"),
    [
        *((b"0.699999988079071", length) for length in (3, 6, 16)),
        (b"0.99999999", 1),
        (b"-0.69999999999999996", 7),
        (b"6.999999999999999556e-01", 20),
        pytest.param(b"0.69999999999999996", 3, marks=mark_open_bug("corrected-last-row")),
    ],
)
def test_file_that_is_cut_within_a_value_counts_once(disks, value, length):
    for ending in (value + b"\n", value[:length]):
        write_content(disks / "a/logs/log", b"".join(LINES[:300]) + b"1 3:1 7:" + ending)
        assert disks.import_files(replace=False) == [301]


@pytest.mark.parametrize(
    "corrected",
    [
        b"0 1:0.6 2:25",
        pytest.param(b"0 1:0.7 2:2", marks=mark_open_bug("corrected-last-row")),
        pytest.param(b"0 1:0.7", marks=mark_open_bug("corrected-last-row")),
    ],
)
def test_replacement_imports_a_shortened_last_row(disks, corrected):
    for ending in (b"0 1:0.7 2:25\n", corrected):
        write_content(disks / "a/logs/log", b"".join(LINES) + ending)
        result = disks.client.import_files(disks.dataset, "logs", on_workers=True, replace=True)
        assert len(result.added) == len(disks.list_row_counts()) == 1
