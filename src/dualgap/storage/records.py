"""The stored form of a Struct: one format version byte, followed by msgpack.

The version is 1 unless the Struct has a class variable record_version. A type has a higher one if
an earlier release, which ignores unknown fields, would misread it or drop them in a rewrite.
"""

from typing import NamedTuple, Self, TypeVar

import msgspec

from dualgap.errors import FormatVersionError
from dualgap.storage.digests import Buffer, Digest, compute_digest

Record = TypeVar("Record")

FORMAT_VERSION = 4


def encode_record(record: msgspec.Struct) -> bytes:
    return bytes([getattr(record, "record_version", 1)]) + msgspec.msgpack.encode(record)


class EncodedRecord(NamedTuple):
    """For a caller that needs a record's digest before the record is stored."""

    content: bytes
    digest: Digest

    @classmethod
    def create(cls, record: msgspec.Struct) -> Self:
        content = encode_record(record)
        return cls(content, compute_digest(content))


def decode_record(content: Buffer, record_type: type[Record]) -> Record:
    if not 1 <= content[0] <= FORMAT_VERSION:
        raise FormatVersionError(
            f"stored {record_type.__name__} has format_version={content[0]}, "
            f"this release reads up to format_version={FORMAT_VERSION}"
        )
    try:
        return msgspec.msgpack.decode(memoryview(content)[1:], type=record_type)
    except msgspec.DecodeError as error:
        raise FormatVersionError(
            f"stored {record_type.__name__} has a layout that this release cannot read: {error}"
        ) from error
