"""The same rows must not enter a dataset or a job twice."""

import contextlib
import gzip
from types import SimpleNamespace

import numpy as np
import pytest

from dualgap import ReadOptions
from dualgap.errors import ConflictError, InvalidInputError
from dualgap.formats.tables import hashing
from dualgap.ingest import parser_service
from dualgap.ingest.parser_pool import ParserPool
from tests.client.problems import write_partitions
from tests.ingest.support import write_content


def list_identities(partitions):
    return [part.identity for part in partitions]


def compress_file(path, modification_time):
    compressed_path = path.with_suffix(".libsvm.gz")
    compressed_path.write_bytes(gzip.compress(path.read_bytes(), mtime=modification_time))
    return compressed_path


@pytest.mark.parametrize("replaces_others", [False, True])
def test_recompressed_copy_is_skipped(shared_client, tmp_path, unique_name, replaces_others):
    paths = write_partitions(tmp_path, 2, row_count=20_000)
    stored = shared_client.import_files(unique_name, paths[0]).added
    for modification_time in (1, 2):
        copies = [compress_file(path, modification_time) for path in paths]
        result = shared_client.import_files(
            unique_name, copies, expected_partitions=7, replace=replaces_others
        )
        assert (list_identities(result.skipped), result.others) == (list_identities(stored), ())
        stored += result.added
        assert len(stored) == 2 and list_identities(result.partitions) == list_identities(stored)
        assert shared_client.get_dataset(unique_name).partitions == result.partitions


def test_copies_within_one_import_count_once(shared_client, tmp_path, unique_name):
    (path,) = write_partitions(tmp_path, 1)
    shared_client.import_files(unique_name, path)
    for modification_time in (1, 2):
        shared_client.import_files(unique_name, [compress_file(path, modification_time), path])
        assert len(shared_client.get_dataset(unique_name).partitions) == 1


def test_copies_in_two_datasets_count_once(shared_client, tmp_path, unique_name):
    (path,) = write_partitions(tmp_path, 1)
    datasets = [f"{unique_name}-plain", f"{unique_name}-compressed"]
    shared_client.import_files(datasets[0], path)
    shared_client.import_files(datasets[1], compress_file(path, 1))
    shared_client.train_model(unique_name, datasets)
    assert shared_client.download_model(unique_name).metadata.row_count == 200


def test_rows_with_two_sampling_rates_are_refused(shared_client, tmp_path, unique_name):
    (path,) = write_partitions(tmp_path, 1)
    datasets = [f"{unique_name}-complete", f"{unique_name}-sampled"]
    shared_client.import_files(datasets[0], path)
    shared_client.import_files(datasets[1], path, negative_sampling_rate=0.5)
    with pytest.raises(ConflictError, match="negative_sampling_rate"):
        shared_client.train_model(unique_name, datasets)
    with pytest.raises(ConflictError, match="negative_sampling_rate"):
        shared_client.import_files(datasets[1], compress_file(path, 1))


def use_other_logarithms(monkeypatch):
    async def parse_in_this_process(_, request):
        for reply in parser_service._compute_replies(request):
            yield reply

    monkeypatch.setattr(ParserPool, "stream_replies", parse_in_this_process)
    other_numpy = SimpleNamespace(**vars(np))
    other_numpy.log1p = lambda numbers: np.nextafter(np.log1p(numbers), 0)
    monkeypatch.setattr(hashing, "np", other_numpy)


def test_copy_is_skipped_on_a_cpu_with_other_logarithms(
    shared_client, tmp_path, unique_name, monkeypatch
):
    content = b"label,count\n1,3\n0,5\n"
    (tmp_path / "log.csv").write_bytes(content)
    (tmp_path / "copy.csv.gz").write_bytes(gzip.compress(content))
    (tmp_path / "other.csv").write_bytes(content.replace(b"5", b"6"))
    options = ReadOptions(hashing_version=1, numeric_columns=("count",), numeric_transform="log")
    stored = shared_client.import_files(unique_name, tmp_path / "log.csv", options).added
    result = shared_client.import_files(
        unique_name, [tmp_path / "copy.csv.gz", tmp_path / "other.csv"]
    )
    assert (list_identities(result.skipped), len(result.added)) == (list_identities(stored), 1)


@pytest.mark.parametrize("name", ["log", "log.gz"])
@pytest.mark.parametrize("content", [b"1 1:1\n0 2:1", b"label,site\n1,a\n0,b"])
@pytest.mark.parametrize("ending", [b"", b"\n", b"\r", b"\r\n"])
def test_partition_records_whether_its_last_line_ends(
    shared_client, tmp_path, unique_name, name, content, ending
):
    path = write_content(tmp_path / name, content + ending)
    (partition,) = shared_client.import_files(unique_name, path).added
    assert partition.unterminated_length == (0 if ending else len(content.splitlines()[-1]))


