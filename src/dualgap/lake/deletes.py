"""Reads the positions of the deleted rows of a data file."""

import functools
import zlib

import numpy as np
import pyarrow.parquet as pq
from numpy.typing import NDArray

from dualgap.errors import InvalidInputError
from dualgap.files.locations import parse_location
from dualgap.lake.snapshots import DeleteFile

# A portable 64-bit Roaring bitmap follows it, in both formats.
VECTOR_MAGIC = (1681511377).to_bytes(4, "little")


@functools.lru_cache(maxsize=4)  # A reader opens its data file for each chunk.
def read_deleted_positions(deletes: tuple[DeleteFile, ...]) -> NDArray[np.int64]:
    """Return them in ascending order. Delete files are immutable."""
    return np.unique(np.concatenate([np.empty(0, np.int64), *map(_read_positions, deletes)]))


def _read_positions(file: DeleteFile) -> NDArray[np.int64]:
    if not file.name:
        return _decode_vector(file.inline_vector)
    path = parse_location(file.name)
    with path.open("rb") as stream:
        if file.kind == "parquet":
            table = pq.read_table(
                stream, columns=["pos"], filters=[("file_path", "=", file.data_path)]
            )
            return np.asarray(table["pos"].to_numpy(), np.int64)
        stream.seek(file.offset)
        content = stream.read(int.from_bytes(stream.read(4), "big"))
        if stream.read(4) != zlib.crc32(content).to_bytes(4, "big"):
            raise InvalidInputError(f"the deletion vector in {path} has a wrong checksum")
        return _decode_vector(content)


def _decode_vector(content: bytes) -> NDArray[np.int64]:
    from pyroaring import BitMap64

    if not content.startswith(VECTOR_MAGIC):
        raise InvalidInputError(f"a deletion vector has the unknown format {content[:4].hex()}")
    return np.array(BitMap64.deserialize(content[len(VECTOR_MAGIC) :]).to_array(), np.int64)
