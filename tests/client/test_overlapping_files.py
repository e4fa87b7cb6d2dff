"""A job on files and datasets never counts the first rows of a log twice."""

import asyncio
import gzip
import time
from contextlib import suppress
from unittest import mock

import pytest
from msgspec.structs import replace

from dualgap import ReadOptions, create_job_options
from dualgap.client import imports
from dualgap.coordinator.leader import Leader
from dualgap.coordinator.operations import Operations, OverlapCheck
from dualgap.data.blocks import decode_blocks
from dualgap.data.specification import FeatureSpecification
from dualgap.errors import InvalidInputError
from dualgap.ingest import overlaps, row_ranges, stored_rows
from dualgap.ingest.stored_rows import RowComparator
from dualgap.protocol.api import SubmitJob
from dualgap.protocol.records import Dataset
from tests.coordinator.helpers import send_request
from tests.ingest.support import LINES, write_lines, write_rows
from tests.known_issues import KnownIssueError, mark_known_issue


@pytest.fixture
def count_trained_rows(shared_client, tmp_path, unique_name):
    def count_trained_rows(files):
        options = create_job_options(unique_name, unique_name, l2=1.0)
        shared_client.submit_job(options, files)
        shared_client.wait_for_job(options.job_id)
        return shared_client.download_model(unique_name).metadata.row_count

    shared_client.import_files(unique_name, write_lines(tmp_path / "log", 600))
    return count_trained_rows


@pytest.mark.parametrize(("name", "row_count"), [("log", 900), ("log.1.gz", 900), ("log", 300)])
def test_other_version_of_a_stored_file_is_refused(
    shared_client, count_trained_rows, tmp_path, unique_name, name, row_count
):
    (tmp_path / "log").unlink()
    path = write_lines(tmp_path / name, row_count)
    with pytest.raises(InvalidInputError, match="would count twice; import the file"):
        count_trained_rows(path)
    shared_client.import_files(unique_name, path)
    assert count_trained_rows(()) == max(600, row_count)


def test_leftover_temporary_dataset_is_checked(shared_client, tmp_path, unique_name):
    shared_client.import_files(unique_name, write_rows(tmp_path / "other", 5))
    path = write_lines(tmp_path / "log.gz", 900)
    options = create_job_options(unique_name, unique_name, l2=1.0)
    with mock.patch.object(imports, "delete_if_present"):  # As if the client was killed.
        shared_client.submit_job(options, path)
        shared_client.wait_for_job(options.job_id)
        shared_client.import_files(unique_name, write_lines(tmp_path / "log", 600))
        assert shared_client.submit_job(options, path).state == "certified"
    with pytest.raises(InvalidInputError, match="would count twice; import the file"):
        shared_client.submit_job(create_job_options(unique_name, unique_name), path)


def test_equal_and_unrelated_files_are_accepted(count_trained_rows, tmp_path):
    assert count_trained_rows(write_lines(tmp_path / "log.gz", 600)) == 600
    assert count_trained_rows(write_rows(tmp_path / "log", 700)) == 1300


def test_datasets_with_two_versions_of_a_log_are_refused(shared_client, tmp_path, unique_name):
    datasets = [unique_name, f"{unique_name}-grown"]
    for name in datasets:
        shared_client.import_files(name, write_lines(tmp_path / "log", 600))
    expected = shared_client.train_model(unique_name, datasets, job_id=unique_name)
    shared_client.import_files(datasets[1], write_lines(tmp_path / "log", 900))
    for files in (), write_rows(tmp_path / "other", 5):
        with pytest.raises(InvalidInputError, match="would count twice; delete the shorter"):
            shared_client.submit_job(create_job_options(unique_name, datasets), files)
    assert shared_client.train_model(unique_name, datasets, job_id=unique_name) == expected


def test_http_job_does_not_count_two_versions_of_a_log(
    shared_cluster, shared_client, tmp_path, unique_name
):
    row_counts = {unique_name: 600, f"{unique_name}-grown": 900}
    for name, row_count in row_counts.items():
        shared_client.import_files(name, write_lines(tmp_path / "log", row_count))
    body = {"id": unique_name, "model": unique_name, "dataset": list(row_counts), "l2": 1.0}
    response = send_request("POST", f"{shared_cluster.url}/v1/jobs", body)
    assert response.status == 400
    assert b"would count twice; delete the shorter" in response.body


