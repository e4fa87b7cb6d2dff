"""A job on files and datasets never counts rows twice."""

import re
import subprocess
from unittest import mock

import pytest

from dualgap import ReadOptions, create_job_options
from dualgap.errors import InvalidInputError
from tests.coordinator.web.helpers import send_request
from tests.helpers import DUALGAP_COMMAND
from tests.ingest.support import LINES, write_content, write_lines, write_rows

WIDE_LINES = [b"%d 0:%d %d:1\n" % (row % 2, row + 1, 500 if row % 5 else 1) for row in range(900)]
LATE_LINES = [b"1 0:%d 600:1\n" % (row + 1) for row in range(5000)] + WIDE_LINES
ZERO_LINES = [*WIDE_LINES[:2], b"1 0:0.5 500:0\n", *WIDE_LINES[2:]]


@pytest.fixture
def count_trained_rows(shared_client, unique_name):
    def count_trained_rows(datasets, files=()):
        options = create_job_options(unique_name, datasets, l2=1.0)
        shared_client.submit_job(options, files)
        shared_client.wait_for_job(options.job_id)
        return shared_client.download_model(unique_name).metadata.row_count

    return count_trained_rows


@pytest.fixture
def import_lines(shared_client, tmp_path, unique_name):
    """Import one file into a dataset of its own, and return the name of that."""
    names = (f"{unique_name}-{index}" for index in range(100))

    def import_lines(lines, name="log", feature_count=None, **options):
        path, dataset = write_content(tmp_path / name, b"".join(lines)), next(names)
        read_options = ReadOptions(feature_count=feature_count, max_invalid_rows=10_000)
        shared_client.import_files(dataset, path, read_options, **options)
        return dataset

    return import_lines


@pytest.mark.parametrize(
    ("name", "row_count"), [("log", 900), ("log.1.gz", 900), ("other", 300), ("other", 20)]
)
def test_other_version_of_a_stored_file_is_refused(
    shared_client, count_trained_rows, import_lines, tmp_path, name, row_count
):
    dataset, path = import_lines(LINES[:600]), write_lines(tmp_path / name, row_count)
    remedy = re.escape(f"omit the file {path} ({row_count} rows)")
    with pytest.raises(InvalidInputError, match=f"would count twice;.* {remedy}"):
        count_trained_rows(dataset, path)
    shared_client.import_files(dataset, path)
    assert count_trained_rows(dataset) == max(600, row_count)


def test_leftover_temporary_dataset_is_checked(shared_client, import_lines, tmp_path, unique_name):
    dataset, path = import_lines(LINES[990:], "other"), write_lines(tmp_path / "log.gz", 900)
    options = create_job_options(unique_name, dataset, l2=1.0)
    # As if the client was killed.
    with mock.patch("dualgap.client.datasets.submissions.delete_if_present"):
        shared_client.submit_job(options, path)
        shared_client.wait_for_job(options.job_id)
        shared_client.import_files(dataset, write_lines(tmp_path / "log", 600))
        assert shared_client.submit_job(options, path).state == "certified"
    with pytest.raises(InvalidInputError, match="would count twice"):
        shared_client.submit_job(create_job_options(unique_name, dataset), path)


def test_equal_and_unrelated_files_are_accepted(count_trained_rows, import_lines, tmp_path):
    dataset = import_lines(LINES[:600])
    assert count_trained_rows(dataset, write_lines(tmp_path / "copy.gz", 600)) == 600
    assert count_trained_rows(dataset, write_rows(tmp_path / "log", 700)) == 1300


TWO_VERSIONS = {
    "dates": ("log-20260101", LINES[:600], "log-20260102", LINES[:900]),
    "unrelated_names": ("clicks", LINES[:900], "events", LINES[:600]),
    "backup": ("backup/log", LINES[:600], "log", LINES[:900]),
    "few_rows": ("log", LINES[:3], "log.1.gz", LINES[:900]),
    "cut_last_row": ("copy", [*LINES[:899], b"1 899:10"], "log", LINES[:900]),
    "corrected_row": ("log", LINES[:900], "log", [*LINES[:450], b"1 7:7\n", *LINES[451:900]]),
    "common_first_rows": ("log", LINES[:400], "log", LINES[:100] + LINES[400:900]),
    "trimmed_start": ("a", LINES[:600], "b", LINES[300:]),
}


@pytest.mark.parametrize("files", TWO_VERSIONS.values(), ids=TWO_VERSIONS)
def test_datasets_with_two_versions_of_a_log_are_refused(
    count_trained_rows, import_lines, tmp_path, files
):
    datasets = [import_lines(files[1], files[0]), import_lines(files[3], files[2])]
    for extra_files in (), write_rows(tmp_path / "other", 5):
        with pytest.raises(InvalidInputError, match="would count twice") as error:
            count_trained_rows(datasets, extra_files)
        paths = str(tmp_path / files[0]), str(tmp_path / files[2])
        for expected in *datasets, *paths, "accept-overlap":
            assert expected in str(error.value)