def write_log(path, indices):
    path.parent.mkdir(exist_ok=True)
    lines = (f"{index % 2},u{index},2026-01-01T{1 + index // 100:02}:30:00\n" for index in indices)
    path.write_text("label,user,time\n" + "".join(lines))
    return path


def test_rerun_of_an_hour_is_refused_until_it_replaces_the_first_run(
    shared_client, tmp_path, unique_name
):
    def write_run(run, file_count):
        parts = np.array_split(np.random.default_rng(file_count).permutation(600), file_count)
        return [
            write_log(tmp_path / f"part-{index}-{run}.csv", part)
            for index, part in enumerate(parts)
        ]

    options = ReadOptions(time_column="time")
    stored = shared_client.import_files(unique_name, write_run("a", 2), options).partitions
    rerun = write_run("b", 3)
    with pytest.raises(ConflictError, match=r"same 600 rows .* --replace") as error:
        shared_client.import_files(unique_name, rerun)
    assert all(str(path) in str(error.value) for path in rerun)
    assert shared_client.get_dataset(unique_name).partitions == stored
    result = shared_client.import_files(unique_name, rerun, replace=True)
    assert [part.summary.row_count for part in result.partitions] == [200] * 3


@pytest.mark.parametrize("row_count", [5, 600])
def test_copy_in_another_hive_directory_is_refused_unless_it_may_be_chance(
    shared_client, tmp_path, unique_name, row_count
):
    paths = [write_log(tmp_path / f"host={host}" / "log.csv", range(row_count)) for host in "ab"]
    shared_client.import_files(unique_name, paths[0], ReadOptions(time_column="time"))
    is_chance = row_count == 5
    if not is_chance:
        with pytest.raises(ConflictError, match=r"is a copy of .*host=a"):
            shared_client.import_files(unique_name, paths[1])
    result = shared_client.import_files(unique_name, paths[1], append=not is_chance)
    assert len(result.partitions) == 2


@pytest.mark.parametrize(
    "options",
    [ReadOptions(ignore_columns=("time",)), ReadOptions(time_column="time", time_resolution="1d")],
    ids=["untimed", "daily"],
)
@pytest.mark.parametrize("indices", [(0, 600), (0, 900), (300, 900), (600, 900)], ids=str)
def test_job_finds_shared_rows_that_were_read_with_other_time_options(
    shared_client, tmp_path, unique_name, options, indices
):
    names = [f"{unique_name}-hourly", f"{unique_name}-other"]
    hourly = write_log(tmp_path / "a.csv", range(600))
    other = write_log(tmp_path / "b.csv", range(*indices))
    other.write_text(other.read_text() + "\n")
    shared_client.import_files(names[0], hourly, ReadOptions(time_column="time"))
    shared_client.import_files(names[1], other, options)
    if indices[0] < 600:
        with pytest.raises(InvalidInputError, match=r"same features.*--time-resolution"):
            shared_client.train_model(unique_name, names)
    else:
        shared_client.train_model(unique_name, names)
        assert shared_client.download_model(unique_name).metadata.row_count == 900


def test_overwrite_by_a_rerun_with_fewer_files_is_refused(shared_client, tmp_path, unique_name):
    def import_run(file_count):
        parts = np.array_split(np.random.default_rng(file_count).permutation(600), file_count)
        paths = [write_log(tmp_path / f"{index}.csv", part) for index, part in enumerate(parts)]
        options = ReadOptions(time_column="time")
        return shared_client.import_files(unique_name, paths, options, overwrite=True).partitions

    remains = [part.identity for part in import_run(4)[2:]]
    with pytest.raises(
        ConflictError, match=f"delete NAME --partition {' --partition '.join(remains)}`"
    ):
        import_run(2)
    shared_client.delete_partitions(unique_name, remains)
    assert [part.summary.row_count for part in import_run(2)] == [300, 300]


@pytest.mark.parametrize(("day", "is_refused"), [(2, True), (3, False)])
def test_daily_tables_with_other_resolutions_are_distinct_if_their_days_are(
    shared_client, tmp_path, unique_name, day, is_refused
):
    names = []
    for index, (table_day, resolution) in enumerate([(1, "24h"), (2, "24h"), (day, "1h")]):
        lines = (f"{key % 2},k{key},2026-01-0{table_day}T12:00:00\n" for key in range(100))
        path = tmp_path / f"{index}.csv"
        path.write_text("label,key,time\n" + "".join(lines) + "\n" * index)
        names.append(f"{unique_name}-{index}")
        options = ReadOptions(time_column="time", time_resolution=resolution)
        shared_client.import_files(names[-1], path, options)
    with pytest.raises(InvalidInputError) if is_refused else contextlib.nullcontext():
        assert shared_client.train_model(unique_name, names).certified
