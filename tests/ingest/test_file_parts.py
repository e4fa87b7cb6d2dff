"""A file of several parts gives the partition that one part would."""

import logging
from collections import Counter

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import xxhash

from dualgap import ReadOptions
from dualgap.client.datasets import worker_scheduler
from dualgap.client.datasets.worker_scheduler import WorkerScheduler
from dualgap.errors import InvalidInputError
from dualgap.formats import parquet, text
from dualgap.formats.readers import open_source, read_rows, read_source
from dualgap.ingest.source_files import describe_file
from dualgap.operations.import_requests import HashWorkerFile, ImportWorkerPart
from dualgap.protocol.records import BlockList
from dualgap.rows.row_identity import sketch_rows
from dualgap.rows.sparse_rows import concatenate_rows
from dualgap.storage.stored_blocks import BlockReader, decode_stored_blocks
from tests.formats.comparison import assert_rows_equal
from tests.ingest.support import NODE_IDS


def write_file(path, labels, line_ending="\n"):
    if path.suffix == ".parquet":
        labels = [None if label == "x" else float(label) for label in labels]
        table = pa.table({"label": labels, "indices": [[row] for row in range(len(labels))]})
        pq.write_table(table, path, row_group_size=30)
        return path
    separator = {".tsv": "\t", ".csv": ",", ".libsvm": None}[path.suffix]
    lines = [
        f"{label}{separator}u{row}" if separator else f"{label} {row}:1"
        for row, label in enumerate(labels)
    ]
    header = [f"\N{BYTE ORDER MARK}click{separator}user"] if separator else []
    path.write_bytes(line_ending.join(header + lines).encode())
    return path


def open_parts(path, **options):
    options = ReadOptions(label_column="click" if "sv" in path.suffix[-2:] else None, **options)
    bounds = open_source(path, options).list_part_bounds()
    sources = [open_source(path, options) for _ in bounds[1:]]
    for index, source in enumerate(sources):
        source.part = range(*bounds[index : index + 2])
    return options, sources


@pytest.fixture
def small_parts(monkeypatch):
    monkeypatch.setattr(text, "PART_BYTE_COUNT", 333)
    monkeypatch.setattr(parquet, "MIN_PART_ROW_COUNT", 50)


@pytest.mark.parametrize("line_ending", ["\n", "\r\n"])
@pytest.mark.parametrize("suffix", ["libsvm", "tsv", "parquet"])
def test_parts_have_each_row_once(tmp_path, small_parts, suffix, line_ending):
    path = write_file(tmp_path / f"rows.{suffix}", [0, 1] * 200, line_ending)
    options, sources = open_parts(path)
    batches = [batch for source in sources for batch in read_source(source, 1)]
    assert len(sources) > 5
    assert_rows_equal(concatenate_rows(batches), concatenate_rows(list(read_rows(path, options))))
    lengths = [source.unterminated_length for source in sources]
    assert not any(lengths[:-1]) and bool(lengths[-1]) == (suffix != "parquet")


def test_file_whose_rows_cannot_be_found_from_the_middle_is_one_part(tmp_path, small_parts):
    quoted = write_file(tmp_path / "rows.csv", [0, 1] * 200)
    utf16 = write_file(tmp_path / "rows.tsv", [0, 1] * 200)
    utf16.write_bytes(utf16.read_text("utf-8-sig").encode("utf-16"))
    compressed = write_file(tmp_path / "rows.libsvm", [0, 1] * 2000)
    compressed.write_bytes(pa.compress(compressed.read_bytes(), "gzip", asbytes=True))
    for path in quoted, utf16, compressed:
        assert path.stat().st_size > 1000 and len(open_parts(path)[1]) <= 1


@pytest.mark.parametrize(
    ("suffix", "location"), [("libsvm", "line 301"), ("tsv", "line 302"), ("parquet", "row 301")]
)
def test_error_names_the_position_in_the_file(tmp_path, small_parts, suffix, location):
    path = write_file(tmp_path / f"rows.{suffix}", [0, 1] * 150 + ["x"] + [0] * 99, "\r\n")
    with pytest.raises(InvalidInputError, match=f"{location}:"):
        for source in open_parts(path)[1]:
            list(read_source(source, 1))


def test_skipped_line_is_located_from_the_start_of_its_part(tmp_path, small_parts, caplog):
    path = write_file(tmp_path / "rows.tsv", [0, 1] * 150 + ["x"] + [0] * 99)
    with caplog.at_level(logging.WARNING):
        for source in open_parts(path, max_invalid_rows=1)[1]:
            list(read_source(source, 1))
    _, line, _, _, offset = caplog.records[0].args[1].split()
    assert path.read_bytes()[int(offset) :].splitlines()[int(line) - 1] == b"x\tu300"