def test_datasets_with_logs_that_differ_after_their_first_rows_are_accepted(
    shared_client, tmp_path, unique_name
):
    datasets, path = [unique_name, f"{unique_name}-other"], tmp_path / "log"
    for name, lines in zip(datasets, (LINES[:400], LINES[:100] + LINES[400:900]), strict=True):
        path.write_bytes(b"".join(lines))
        shared_client.import_files(name, path)
    shared_client.train_model(unique_name, datasets, l2=1.0)
    assert shared_client.download_model(unique_name).metadata.row_count == 1000


def test_leader_searches_all_datasets_in_one_pass():
    names = tuple(map(str, range(20)))
    operations = Operations(term := mock.Mock())
    term.reader.read_dataset = mock.AsyncMock(return_value=Dataset(FeatureSpecification(), ()))
    with mock.patch.object(overlaps, "run_blocking", wraps=overlaps.run_blocking) as run_blocking:
        asyncio.run(operations._refuse_overlaps(None, create_job_options("model", names)))
    assert 0 < run_blocking.call_count < len(names)


def test_refusal_does_not_advise_an_import_that_keeps_both_versions(
    shared_client, tmp_path, unique_name
):
    datasets = [unique_name, f"{unique_name}-grown"]
    shared_client.import_files(datasets[0], write_rows(tmp_path / "other", 5))
    result = shared_client.import_files(datasets[0], write_lines(tmp_path / "log-20260101", 600))
    shared_client.import_files(datasets[1], write_lines(tmp_path / "log", 900))
    with pytest.raises(InvalidInputError, match=r"delete the shorter partition$"):
        shared_client.train_model(unique_name, datasets, l2=1.0)
    shared_client.delete_dataset(datasets[0], [result.added[0].identity])
    shared_client.train_model(unique_name, datasets, l2=1.0)
    assert shared_client.download_model(unique_name).metadata.row_count == 905


WIDE_LINES = [f"{row % 2} 0:{row + 1} {500 if row % 5 else 1}:1\n" for row in range(900)]
LATE_LINES = [f"1 0:{row + 1} 600:1\n" for row in range(5000)] + WIDE_LINES
ZERO_LINES = [*WIDE_LINES[:200], "1 0:0.5 500:0\n", *WIDE_LINES[200:]]


@pytest.fixture
def import_lines(shared_client, tmp_path, unique_name):
    def import_lines(lines, name="log", feature_count=None, dataset=unique_name):
        content = "".join(lines).encode()
        (path := tmp_path / name).write_bytes(gzip.compress(content) if ".gz" in name else content)
        options = ReadOptions(feature_count=feature_count, max_invalid_rows=10_000, index_base=0)
        return shared_client.import_files(dataset, path, options).added[0]

    return import_lines


@pytest.mark.parametrize(
    ("lines", "filtered_count", "name", "row_count", "dataset_suffix"),
    [
        (WIDE_LINES, 500, "log", 900, ""),
        (WIDE_LINES, 500, "log.gz", 500, ""),
        (WIDE_LINES, 900, "log.1", 500, ""),
        (WIDE_LINES, 500, "log", 900, "-wide"),
        (LATE_LINES, 5500, "log", 5900, ""),
        (ZERO_LINES, 500, "log", 900, ""),
    ],
    ids=["grown", "compressed", "shorter", "other_dataset", "late_first_row", "explicit_zero"],
)
def test_rows_kept_under_a_small_feature_count_count_once(
    shared_client, import_lines, unique_name, lines, filtered_count, name, row_count, dataset_suffix
):
    import_lines(["0 2:1\n"], "other")
    filtered = import_lines(lines[:filtered_count], feature_count=100)
    import_lines(lines[:row_count], name, 1000, unique_name + dataset_suffix)
    datasets = sorted({unique_name, unique_name + dataset_suffix})
    with pytest.raises(InvalidInputError, match=f"--features 100, .* {filtered.identity}$"):
        shared_client.train_model(unique_name, datasets, l2=1.0)
    shared_client.delete_dataset(unique_name, [filtered.identity])
    shared_client.train_model(unique_name, datasets, l2=1.0)
    assert shared_client.download_model(unique_name).metadata.row_count == row_count + 1


