"""Shorter, cut-off and rotated copies of stored rows count once, and new rows are never dropped."""

import gzip

import pytest
from msgspec import structs

from dualgap import ReadOptions
from dualgap.client.local_sources import LocalFiles
from dualgap.ingest.stored_rows import RowComparator
from tests.client.problems import create_problem
from tests.client.test_duplicate_rows import use_other_logarithms
from tests.ingest.support import LINES, write_lines, write_rows


def write_cut_off_lines(path, row_count):
    content = b"".join(LINES[:row_count])[:-3]
    path.write_bytes(gzip.compress(content) if path.suffix == ".gz" else content)


def test_partly_truncated_file_keeps_its_partition(disks):
    for row_count in (1000, 600):
        write_lines(disks / "a/logs/log", row_count)
        disks.import_files()
    assert disks.list_row_counts() == [1000]


def test_compressed_file_that_ended_within_a_line_is_superseded(disks):
    content = write_lines(disks / "rows", 600).read_bytes()
    (disks / "a/logs/log.gz").write_bytes(gzip.compress(content[:-3]))
    disks.import_files()
    write_lines(disks / "a/logs/log.gz", 1000)
    assert disks.import_files(replace=False) == [1000]


def test_import_between_the_copy_and_the_truncation_of_a_rotation_counts_once(disks):
    for name in ("log", "log.1"):
        write_lines(disks / "a/logs" / name, 600)
        disks.import_files()
    write_rows(disks / "a/logs/log", 5)
    assert disks.import_files(replace=False) == [5, 600]


def test_shorter_copy_of_a_removed_file_counts_once(disks):
    path = write_lines(disks / "a/logs/log", 1000)
    disks.import_files()
    path.unlink()
    write_lines(disks / "b/logs/log", 600)
    assert disks.import_files(replace=False) == [1000]


def test_copy_of_an_old_partition_is_skipped_on_a_cpu_with_other_logarithms(
    shared_client, tmp_path, unique_name, monkeypatch
):
    write_file = LocalFiles._write_file

    async def write_like_second_release(*arguments):
        return structs.replace(await write_file(*arguments), portable_identity="")

    content = b"label,count\n1,3\n0,5\n"
    (tmp_path / "log.csv").write_bytes(content)
    (tmp_path / "copy.csv.gz").write_bytes(gzip.compress(content))
    options = ReadOptions(hashing_version=1, numeric_columns=("count",), numeric_transform="log")
    with monkeypatch.context() as patch:
        patch.setattr(LocalFiles, "_write_file", write_like_second_release)
        shared_client.import_files(unique_name, tmp_path / "log.csv", options)
    use_other_logarithms(monkeypatch)
    assert not shared_client.import_files(unique_name, tmp_path / "copy.csv.gz").added
    (tmp_path / "other.csv").write_bytes(content.replace(b"3", b"3.000000001"))
    assert shared_client.import_files(unique_name, tmp_path / "other.csv").added


@pytest.mark.parametrize("write_file", [write_lines, write_cut_off_lines])
@pytest.mark.parametrize("row_count", [2, 600, 1000])
@pytest.mark.parametrize("replace", [False, True])
def test_truncated_file_is_kept_until_its_removal(disks, write_file, row_count, replace):
    path = write_lines(disks / "a/logs/log", 1000)
    write_rows(disks / "a/logs/other", 5)
    disks.import_files()
    identities = {part.identity for part in disks.client.get_dataset(disks.dataset).partitions}
    write_file(path, row_count)
    disks.import_files(replace=replace)
    assert disks.import_files() == disks.import_files() == [5, 1000]
    assert {
        part.identity for part in disks.client.get_dataset(disks.dataset).partitions
    } == identities
    path.unlink()
    assert disks.import_files() == [5]


@pytest.mark.parametrize("name", ["log", "log.gz"])
@pytest.mark.parametrize("changed_index", [0, 1, 300, 599])
@pytest.mark.parametrize("replace", [False, True])
def test_shorter_file_with_another_row_is_new(disks, name, changed_index, replace):
    path = write_lines(disks / "a/logs" / name, 1000)
    disks.import_files()
    content = b"".join([*LINES[:changed_index], b"1 0:7 2000:1\n", *LINES[changed_index + 1 : 600]])
    path.write_bytes(gzip.compress(content) if path.suffix else content)
    assert disks.import_files(replace=replace) == ([600] if replace else [600, 1000])


def test_alternating_last_row_leaves_the_current_partition(disks):
    for write_file in (write_lines, write_cut_off_lines) * 2:
        write_file(disks / "a/logs/log.gz", 600)
        assert disks.client.import_files(disks.dataset, "logs", on_workers=True).added
        assert disks.list_row_counts() == [600]


@pytest.mark.parametrize("row_count", [600, 900])
def test_compressed_mirror_that_ends_within_a_line_counts_once(disks, row_count):
    write_lines(disks / "a/logs/log.gz", 900)
    write_cut_off_lines(disks / "b/logs/log.gz", row_count)
    assert disks.import_files(replace=False) == disks.import_files() == [900]


@pytest.mark.parametrize("on_workers", [False, True])
@pytest.mark.parametrize("rotated_name", ["log.1.svm", "log.svm-20260131.gz"])
@pytest.mark.parametrize("row_counts", [(600, 300), (600, 600), (700, 650)])
def test_rotation_by_copy_counts_once_at_each_step(disks, on_workers, rotated_name, row_counts):
    def import_files():
        path = "logs" if on_workers else disks / "a/logs"
        disks.client.import_files(disks.dataset, path, on_workers=on_workers)
        return disks.list_row_counts()

    log = write_lines(disks / "a/logs/log.svm", 600)
    import_files()
    write_lines(log, row_counts[0])
    write_lines(log.with_name(rotated_name), row_counts[1])
    assert import_files() == [row_counts[0]]
    write_rows(log, 5)
    assert import_files() == import_files() == [5, row_counts[0]]


@pytest.mark.parametrize("on_workers", [False, True])
def test_first_rows_of_an_existing_file_are_a_distinct_file(disks, on_workers):
    for name, row_count in (("site-2", 1000), ("site", 600)):
        path = write_lines(disks / "a/logs" / name, row_count)
        path = f"logs/{name}" if on_workers else path
        disks.client.import_files(disks.dataset, path, on_workers=on_workers)
    assert disks.list_row_counts() == [600, 1000]


def test_first_rows_of_a_matrix_are_a_distinct_partition(shared_client, unique_name):
    matrix, labels = create_problem()
    shared_client.import_matrix(unique_name, matrix, labels)
    assert shared_client.import_matrix(unique_name, matrix[:-1], labels[:-1]).added


def test_reused_name_downloads_no_rows(disks, monkeypatch):
    monkeypatch.delattr(RowComparator, "_read_rows")
    for row_count in (600, 500, 700):
        content = write_rows(disks / "rows", row_count).read_bytes()
        (disks / "a/logs/log.gz").write_bytes(gzip.compress(content))
        assert disks.import_files() == [row_count]