def write_large_file(path):
    """It has three parts. The second has no row with a positive weight."""
    count = 2 * parquet.MIN_PART_ROW_COUNT + 1000
    rows = np.arange(count)
    labels = np.where(np.isin(rows, [5, count - 5]), np.nan, rows % 7 == 0)
    indices = pa.ListArray.from_arrays(np.arange(count + 1), rows % 100_003)
    weights = 1.0 * (rows // parquet.MIN_PART_ROW_COUNT != 1)
    table = pa.table({"label": labels, "weight": weights, "indices": indices})
    pq.write_table(table, path, row_group_size=2**17)
    return path


def check_partition(client, partition, path, options):
    async def read_blocks():
        blobs = client._connection.blobs
        record = await blobs.get_record(partition.block_list, BlockList, 60.0)
        locations = [block.location for block in record.blocks]
        return record, await BlockReader(blobs).read_blocks(locations, 60.0)

    block_list, blocks = client._run_coroutine(read_blocks())
    expected = concatenate_rows(list(read_rows(path, options)))
    assert_rows_equal(decode_stored_blocks(blocks), expected)
    specification = open_source(path, options).specification
    sketch, digests = sketch_rows(expected, specification)
    assert partition.row_identity == sketch.create_identity(specification)
    stops = np.cumsum([block.row_count for block in block_list.blocks])
    assert list(block_list.row_digests) == digests[stops].tolist()
    assert (partition.summary.row_count, partition.invalid_row_count) == (expected.row_count, 2)


def test_first_invalid_row_is_named_although_a_later_part_fails_sooner(disks):
    rows, path = np.arange(2 * parquet.MIN_PART_ROW_COUNT), disks / "a/logs/rows.parquet"
    is_invalid = np.isin(rows - parquet.MIN_PART_ROW_COUNT, [-1, 0])
    table = pa.table({"label": pa.array(rows % 2, mask=is_invalid), "user": rows})
    pq.write_table(table, path, row_group_size=2**14)
    with pytest.raises(InvalidInputError, match=f"row {parquet.MIN_PART_ROW_COUNT}:"):
        disks.client.import_files(disks.dataset, path)


def test_workers_divide_a_file_and_store_the_blocks_that_a_client_does(disks, monkeypatch):
    async def count_request(self, workers, request):
        part_counts[workers[0].node_id] += isinstance(request, ImportWorkerPart)
        return await run_operation(self, workers, request)

    part_counts, run_operation = Counter(), WorkerScheduler.run_on_first_worker
    monkeypatch.setattr(worker_scheduler, "MIN_HEDGE_DELAY", float("inf"))
    monkeypatch.setattr(WorkerScheduler, "run_on_first_worker", count_request)
    path = write_large_file(disks / "a/logs/rows.parquet")
    for node_id in NODE_IDS[1:]:
        (disks / node_id / "logs/rows.parquet").write_bytes(path.read_bytes())
    client, options = disks.client, ReadOptions(weight_column="weight", max_invalid_rows=2)
    (remote,) = client.import_files(disks.dataset, "logs", options, on_workers=True).added
    assert part_counts == dict.fromkeys(NODE_IDS, 1)
    check_partition(client, remote, path, options)
    (local,) = client.import_files(f"{disks.dataset}-local", path, options).added
    assert (local.block_list, local.summary) == (remote.block_list, remote.summary)

    options = ReadOptions(weight_column="weight", max_invalid_rows=1)
    with pytest.raises(InvalidInputError, match="2 rows are invalid"):
        client.import_files(f"{disks.dataset}-refused", path, options)


def test_workers_hash_a_shared_table_together_and_get_the_digest_of_a_client(disks, monkeypatch):
    async def record_request(self, workers, request):
        if isinstance(request, HashWorkerFile):
            pieces[workers[0].node_id] = request.start, request.stop
        return await run_operation(self, workers, request)

    pieces, run_operation = {}, WorkerScheduler.run_on_first_worker
    monkeypatch.setattr(worker_scheduler, "MIN_HEDGE_DELAY", float("inf"))
    monkeypatch.setattr(WorkerScheduler, "run_on_first_worker", record_request)
    path, generator = disks / "a/logs/rows.parquet", np.random.default_rng(0)
    users = [generator.bytes(2**13).hex() for _ in range(1600)]  # Four chunks.
    table = pa.table({"label": np.arange(len(users)) % 2, "user": users})
    pq.write_table(table, path, compression="none")
    for node_id in NODE_IDS[1:]:
        (disks / node_id / "logs/rows.parquet").hardlink_to(path)
    client, options = disks.client, ReadOptions(label_column="label")
    (remote,) = client.import_files(disks.dataset, "logs", options, on_workers=True).added
    assert sorted(pieces.values()) == [(0, 1), (1, 2), (2, 4)]
    assert describe_file(path, "", options, 2).content_digest == remote.paths[0].content_digest
    content = bytearray(path.read_bytes())
    for offset in (1000, len(content) // 2, len(content) - 2**16):
        content[offset] ^= 1
        path.write_bytes(content)
        assert describe_file(path, "", options).content_digest != remote.paths[0].content_digest
        content[offset] ^= 1


def test_table_of_an_earlier_hashing_version_keeps_its_sequential_digest(tmp_path, monkeypatch):
    path = write_file(tmp_path / "rows.tsv", [0, 1] * 200)
    monkeypatch.setattr("dualgap.ingest.source_files.HASH_CHUNK_BYTES", 100)
    options = ReadOptions(label_column="click", hashing_version=3)
    digest = describe_file(path, "", options, defers_chunks=True).content_digest
    assert digest == xxhash.xxh3_128_hexdigest(path.read_bytes())
