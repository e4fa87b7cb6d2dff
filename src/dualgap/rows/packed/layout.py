"""The constants and the header of a block."""

import struct
from typing import NamedTuple

import numpy as np

from dualgap.errors import FormatVersionError, InvalidInputError
from dualgap.schema.limits import MAX_FEATURE_COUNT

SIGNATURE = b"DGBK"
FORMAT_VERSION = 4
HEADER = struct.Struct("<4sI16sQ8I")  # The signature, the version and BlockHeader.
HEADER_SIZE, SEED_OFFSET = HEADER.size, 24

MAX_BLOCK_ROW_COUNT = 2**20
MAX_BLOCK_NONZERO_COUNT = 8_000_000
MAX_LABEL_COUNT = 16
MAX_ATTRIBUTE_COUNT = 16  # Including the time.
MAX_ATTRIBUTE_VALUE_COUNT = 4096

TILE_ROW_COUNT = 32
# The lists of a tile are the tiers, which start at these codes, and then UNCODED and VALUED.
TIER_BASES = (0, 32, 288, 4384)
TIER_COUNT, UNCODED, VALUED, LIST_COUNT = 4, 4, 5, 6

# The first byte of a packed array.
WIDTH_MASK, LITERAL_FLAG = 63, 128
MAX_WIDTH = 31
# Number codes. 0 and 1 are those values, and FIRST_NUMBER_CODE + i is number i of the dictionary.
SINGLE_LITERAL, DOUBLE_LITERAL, MISSING_NUMBER, FIRST_NUMBER_CODE = 2, 3, 4, 5


class BlockHeader(NamedTuple):
    """dictionary is a digest. attribute_count includes the time, which is the first if has_time."""

    dictionary: str
    seed: int
    byte_count: int
    row_count: int
    nonzero_count: int
    feature_count: int
    max_tile_nonzero_count: int
    label_count: int
    attribute_count: int
    has_time: int

    @property
    def tile_count(self) -> int:
        return -(-self.row_count // TILE_ROW_COUNT)

    @property
    def section_count(self) -> int:
        return self.tile_count + self.attribute_count


def compute_sections_start(section_count: int) -> int:
    """Return the size of the header with its padded table of offsets."""
    return HEADER_SIZE + 8 * (section_count // 2 + 1)


def read_version(buffer: bytes | memoryview) -> int:
    """Return the format version of a block of any release."""
    require_valid(len(buffer) >= 8 and buffer[:4] == SIGNATURE, "it has no header")
    return int.from_bytes(buffer[4:8], "little")


def read_header(buffer: bytes | memoryview) -> BlockHeader:
    """buffer is exactly one block. Its table of offsets is within it, but is not checked."""
    if (version := read_version(buffer)) != FORMAT_VERSION:
        raise FormatVersionError(
            f"block has format version {version}; this release reads 1, 3 and {FORMAT_VERSION}"
        )
    require_valid(len(buffer) >= HEADER_SIZE, "it has no header")
    digest, *fields = HEADER.unpack_from(buffer)[2:]
    header = BlockHeader(digest.hex(), *fields)
    require_valid(
        compute_sections_start(header.section_count) < header.byte_count == len(buffer)
        and header.byte_count % 8 == 0
        and 1 <= header.row_count <= MAX_BLOCK_ROW_COUNT
        and header.max_tile_nonzero_count <= header.nonzero_count <= MAX_BLOCK_NONZERO_COUNT
        and header.feature_count <= MAX_FEATURE_COUNT
        and 1 <= header.label_count <= MAX_LABEL_COUNT
        and header.has_time <= min(1, header.attribute_count)
        and header.attribute_count <= MAX_ATTRIBUTE_COUNT,
        "a field of its header is out of range",
    )
    return header


def require_valid(is_valid: bool | np.bool_, cause: str) -> None:
    if not is_valid:
        raise InvalidInputError(f"block is corrupt: {cause}")
