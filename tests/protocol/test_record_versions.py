import pytest

from dualgap.data.specification import FeatureSpecification
from dualgap.errors import FormatVersionError
from dualgap.protocol.records import BlockList, Dataset, Root
from dualgap.storage.records import decode_record, encode_record


@pytest.mark.parametrize("record", [Root(), Dataset(FeatureSpecification(), ())])
def test_rewritten_records_have_version_2_and_version_1_is_read(record):
    content = encode_record(record)
    assert content[0] == 2
    for version in (b"\1", b"\2"):
        assert decode_record(version + content[1:], type(record)) == record
    with pytest.raises(FormatVersionError, match="format_version=3"):
        decode_record(b"\3" + content[1:], type(record))


def test_unchanged_record_stays_readable_by_earlier_releases():
    assert encode_record(BlockList(()))[0] == 1
