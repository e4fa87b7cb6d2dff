"""The dataset records of releases up to 0.3.0 get the paths that imports need."""

import msgspec
import pytest

from dualgap.migrations.dataset_records import decode_dataset
from dualgap.protocol.records import FilePath
from dualgap.rows.summary import RowSummary
from dualgap.storage.records import encode_record

SUMMARY = RowSummary(*[0] * 10, ())


def decode_partitions(record_version, partitions, **fields):
    required = {"name": "log", "block_list": "", "summary": SUMMARY, "feature_count": 1}
    records = [required | {"identity": str(index)} | part for index, part in enumerate(partitions)]
    record = {"specification": {}, "partitions": records, **fields}
    dataset = decode_dataset(bytes([record_version]) + msgspec.msgpack.encode(record))
    assert decode_dataset(encode_record(dataset)) == dataset
    return dataset.partitions


@pytest.mark.parametrize(
    ("fields", "expected_workers", "has_alphabetical_order"),
    [
        pytest.param({}, (), True, id="0.1.0"),
        pytest.param({"volume_id": None}, None, False, id="client"),
        pytest.param({"workers": ["a"], "fingerprint": "f", "volume_id": "v"}, ("a",), False),
    ],
)
def test_name_becomes_the_path(fields, expected_workers, has_alphabetical_order):
    (partition,) = decode_partitions(1, [fields])
    assert partition.paths == (FilePath("log", (), expected_workers),)
    assert partition.has_alphabetical_order == has_alphabetical_order


def test_last_listing_becomes_the_paths():
    origins = [
        {"name": "log.1", "fingerprint": "f", "workers": ["a"], "is_lost": True},
        {"name": "log", "fingerprint": "g", "workers": ["b"], "is_remote": True},
    ]
    (partition,) = decode_partitions(2, [{"fingerprint": "f"}], origins={"0": origins})
    assert partition.paths == (FilePath("log.1", ("log",), ("a",)), FilePath("log", (), ()))


def test_reused_name_belongs_to_its_last_partition():
    partitions = decode_partitions(2, [{"workers": [worker]} for worker in "aba"])
    assert [part.paths[0].is_reused for part in partitions] == [True, False, False]


def test_record_with_paths_keeps_them():
    paths = (FilePath("/disk/log", ("/logs/log",), content_digest="digest"),)
    (partition,) = decode_partitions(3, [{"paths": paths, "unterminated_length": 0}])
    assert (partition.paths, partition.unterminated_length) == (paths, 0)
