import pytest

from dualgap.errors import FormatVersionError
from dualgap.protocol.records import BlockList, BlockReference, Dataset, Root
from dualgap.schema.specification import FeatureSpecification
from dualgap.storage.blob_client import BlobRange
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


def test_block_list_of_an_import_has_the_bytes_of_release_0_4_0():
    """Otherwise importing a file again would not restore the list that its versions reference."""
    block_list = BlockList((BlockReference(BlobRange("a", 0, 1, "b"), 1, 1),), (1,), "d")
    assert encode_record(block_list) == (
        b"\x01\x83\xa6blocks\x91\x96\x94\xa1a\x00\x01\xa1b\x01\x01\xc0\x00\x00"
        b"\xabrow_digests\x91\x01\xaadictionary\xa1d"
    )


def test_root_has_a_version_that_coordinators_up_to_0_3_0_refuse():
    assert encode_record(Root())[0] > 2
