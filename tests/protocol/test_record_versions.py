import pytest

from dualgap.errors import FormatVersionError
from dualgap.protocol.records import BlockList, Dataset, Root
from dualgap.schema.specification import FeatureSpecification
from dualgap.storage.records import FORMAT_VERSION, decode_record, encode_record


@pytest.mark.parametrize("record", [Root(), Dataset(FeatureSpecification(), ())])
def test_rewritten_records_have_a_raised_version_and_earlier_versions_are_read(record):
    content = encode_record(record)
    assert content[0] > 1
    for version in range(1, FORMAT_VERSION + 1):
        assert decode_record(bytes([version]) + content[1:], type(record)) == record
    with pytest.raises(FormatVersionError, match=f"format_version={FORMAT_VERSION + 1}"):
        decode_record(bytes([FORMAT_VERSION + 1]) + content[1:], type(record))


def test_unchanged_record_stays_readable_by_earlier_releases():
    assert encode_record(BlockList(()))[0] == 1


def test_root_has_a_version_that_coordinators_up_to_0_3_0_refuse():
    assert encode_record(Root())[0] > 2