def test_advice_keeps_the_rows_of_a_longer_filtered_file(shared_client, import_lines, unique_name):
    filtered = import_lines(WIDE_LINES, "log.1", 100)
    shorter = import_lines(WIDE_LINES[:500], "log", 1000)
    with pytest.raises(InvalidInputError, match=r"import the longer file .* after deleting"):
        shared_client.train_model(unique_name, unique_name, l2=1.0)
    shared_client.delete_dataset(unique_name, [filtered.identity])
    import_lines(WIDE_LINES, "log.1", 1000)
    with pytest.raises(InvalidInputError, match=f"omit the shorter file, .* {shorter.identity}$"):
        shared_client.train_model(unique_name, unique_name, l2=1.0)
    shared_client.delete_dataset(unique_name, [shorter.identity])
    shared_client.train_model(unique_name, unique_name, l2=1.0)
    assert shared_client.download_model(unique_name).metadata.row_count == 900


@pytest.mark.parametrize(
    "lines",
    [WIDE_LINES[400:], WIDE_LINES[:400] + WIDE_LINES[410:], WIDE_LINES[:300] + LATE_LINES[:600]],
    ids=["other_rows", "common_first_rows", "only_wide_rows_follow"],
)
def test_name_of_a_filtered_file_may_be_reused(shared_client, import_lines, unique_name, lines):
    import_lines(WIDE_LINES[:500], feature_count=100)
    import_lines(lines)
    shared_client.train_model(unique_name, unique_name, l2=1.0)
    assert shared_client.download_model(unique_name).metadata.row_count == 100 + len(lines)


@mark_known_issue("partial-partition-counts-twice")
def test_filtered_version_is_found_among_many_similar_files(
    shared_client, import_lines, unique_name
):
    for day in range(overlaps.MAX_FILTERED_PAIR_COUNT):
        import_lines(WIDE_LINES[:400] + [f"1 2:{day + 2}\n"] * 2, feature_count=100)
    import_lines(WIDE_LINES[:500], feature_count=100)
    import_lines(WIDE_LINES)
    with suppress(InvalidInputError):
        shared_client.train_model(unique_name, unique_name, l2=1.0)
        raise KnownIssueError("100 rows count twice")


@mark_known_issue("partial-partition-counts-twice")
def test_filtered_version_is_found_despite_an_early_zero(shared_client, import_lines, unique_name):
    import_lines(ZERO_LINES[190:700], feature_count=100)
    import_lines(ZERO_LINES[190:])
    with suppress(InvalidInputError):
        shared_client.train_model(unique_name, unique_name, l2=1.0)
        raise KnownIssueError("102 rows count twice")


def test_filtered_copy_that_the_job_omits_is_accepted(shared_client, import_lines, unique_name):
    import_lines(WIDE_LINES)
    import_lines(WIDE_LINES, feature_count=100, dataset=f"{unique_name}-narrow")
    shared_client.train_model(unique_name, [unique_name, f"{unique_name}-narrow"], l2=1.0)
    assert shared_client.download_model(unique_name).metadata.row_count == 900


@pytest.mark.parametrize("log_name", ["app.log", "app.log.1"])
@pytest.mark.parametrize(
    "name",
    ["app.log-20260101", "app.log.bak", "app.log.bak-20260101", "app_old.log.gz", "app.log~"],
)
def test_log_counts_once_beside_its_dated_copy(
    shared_client, tmp_path, unique_name, name, log_name
):
    (copy,) = shared_client.import_files(unique_name, write_lines(tmp_path / name, 600)).added
    shared_client.import_files(unique_name, write_lines(tmp_path / log_name, 900))
    with pytest.raises(
        InvalidInputError, match=f"from later imports, .* --partition {copy.identity}$"
    ):
        shared_client.train_model(unique_name, unique_name, l2=1.0)
    assert len(shared_client.get_dataset(unique_name).partitions) == 2
    shared_client.delete_dataset(unique_name, [copy.identity])
    shared_client.train_model(unique_name, unique_name, l2=1.0)
    assert shared_client.download_model(unique_name).metadata.row_count == 900


