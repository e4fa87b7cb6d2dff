"""The rows that a file had before it grew count once."""

import gzip

import pytest
from msgspec import structs

from dualgap.client import local_sources
from dualgap.data.readers import read_rows
from dualgap.data.row_digest import RowHasher
from dualgap.data.rows import slice_rows
from dualgap.data.specification import ReadOptions
from dualgap.errors import ConflictError
from dualgap.ingest.importer import write_partition
from dualgap.ingest.row_prefixes import hash_prefixes
from tests.ingest.support import LINES, write_lines, write_rows


@pytest.fixture
def import_files(shared_client, tmp_path, unique_name):
    def run_import(path=tmp_path, **options):
        shared_client.import_files(unique_name, path, **options)
        partitions = shared_client.get_dataset(unique_name).partitions
        return [part.summary.row_count for part in partitions]

    return run_import


def test_grown_file_supersedes_its_partition(import_files, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for row_count, path in ((600, tmp_path), (601, "log"), (1000, tmp_path)):
        write_lines(tmp_path / "log", row_count)
        assert import_files(path) == [row_count]
    write_lines(tmp_path / "log", 600)
    assert import_files() == [1000]
    assert import_files(replace=True) == [600]


@pytest.mark.parametrize("missing_byte_count", [1, 3])
@pytest.mark.parametrize("row_count", [600, 1000])
def test_file_that_ended_within_a_line(import_files, tmp_path, missing_byte_count, row_count):
    (tmp_path / "log").write_bytes(b"".join(LINES[:600])[:-missing_byte_count])
    assert import_files() == [600]
    write_lines(tmp_path / "log", row_count)
    assert import_files() == import_files() == [row_count]


def test_file_that_grew_before_its_rotation(import_files, tmp_path):
    write_lines(tmp_path / "log", 600)
    import_files()
    (tmp_path / "log.1.gz").write_bytes(gzip.compress(b"".join(LINES)))
    write_rows(tmp_path / "log", 700)
    assert import_files() == [700, 1000]


@pytest.mark.parametrize(
    ("name", "rotated_name"),
    [
        ("log.gz", "log.1.gz"),
        ("log.1", "log.2.gz"),
        ("log.9.gz", "log.10.gz"),
        ("log.svm", "log-2026-01-31.svm"),
        ("web-01.svm", "web-01-2026-01-31.svm"),
        ("web.svm", "web-2026-01-31T10-00-00.svm"),
        ("log.1.svm", "log.2.svm.gz"),
    ],
)
def test_rotation_may_change_a_suffix(import_files, tmp_path, name, rotated_name):
    import_files(write_lines(tmp_path / name, 600))
    (tmp_path / name).unlink()
    assert import_files(write_lines(tmp_path / rotated_name, 1000)) == [1000]


@pytest.mark.parametrize("rotated_name", ["log.1", "log.1.gz"])
def test_rotated_file_that_ended_within_a_line(import_files, tmp_path, rotated_name):
    (tmp_path / "log").write_bytes(b"".join(LINES[:600])[:-3])
    write_rows(tmp_path / "log.1", 20)
    import_files()
    (tmp_path / "log.1").rename(tmp_path / "log.2")
    write_lines(tmp_path / rotated_name, 1000)
    write_rows(tmp_path / "log", 10)
    assert import_files() == [20, 10, 1000]


@pytest.mark.parametrize("path", [".", "site-2"])
def test_file_that_still_exists_was_not_rotated(import_files, tmp_path, path):
    import_files(write_lines(tmp_path / "site", 1))
    write_lines(tmp_path / "site-2", 2)
    assert import_files(tmp_path / path) == import_files(replace=True) == [1, 2]


@pytest.mark.parametrize("replace", [False, True])
@pytest.mark.parametrize("grown_name", ["a", "b"])
def test_one_of_two_identical_files_grows(import_files, tmp_path, grown_name, replace):
    import_files([write_lines(tmp_path / name, 5) for name in "ab"])
    write_lines(tmp_path / grown_name, 9)
    assert import_files(replace=replace) == import_files(replace=replace) == [5, 9]


@pytest.mark.parametrize("replace", [False, True])
def test_copies_of_different_lengths_count_once(disks, replace):
    for row_counts in ((500, 490), (700, 690), (700, 695), (700, 800), (900, 900)):
        for node_id, row_count in zip("ab", row_counts, strict=True):
            write_lines(disks / node_id / "logs/log", row_count)
        assert disks.import_files(replace=replace) == [max(row_counts)]


def test_lagging_copy_does_not_replace_a_lost_file(disks):
    write_lines(disks / "a/logs/log", 700)
    write_lines(disks / "b/logs/log", 690)
    disks.import_files()
    disks.replace_disk("a")
    assert disks.import_files() == [700]
    write_lines(disks / "b/logs/log", 800)
    assert disks.import_files() == [800]


# Each step has the row counts of all files by WORKER/NAME, and is followed by an import.
MIRROR_HISTORIES = {
    "unrotated_copy": [{"a/log": 600, "b/log": 600}, {"a/log.1": 600, "b/log": 600}],
    "both_names": [{"a/log": 600, "b/log": 600}, {"a/log.1": 600, "b/log.1": 600, "b/log": 600}],
    "both_names_after_growth": [
        {"a/log": 600, "b/log": 600},
        {"a/log.1": 900, "b/log.1": 900, "b/log": 600},
    ],
    "both_names_on_the_first_worker": [
        {"a/log": 600, "b/log": 600},
        {"a/log.1": 900, "b/log.1": 900, "a/log": 600},
    ],
    "partly_grown_copy": [
        {"a/log": 600, "b/log": 600},
        {"a/log.1": 900, "b/log.1": 900, "b/log": 700},
    ],
    "outgrown_rotated_copy": [{"a/log.1": 600}, {"a/log": 900}],
    "late_rotated_copy": [{"a/log": 900}, {"b/log.1.gz": 600}],
    "late_unrotated_copy": [{"a/log.1": 900}, {"b/log": 600}, {"b/log": 700}],
    "removed_original": [{"a/log": 900}, {"a/log": 900, "b/log": 600}, {"b/log": 600}],
    "failover": [{"a/log": 900}, {"a/log": 900, "b/log": 600}, {"b/log": 1000}],
    "short_copy": [{"a/log": 900, "b/log": 2}, {"a/log": 900, "b/log": 900}],
    "copy_rotated_first": [{"a/log": 900, "b/log.1": 600}],
}


@pytest.mark.parametrize("history", MIRROR_HISTORIES.values(), ids=MIRROR_HISTORIES)
def test_mirrored_log_counts_once(disks, history):
    for files in history:
        for path in disks.directory.glob("[ab]/logs/*"):
            path.unlink()
        for name, row_count in files.items():
            write_lines(disks / name.replace("/", "/logs/"), row_count)
        row_counts = disks.import_files(replace=False)
    expected = max(max(files.values()) for files in history)
    assert row_counts == disks.import_files(replace=False) == [expected]


def test_equal_first_row_on_another_worker_is_no_copy(disks):
    write_lines(disks / "a/logs/part-0", 700)
    write_lines(disks / "b/logs/part-0", 1)
    assert disks.import_files() == [1, 700]


@pytest.mark.parametrize("name", ["log", "log.1.gz"])
def test_partition_without_a_digest_of_its_rows(import_files, tmp_path, name):
    async def write_like_first_release(*arguments):
        return structs.replace(await write_partition(*arguments), rows_identity="")

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(local_sources, "write_partition", write_like_first_release)
        import_files(write_lines(tmp_path / "log", 600))
    assert import_files(write_rows(tmp_path / "log", 700)) == [600, 700]
    assert import_files(write_lines(tmp_path / name, 1000)) == [700, 1000]


@pytest.mark.parametrize("missing_fields", [(), ("rows_identity",)])
def test_unterminated_file_of_an_earlier_release(import_files, tmp_path, missing_fields):
    def omit_new_fields(_, partition):
        return structs.replace(partition, **dict.fromkeys(missing_fields, ""))

    (tmp_path / "log").write_bytes(b"".join(LINES[:600])[:-3])
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(local_sources.ParseResult, "complete_partition", omit_new_fields)
        import_files()
    assert import_files(write_rows(tmp_path / "log", 700)) == [600, 700]
    assert import_files(write_lines(tmp_path / "log", 1000)) == [700, 1000]


def test_reused_name_adds_a_partition(import_files, tmp_path):
    for last_line in (b"1 1:1", b"1 2:1 3:1"):
        (tmp_path / "log").write_bytes(b"".join(LINES[:5]) + last_line)
        import_files()
    write_rows(tmp_path / "log", 7)
    assert import_files() == [6, 6, 7]


def test_grown_file_keeps_its_sampling_rate(import_files, tmp_path):
    import_files(write_lines(tmp_path / "log", 600), negative_sampling_rate=0.5)
    with pytest.raises(ConflictError, match="negative_sampling_rate"):
        import_files(write_lines(tmp_path / "log", 1000))


@pytest.mark.parametrize("replace", [False, True])
def test_copy_on_another_worker_may_lag(disks, replace):
    for row_counts in ((600, 600), (1000, 600), (1000, 600), (1000, 1000)):
        for node_id, row_count in zip("ab", row_counts, strict=True):
            write_lines(disks / node_id / "logs/log", row_count)
        assert disks.import_files(replace=replace) == [max(row_counts)]


def test_prefix_digests_do_not_depend_on_batches(tmp_path):
    (rows,) = read_rows(write_rows(tmp_path / "log", 12), ReadOptions())
    batches, digests = [slice_rows(rows, start, start + 4) for start in (0, 4, 8)], {}
    assert len(list(hash_prefixes(batches, {1, 4, 5, 6, 12, 13}, digests))) == 3
    assert list(digests) == [1, 4, 5, 6]
    for row_count, digest in digests.items():
        hasher = RowHasher()
        hasher.add_rows(slice_rows(rows, 0, row_count))
        assert digest == hasher.get_digest()
