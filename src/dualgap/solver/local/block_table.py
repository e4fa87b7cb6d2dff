"""The blocks that a worker has, and a sequence of them as one argument for the decoder."""

from collections.abc import Sequence
from functools import cached_property
from typing import NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from dualgap.errors import InternalError, InvalidInputError
from dualgap.rows.decay import Decay
from dualgap.rows.packed.dictionary import Dictionary, create_dictionary
from dualgap.rows.packed.encoder import encode_block
from dualgap.rows.packed.layout import (
    FIRST_NUMBER_CODE,
    HEADER_SIZE,
    TILE_ROW_COUNT,
    read_header,
    require_valid,
)
from dualgap.rows.packed.reader import read_attribute
from dualgap.rows.sparse_rows import Rows
from dualgap.solver.kernels.arrays import Buffer, Bytes, Flags, Floats, Indices, Integers, Records

# A target is a private number from 1, SHARED + a feature, or DENSE + a column of the dense block.
SHARED, DENSE, TARGET_MASK = 2**31, 2**31 + 2**30, 2**30 - 1
# A tile is identified by block << TILE_SHIFT | its index in that block.
TILE_SHIFT, TILE_MASK = 32, 2**32 - 1
DENSE_FILTER_MASK = 4095
# As the identity_count of a recoded block, this exceeds every item that its tiers can have.
_RECODED_IDENTITY_COUNT = 2**20

# The ranges are those of the block's dictionary in BlockTable.targets and BlockTable.numbers.
# interval_address is 0, or locates each row's index in the factors from factor_start on.
_INTEGER_FIELDS = (
    *(
        "address",
        "offsets_address",
        "byte_count",
        "seed",
        "row_count",
        "label_count",
        "label_index",
    ),
    *("column_start", "column_count", "target_count", "number_start", "number_count"),
    *(
        "has_listed_dense",
        "has_uncoded_dense",
        "identity_count",
        "interval_address",
        "factor_start",
    ),
)
BLOCK_TYPE = np.dtype(
    [(name, "u8" if name == "seed" else "i8") for name in _INTEGER_FIELDS]
    + [(name, "f8") for name in ("negative_scale", "positive_scale", "margin_shift")]
)


class StateMismatchError(InternalError):
    """A worker's memory differs from the blocks of the job."""


class CorruptBlockError(StateMismatchError):
    """The content of the block with key has changed since its digest was verified."""

    def __init__(self, message: str, key: int = 0) -> None:
        super().__init__(message)
        self.key = key


class PageSource(Protocol):
    """The mapped pages of a block that does not stay in memory. addresses selects some of them."""

    def prefetch_pages(self, addresses: range | None = None) -> None: ...

    def release_pages(self, addresses: range | None = None) -> None: ...

    def set_readahead(self, is_enabled: bool) -> None: ...


class PackedBlock:
    """A block whose digest has been verified. content may be mapped from a file.

    A block with a source is streamed: see windows.py. One that has_ranks is of ranked_copies.py,
    and may be recoded: see recoding.py.
    tile_offsets has the start of each tile and the end of the last. It is a copy, so that a visit
    reads no other pages than those of its tile.
    """

    has_ranks = is_recoded = False

    def __init__(
        self,
        content: Buffer,
        dictionary: Dictionary,
        label_index: int = 0,
        source: PageSource | None = None,
    ) -> None:
        self.content, self.dictionary, self.source = content, dictionary, source
        self.header, self.label_index = read_header(content), label_index
        self.row_count = self.header.row_count
        self.address: int = np.frombuffer(content, np.uint8).ctypes.data
        offsets = np.frombuffer(content, np.uint32, self.header.tile_count + 1, HEADER_SIZE)
        self.tile_offsets: Indices = offsets.copy()
        self.offsets_address: int = self.tile_offsets.ctypes.data

    @cached_property
    def intervals(self) -> tuple[list[int], NDArray[np.uint16]]:
        """The start of each interval of event time, and each row's index among them."""
        values, indices = read_attribute(self.content, 0)
        require_valid(read_header(self.content) == self.header, "its header has changed")
        starts = [int.from_bytes(value, "little", signed=True) for value in values]
        return starts, indices.astype(np.uint16)


def pack_rows(rows: Rows, dictionary: Dictionary | None = None) -> PackedBlock:
    """By default, the block has a dictionary of its own."""
    dictionary = create_dictionary(rows) if dictionary is None else dictionary
    return PackedBlock(encode_block(rows, dictionary), dictionary)


class BlockSelection(NamedTuple):
    """A block's key, the factors of its negative and positive weights, and a term of its margins.

    A retired block has left the job's rows, and its statistics are subtracted.
    decay has a further factor for each interval of the block's times, which is 0 for expired rows.
    """

    key: int
    weight_scales: tuple[float, float] = (1.0, 1.0)
    is_retired: bool = False
    margin_shift: float = 0.0
    decay: Decay | None = None


class BlockTable(NamedTuple):
    """It is valid while its blocks exist. A row's position is first_rows[block] plus its index.

    For each dictionary, targets has those of its columns and then of its codes, and numbers has the
    value of each number code. Both are padded for the largest width that a valid tile can have.
    dense_keys are the ascending values of feature << 32 | column, and dense_filter is 1 at the low
    bits of those features. Without has_dense_values, the decoder leaves them undefined.
    """

    blocks: Records
    first_rows: Integers
    targets: Indices
    numbers: Floats
    factors: Floats
    dense_keys: Integers
    dense_filter: Bytes
    max_tile_nonzero_count: int
    max_column_count: int
    has_ranks: bool
    has_dense_values: bool = True