DISTINCT_FILES = {
    "common_first_rows": {"log.bak": LINES[:600], "log": LINES[:300] + LINES[301:900]},
    "common_first_and_last_rows": {
        "log.bak": LINES[:600],
        "log": [*LINES[:9], *LINES[8:9], *LINES[10:]],
    },
    "tiny": {"log.bak": LINES[:20], "log": LINES},
    "equal": {"log.bak": LINES, "log": LINES},
    "repeated_row": {"log.bak": LINES[:1] * 600, "log": LINES[:1] * 900 + LINES},
    "unrelated_names": {"site": LINES[:600], "site-2": LINES},
    "two_dates": {"log-20260101": LINES[:600], "log-20260102": LINES},
}


@pytest.mark.parametrize("files", DISTINCT_FILES.values(), ids=DISTINCT_FILES)
def test_distinct_files_of_a_dataset_are_accepted(shared_client, tmp_path, unique_name, files):
    for name, lines in files.items():
        (tmp_path / name).write_bytes(b"".join(lines))
    shared_client.import_files(unique_name, tmp_path)
    shared_client.train_model(unique_name, unique_name, l2=1.0)
    row_count = shared_client.download_model(unique_name).metadata.row_count
    assert row_count == sum(map(len, files.values()))


@mark_known_issue("advised-import-counts-rows-twice")
@pytest.mark.parametrize(
    "names", [("log-20260101", "log-20260102"), ("clicks", "events"), ("backup/log", "log")]
)
def test_snapshots_with_unrelated_names_count_once(shared_client, tmp_path, unique_name, names):
    (tmp_path / "backup").mkdir()
    for name, row_count in zip(names, (600, 900), strict=True):
        shared_client.import_files(unique_name, write_lines(tmp_path / name, row_count))
    with suppress(InvalidInputError):
        shared_client.train_model(unique_name, unique_name, l2=1.0)
        if shared_client.download_model(unique_name).metadata.row_count == 1500:
            raise KnownIssueError("600 rows count twice")


def test_submission_searches_again_only_if_a_dataset_has_changed():
    options, root = create_job_options("model", "logs"), mock.Mock(datasets={"logs": "first"})
    operations = Operations(mock.Mock())
    operations._describe_overlap = mock.AsyncMock(return_value="repeated search")
    asyncio.run(operations._refuse_overlaps(root, options, OverlapCheck(["first"], "")))
    for digest, expected in ("first", "earlier search"), ("second", "repeated search"):
        check = OverlapCheck([digest], "earlier search")
        with pytest.raises(InvalidInputError, match=expected):
            asyncio.run(operations._refuse_overlaps(root, options, check))


def test_sorted_files_are_not_compared_in_pairs(shared_client, tmp_path, unique_name):
    def import_lines(index, lines):
        (path := tmp_path / "export").write_bytes(b"".join([LINES[0]] * 20_000 + lines))
        return shared_client.import_files(f"{unique_name}-{index}", path).added

    def find_overlap():
        finder = overlaps.OverlapFinder(shared_client._connection.blobs)
        return shared_client._run_coroutine(finder.find_overlap(datasets, FeatureSpecification()))

    datasets = {str(day): import_lines(day, [LINES[day]] * 20_000) for day in range(1, 7)}
    with mock.patch.object(RowComparator, "match_prefix", side_effect=AssertionError):
        assert find_overlap() is None
    for row_count in 2**15, 2**15 + 1, 70_000:
        datasets["other"] = import_lines(row_count, [LINES[3]] * (row_count - 20_000))
        overlap = find_overlap()
        assert (overlap.dataset, overlap.file_dataset) == ("3", "other")