def test_each_remedy_of_a_refusal_works(shared_client, count_trained_rows, import_lines, tmp_path):
    datasets = [import_lines(LINES[:600], "a"), import_lines(LINES[300:], "b")]
    shared_client.import_files(datasets[0], write_rows(tmp_path / "other", 5))
    with pytest.raises(InvalidInputError) as error:
        count_trained_rows(datasets)
    shared_client.import_files(datasets[1], tmp_path / "b", append=True)
    assert count_trained_rows(datasets) == 1305
    name, identity = re.search(r"delete (\S+) --partition (\S+)` \(600 ", str(error.value)).groups()
    shared_client.delete_dataset(name, [identity])
    assert count_trained_rows(datasets) == 705


def test_known_job_is_returned_although_its_datasets_now_overlap(
    shared_client, import_lines, tmp_path, unique_name
):
    datasets = [import_lines(LINES[:600]), import_lines(LINES[:600])]
    expected = shared_client.train_model(unique_name, datasets, job_id=unique_name)
    shared_client.import_files(datasets[1], write_lines(tmp_path / "log", 900))
    assert shared_client.train_model(unique_name, datasets, job_id=unique_name) == expected


def test_http_job_does_not_count_two_versions_of_a_log(shared_cluster, import_lines, unique_name):
    datasets = [import_lines(LINES[:600]), import_lines(LINES[:900])]
    body = {"id": unique_name, "model": unique_name, "dataset": datasets, "l2": 1.0}
    response = send_request("POST", f"{shared_cluster.url}/v1/jobs", body)
    assert response.status == 400
    assert b"would count twice" in response.body


DISTINCT_FILES = {
    "repeated_rows": ("hour-1", LINES[:1] * 600 + LINES[1:2], "hour-2", LINES[:1] * 900),
    "few_first_rows": ("hour-1", LINES[:3], "hour-2", LINES),
    "common_first_rows": ("log", LINES[:400], "log", LINES[:20] + LINES[400:900]),
}


@pytest.mark.parametrize("files", DISTINCT_FILES.values(), ids=DISTINCT_FILES)
def test_distinct_files_are_accepted(count_trained_rows, import_lines, files):
    datasets = [import_lines(files[1], files[0]), import_lines(files[3], files[2])]
    assert count_trained_rows(datasets) == len(files[1]) + len(files[3])


@pytest.mark.parametrize(
    ("lines", "filtered_count", "name", "row_count"),
    [
        (WIDE_LINES, 500, "log", 900),
        (WIDE_LINES, 900, "log", 900),
        (WIDE_LINES, 500, "other.gz", 500),
        (WIDE_LINES, 900, "log.1", 500),
        (LATE_LINES, 5500, "log", 5900),
        (ZERO_LINES, 500, "log", 900),
    ],
    ids=["grown", "same_file", "compressed", "shorter", "late_first_row", "explicit_zero"],
)
def test_rows_kept_under_a_small_feature_count_are_refused_beside_wider_ones(
    shared_client,
    count_trained_rows,
    import_lines,
    tmp_path,
    lines,
    filtered_count,
    name,
    row_count,
):
    filtered = import_lines(lines[:filtered_count], feature_count=100)
    wider = import_lines(lines[:row_count], name, 1000)
    with pytest.raises(InvalidInputError, match="--features"):
        count_trained_rows([filtered, wider])
    with pytest.raises(InvalidInputError, match="--features 100"):
        shared_client.import_files(filtered, (tmp_path / name).rename(tmp_path / "moved"))


def test_filtered_copy_that_the_job_omits_is_accepted(count_trained_rows, import_lines):
    datasets = [import_lines(WIDE_LINES), import_lines(WIDE_LINES, feature_count=100)]
    assert count_trained_rows(datasets) == 900


def test_other_rows_may_be_appended_beside_filtered_ones(count_trained_rows, import_lines):
    filtered = import_lines(WIDE_LINES[:500], feature_count=100)
    assert count_trained_rows([filtered, import_lines(WIDE_LINES[500:], append=True)]) == 500


@pytest.mark.parametrize("lines", [LINES[300:], LINES[:20]], ids=["run", "prefix"])
def test_command_in_a_refusal_keeps_all_rows_without_the_files(
    shared_cluster, shared_client, import_lines, tmp_path, unique_name, lines
):
    datasets = [import_lines(LINES[:600]), import_lines(lines)]
    (tmp_path / "log").unlink()
    with pytest.raises(InvalidInputError, match="would count twice") as error:
        shared_client.train_model(unique_name, datasets, l2=1.0)
    arguments = re.search(r"`dualgap (dataset accept-overlap .*)`", str(error.value))[1].split()
    cluster_option = "--cluster", ",".join(shared_cluster.urls)
    subprocess.run([*DUALGAP_COMMAND, *arguments, *cluster_option], check=True)
    shared_client.train_model(unique_name, datasets, l2=1.0)
    assert shared_client.download_model(unique_name).metadata.row_count == 600 + len(lines)