class _DictionaryTables(NamedTuple):
    """A dense feature is listed if it is not a column, and uncoded if it is not a code either.

    The target of each code below identity_count is that code plus 1.
    """

    targets: Indices
    numbers: Floats
    has_listed_dense: bool
    has_uncoded_dense: bool
    identity_count: int


class Targets:
    """private_features[i] has the private number i, if i > 0 and unless is_private[i] is False."""

    def __init__(
        self,
        dense_features: Sequence[int],
        private_features: Indices | None = None,
        is_private: Flags | None = None,
    ) -> None:
        private = np.zeros(1, np.uint32) if private_features is None else private_features
        numbers = np.arange(1, len(private))
        numbers = numbers if is_private is None else numbers[is_private[1 : len(private)]]
        numbers = numbers[~np.isin(private[numbers], dense_features)]
        dense_keys = np.array(dense_features, np.int64) << 32 | np.arange(len(dense_features))
        self.dense_keys: Integers = np.sort(dense_keys)
        private_keys = private[numbers].astype(np.int64) << 32 | numbers
        self._keys = np.sort(np.concatenate([dense_keys + DENSE, private_keys, [2**62]]))
        self._tables: dict[Dictionary, _DictionaryTables] = {}

    def get_tables(self, dictionary: Dictionary) -> _DictionaryTables:
        if dictionary not in self._tables:
            columns, codes = dictionary.columns, dictionary.features
            features = np.concatenate([columns, codes]).astype(np.int64)
            keys = self._keys[self._keys.searchsorted(features << 32)]
            targets = np.zeros(len(columns) + 2 * len(codes) + 1, np.uint32)
            targets[: len(features)] = np.where(keys >> 32 == features, keys, SHARED + features)
            stop = FIRST_NUMBER_CODE + len(dictionary.numbers)
            numbers = np.zeros(1 << (stop - 1).bit_length())
            numbers[1], numbers[FIRST_NUMBER_CODE:stop] = 1.0, dictionary.numbers
            is_identity = targets[len(columns) :] == np.arange(1, 2 * len(codes) + 2)
            identity_count = int(is_identity.argmin())
            is_dense, dense_count = targets >= DENSE, len(self.dense_keys)
            counts = int(is_dense[: len(columns)].sum()), int(is_dense.sum())
            self._tables[dictionary] = _DictionaryTables(
                targets, numbers, counts[0] < dense_count, counts[1] < dense_count, identity_count
            )
        return self._tables[dictionary]


def create_table(
    blocks: Sequence[PackedBlock], selection: Sequence[BlockSelection], targets: Targets
) -> BlockTable:
    """blocks has the block of each item of selection. Either all have ranks, or none has."""
    all_targets, numbers, factors = [np.zeros(0, np.uint32)], [np.zeros(0)], list[float]()
    dictionaries: dict[Dictionary, tuple[int, ...]] = {}
    target_start = number_start = 0
    for dictionary in dict.fromkeys(block.dictionary for block in blocks):
        tables, column_count = targets.get_tables(dictionary), len(dictionary.columns)
        dictionaries[dictionary] = (
            *(target_start, column_count, len(tables.targets) - column_count),
            *(number_start, len(tables.numbers), *tables[2:]),
        )
        all_targets.append(tables.targets)
        numbers.append(tables.numbers)
        target_start += len(tables.targets)
        number_start += len(tables.numbers)
    records = []
    for block, item in zip(blocks, selection, strict=True):
        header, intervals = block.header, (0, 0)
        if item.decay is not None:
            try:
                starts, indices = block.intervals
            except InvalidInputError as error:
                raise CorruptBlockError(f"key={item.key}: {error}", item.key) from None
            intervals = indices.ctypes.data, len(factors)
            factors += item.decay.compute_factors(starts).tolist()
        sizes = header.byte_count, header.seed, header.row_count, header.label_count
        ranges = dictionaries[block.dictionary]
        if block.is_recoded:
            ranges = *ranges[:-1], _RECODED_IDENTITY_COUNT
        terms = *item.weight_scales, item.margin_shift
        addresses = block.address, block.offsets_address
        records.append((*addresses, *sizes, block.label_index, *ranges, *intervals, *terms))
    dense_filter = np.zeros(DENSE_FILTER_MASK + 1, np.uint8)
    dense_filter[targets.dense_keys >> 32 & DENSE_FILTER_MASK] = 1
    return BlockTable(
        np.array(records, BLOCK_TYPE),
        np.cumsum([0, *(block.row_count for block in blocks)]),
        np.concatenate(all_targets),
        np.concatenate(numbers),
        np.array(factors, np.float64),
        targets.dense_keys,
        dense_filter,
        max((block.header.max_tile_nonzero_count for block in blocks), default=0),
        max((len(dictionary.columns) for dictionary in dictionaries), default=0),
        any(block.has_ranks for block in blocks),
    )


def list_tiles(first_rows: Integers) -> Integers:
    """Return the tiles of all blocks, in order."""
    counts = -(-np.diff(first_rows) // TILE_ROW_COUNT)
    starts = (np.arange(len(counts)) << TILE_SHIFT) - (np.cumsum(counts) - counts)
    tiles: Integers = np.repeat(starts, counts)
    tiles += np.arange(len(tiles), dtype=np.int32)
    return tiles