@pytest.mark.parametrize("common_tail_count", [0, 1000])
@pytest.mark.parametrize("common_row_count", [10, 20_000])
def test_sorted_files_are_read_once_and_only_until_they_differ(
    shared_client, tmp_path, unique_name, common_row_count, common_tail_count
):
    def import_day(day):
        lines = [LINES[0]] * common_row_count + [LINES[day]] * (30_000 - common_row_count)
        (path := tmp_path / "export").write_bytes(b"".join(lines + LINES[:common_tail_count]))
        return shared_client.import_files(f"{unique_name}-{day}", path).added

    def count_decoded_rows():
        row_counts.clear()
        search = finder.find_overlap(datasets, FeatureSpecification())
        with (
            mock.patch.object(row_ranges, "decode_blocks", decode_and_count),
            mock.patch.object(stored_rows, "decode_blocks", decode_and_count),
        ):
            assert not shared_client._run_coroutine(search)
        return sum(row_counts)

    def decode_and_count(buffers):
        row_counts.append((rows := decode_blocks(buffers)).row_count)
        return rows

    datasets, row_counts = {str(day): import_day(day) for day in range(1, 13)}, []
    finder = overlaps.OverlapFinder(shared_client._connection.blobs)
    max_row_count = 4000 + (2 * common_row_count if common_tail_count else 0)
    assert 0 < count_decoded_rows() < len(datasets) * max_row_count
    assert count_decoded_rows() == 0


def test_row_ranges_are_read_in_batches_and_skip_lost_rows(shared_client, tmp_path, unique_name):
    def map_ranges(ranges):
        return shared_client._run_coroutine(
            row_ranges.map_row_ranges(blobs, lambda rows: rows.valued_indices.tolist(), ranges)
        )

    blobs = shared_client._connection.blobs
    (part,) = shared_client.import_files(unique_name, write_lines(tmp_path / "log", 300)).added
    ranges = [row_ranges.RowRange(part, start, start + 40) for start in range(300)]
    expected = [list(range(300))[item.start : item.stop] for item in ranges]
    with mock.patch.object(blobs, "get_ranges", wraps=blobs.get_ranges) as get_ranges:
        assert map_ranges(ranges) == expected
    assert get_ranges.call_count == 6
    lost = row_ranges.RowRange(replace(part, block_list="0" * len(part.block_list)), 0, 1)
    assert map_ranges([ranges[0], lost, ranges[1]]) == [expected[0], None, expected[1]]


@pytest.mark.parametrize(
    "dataset_suffixes",
    [
        ("-a", "-b"),
        ("-b", "-a"),
        pytest.param(("", ""), marks=mark_known_issue("truncated-last-row-hides-an-overlap")),
    ],
)
def test_versions_that_differ_in_a_truncated_last_row_count_once(
    shared_client, import_lines, unique_name, dataset_suffixes
):
    datasets = [unique_name + suffix for suffix in dataset_suffixes]
    truncated_lines = [*WIDE_LINES[:-1], WIDE_LINES[-1].removesuffix(" 500:1\n")]
    import_lines(truncated_lines, "log-20260101", dataset=datasets[0])
    import_lines(WIDE_LINES, "log", dataset=datasets[1])
    with pytest.raises(InvalidInputError, match="would count twice"):
        shared_client.train_model(unique_name, sorted(set(datasets)), l2=1.0)
        raise KnownIssueError("900 rows count twice")


def test_leader_passes_a_deadline_to_each_search():
    operations = Operations(term := mock.Mock())
    term.reader.read_dataset = mock.AsyncMock(return_value=Dataset(FeatureSpecification(), ()))
    operations._overlaps = finder = mock.AsyncMock()
    searches = finder.find_overlap, finder.find_internal_overlap, finder.find_filtered_overlap
    for search in searches:
        search.return_value = None
    start_time = time.monotonic()
    asyncio.run(operations._describe_overlap(None, create_job_options("model", "logs"), 4.0))
    for search in searches:
        assert start_time + 4.0 <= search.call_args.args[2] <= time.monotonic() + 4.0


def test_leader_passes_the_result_of_its_search_to_the_submission():
    leader = mock.AsyncMock(_reservations=mock.MagicMock())
    operations = leader._operations
    operations.run_exclusively = lambda function: function()
    asyncio.run(
        Leader.handle_request(leader, SubmitJob(options=create_job_options("model", "logs")))
    )
    _, handler = operations.apply_once.call_args.args
    assert handler.keywords == {"overlap_check": operations.prepare_submission.return_value}
