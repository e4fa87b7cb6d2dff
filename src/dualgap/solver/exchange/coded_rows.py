"""Rows of integers that are entropy-coded once, so that a selection only concatenates their bits.

A value's symbol has its number of trailing zeros and the length of its odd part. Each field has a
Huffman code of its symbols, which the sign and the inner bits of the odd part follow uncoded.
Bits are written from the lowest on.
"""

from collections.abc import Sequence
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from dualgap.rows.byte_planes import compress_bytes, decompress_bytes
from dualgap.runtime.intrinsics import (
    count_leading_zeros,
    get_array_address,
    load_word,
    move_bytes,
    prefetch_element,
    store_word,
)
from dualgap.runtime.kernels import compile_inline_kernel, compile_kernel
from dualgap.solver.kernels.arrays import Bytes, Indices, Integers

Shorts = NDArray[np.uint16]
_MAX_CODE_LENGTH = 12
_TABLE_SIZE, _ZERO_SYMBOL = 2**_MAX_CODE_LENGTH, 4095
# From its lowest bit on, an entry has a row's tag, its length and its bits. In place of more bits,
# it has their count and their byte offset in an overflow array.
_MAX_ENTRY_LENGTH, _LONG_ROW = 48, 255
_MAX_VALUE_LENGTH = _MAX_CODE_LENGTH + 63
# Whole words are read and written.
_PADDING_SIZE = 16
# The decoder interleaves this many parts of a selection, because each code waits for the last.
_LANE_COUNT = 4
_LOOKAHEAD = 96
# A Huffman code has at least one bit, so zstd shortens rows with less entropy than this fraction.
_MAX_COMPRESSED_FRACTION = 0.75


class CodedSelection(msgspec.Struct, frozen=True, array_like=True):
    """header has a uint16 for each symbol, which is above the 4 bits of the length of its code.

    A field's symbols end when its code is complete. lane_ends are bit offsets in content.
    """

    header: bytes
    lane_ends: tuple[int, int, int, int]
    content: bytes
    is_compressed: bool

    def count_bytes(self) -> int:
        return len(self.header) + len(self.content)

    def decode_fields(self, row_count: int) -> Integers:
        """Return a matrix with a row for each field."""
        content = self.content
        array = decompress_bytes(content) if self.is_compressed else np.frombuffer(content, "u1")
        return _decode_fields(np.frombuffer(self.header, "<u2"), self.lane_ends, array, row_count)


class CodedRows:
    """Each field has a value for each of tags, which a selection returns without coding them."""

    def __init__(self, fields: Sequence[Integers], tags: Bytes) -> None:
        self._entries, headers = tags.astype(np.int64), []
        codes = np.empty((len(fields), _TABLE_SIZE), np.int64)
        entropy = bit_count = 0.0
        for values, field_codes in zip(fields, codes, strict=True):
            if len(values) != len(tags):
                raise ValueError(f"a field has {len(values)} values, expected {len(tags)}")
            symbols, counts = _count_symbols(values)
            used = np.flatnonzero(counts)
            used = used[counts[used].argsort(kind="stable")[::-1]]
            header, *sizes = _create_code(used, counts, field_codes)
            _append_field(self._entries, values, symbols, field_codes)
            headers.append(header.tobytes())
            entropy, bit_count = entropy + sizes[0], bit_count + sizes[1]
        self._header = b"".join(headers)
        self._is_compressed = entropy < _MAX_COMPRESSED_FRACTION * bit_count
        long_rows = _list_long_rows(self._entries)
        long_values = np.array([values[long_rows] for values in fields], np.int64, ndmin=2)
        self._overflow, self._max_length = _store_long_rows(
            self._entries, long_rows, long_values, codes
        )

    def select_rows(self, indices: Indices) -> tuple[CodedSelection, Bytes]:
        """Also return the tags. Any thread may call this."""
        content = np.empty(len(indices) * self._max_length // 8 + 1 + _PADDING_SIZE, np.uint8)
        tags, ends = _concatenate_rows(self._entries, self._overflow, indices, content)
        content = content[: (ends[-1] + 7) // 8]
        payload = compress_bytes(content) if self._is_compressed else content.tobytes()
        return CodedSelection(self._header, ends, payload, self._is_compressed), tags


@compile_inline_kernel
def _shift_right(bits: Any, count: Any) -> np.int64:
    return np.int64(np.uint64(bits) >> np.uint64(count & 63))


@compile_inline_kernel
def _find_symbol(value: Any) -> Any:
    magnitude = abs(value) | np.int64(value == 0)
    zero_count = 63 - count_leading_zeros(magnitude & -magnitude)  # Unlike cttz, this vectorizes.
    symbol = zero_count << 6 | 63 - count_leading_zeros(magnitude) - zero_count
    return symbol if value else _ZERO_SYMBOL


@compile_inline_kernel
def _count_plain_bits(symbol: Any) -> Any:
    return max(1, symbol & 63) * (symbol != _ZERO_SYMBOL)


@compile_inline_kernel
def _get_plain_bits(value: Any, symbol: Any) -> Any:
    """The sign replaces the lowest bit of the odd part, and its highest one is omitted."""
    odd = _shift_right(abs(value), symbol >> 6)
    return odd & (1 << (symbol & 63)) - 1 & -2 | np.int64(value < 0)


@compile_kernel()
def _count_symbols(values: Integers) -> tuple[Shorts, Integers]:
    symbols, counts = np.empty(len(values), np.uint16), np.zeros(2 * _TABLE_SIZE, np.int64)
    for index in range(len(values)):
        symbols[index] = _find_symbol(values[index])
    for index in range(len(values)):  # With one counter, each zero would wait for the last.
        counts[np.uint64(symbols[index] + (index & 1) * _TABLE_SIZE)] += 1
    for symbol in range(_TABLE_SIZE):
        counts[symbol] += counts[symbol + _TABLE_SIZE]
    return symbols, counts[:_TABLE_SIZE]


@compile_kernel()
def _create_code(
    symbols: Integers, counts: Integers, codes: Integers
) -> tuple[Shorts, float, float]:
    """Return the header, the entropy and the bit count. The counts of symbols descend.

    Set each symbol's element of codes to its code, above the 8 bits of its length.
    """
    lengths, header = _compute_lengths(symbols, counts), np.empty(len(symbols), np.uint16)
    start, total, entropy, bit_count = 0, 0, 0.0, 0.0
    for symbol in symbols:
        total += counts[symbol]
    for index, symbol in enumerate(symbols):
        header[index] = symbol << 4 | lengths[index]
        codes[symbol] = _reverse_code(start) << 8 | lengths[index]
        start += _TABLE_SIZE >> lengths[index]
        entropy += counts[symbol] * (np.log2(total / counts[symbol]) + _count_plain_bits(symbol))
        bit_count += counts[symbol] * (lengths[index] + _count_plain_bits(symbol))
    return header, entropy, bit_count


@compile_kernel()
def _compute_lengths(symbols: Integers, counts: Integers) -> Integers:
    """Return the optimal lengths up to _MAX_CODE_LENGTH, by package-merge."""
    count, size = len(symbols), 0
    is_leaf = np.zeros((_MAX_CODE_LENGTH, 2 * count), np.int64)
    weights = np.zeros((_MAX_CODE_LENGTH + 1, 2 * count + 2), np.int64)
    for level in range(_MAX_CODE_LENGTH):
        leaf, package, package_count = 0, 0, size // 2
        size = count + package_count
        for index in range(size):
            weight = weights[level, 2 * package] + weights[level, 2 * package + 1]
            leaf_weight = counts[symbols[max(0, count - 1 - leaf)]]
            if leaf < count and (package == package_count or leaf_weight <= weight):
                weight, is_leaf[level, index], leaf = leaf_weight, 1, leaf + 1
            else:
                package += 1
            weights[level + 1, index] = weight
    lengths, size = np.zeros(count, np.int64), 2 * count - 2
    for level in range(_MAX_CODE_LENGTH - 1, -1, -1):
        leaf = 0
        for index in range(size):
            if is_leaf[level, index]:
                lengths[count - 1 - leaf] += 1
                leaf += 1
        size = 2 * (size - leaf)
    return lengths


@compile_inline_kernel
def _reverse_code(start: Any) -> Any:
    code = 0
    for bit in range(_MAX_CODE_LENGTH):
        code |= (start >> bit & 1) << _MAX_CODE_LENGTH - 1 - bit
    return code


@compile_kernel(_nrt=False)
def _append_field(entries: Integers, values: Integers, symbols: Shorts, codes: Integers) -> None:
    for index in range(len(entries)):
        entry, symbol = entries[index], np.int64(symbols[index])
        code, length = codes[np.uint64(symbol)], entry >> 8 & 255
        bits = code >> 8 | _get_plain_bits(values[index], symbol) << (code & 15)
        total = length + (code & 15) + _count_plain_bits(symbol)
        entry = entry & ~0xFF00 | bits << (length & 63) << 16
        entries[index] = entry | (total if total <= _MAX_ENTRY_LENGTH else _LONG_ROW) << 8


@compile_kernel()
def _list_long_rows(entries: Integers) -> Integers:
    count = 0
    for index in range(len(entries)):
        count += entries[index] >> 8 & 255 == _LONG_ROW
    rows, item = np.empty(count + 1, np.int64), 0
    for index in range(len(entries) * (count > 0)):
        rows[np.uint64(item)] = index
        item += entries[index] >> 8 & 255 == _LONG_ROW
    return rows[:count]


@compile_inline_kernel
def _write_bits(address: Any, offset: Any, pending: Any, bits: Any, count: Any) -> tuple[Any, Any]:
    """Return the next bit offset, and the bits in its byte. count is at most 56."""
    pending |= bits << (offset & 7)
    store_word(address + (offset >> 3), pending)
    return offset + count, _shift_right(pending, (offset & 7) + count & 56)


@compile_inline_kernel
def _read_bits(address: Any, offset: Any) -> Any:
    """The lowest 57 bits of the result are valid."""
    return _shift_right(load_word(address + (offset >> 3)), offset & 7)


@compile_kernel()
def _store_long_rows(
    entries: Integers, rows: Integers, values: Integers, codes: Integers
) -> tuple[Bytes, int]:
    """Return the overflow array and a bound on the lengths. values has a column for each row."""
    max_size = (len(codes) * _MAX_VALUE_LENGTH + 7) // 8
    overflow = np.empty(len(rows) * max_size + _PADDING_SIZE, np.uint8)
    address, offset, max_length = get_array_address(overflow), 0, _MAX_ENTRY_LENGTH
    for item, row in enumerate(rows):
        start, pending = offset, 0
        for field in range(len(codes)):
            symbol = _find_symbol(values[field, item])
            code, count = codes[field, symbol], _count_plain_bits(symbol)
            bits = _get_plain_bits(values[field, item], symbol)
            low_bits = code >> 8 | (bits & 2**32 - 1) << (code & 15)
            low_count = (code & 15) + min(32, count)
            offset, pending = _write_bits(address, offset, pending, low_bits, low_count)
            offset, pending = _write_bits(address, offset, pending, bits >> 32, max(0, count - 32))
        entries[row] = start >> 3 << 26 | offset - start << 16 | entries[row] & 0xFFFF
        max_length, offset = max(max_length, offset - start), offset + 7 & -8
    return overflow[: offset // 8 + _PADDING_SIZE].copy(), max_length


@compile_kernel()
def _concatenate_rows(
    entries: Integers, overflow: Bytes, indices: Indices, content: Bytes
) -> tuple[Bytes, tuple[int, int, int, int]]:
    tags, ends = np.empty(len(indices), np.uint8), np.zeros(_LANE_COUNT, np.int64)
    address, offset, pending = get_array_address(content), 0, 0
    lane_length = len(indices) // _LANE_COUNT
    for lane in range(_LANE_COUNT):
        stop = len(indices) if lane == _LANE_COUNT - 1 else (lane + 1) * lane_length
        for item in range(lane * lane_length, stop):
            entry = entries[indices[np.uint64(item)]]
            prefetch_element(entries, indices[np.uint64(min(item + _LOOKAHEAD, stop - 1))])
            tags[np.uint64(item)], length = entry & 255, entry >> 8 & 255
            if length != _LONG_ROW:
                bits = _shift_right(entry, 16)
                offset, pending = _write_bits(address, offset, pending, bits, length)
                continue
            source, length = get_array_address(overflow) + (entry >> 26), entry >> 16 & 1023
            for start in range(0, length, _MAX_ENTRY_LENGTH):
                count = min(_MAX_ENTRY_LENGTH, length - start)
                bits = _read_bits(source, start) & (1 << count) - 1
                offset, pending = _write_bits(address, offset, pending, bits, count)
        ends[lane] = offset
    return tags, (ends[0], ends[1], ends[2], ends[3])


@compile_inline_kernel
def _restore_odd_part(bits: Any, high_bit: Any) -> Any:
    sign = -(bits & 1)
    return ((bits & (1 << high_bit) - 1 | 1 << high_bit | 1) ^ sign) - sign


@compile_kernel()
def _create_tables(header: Shorts) -> NDArray[np.int32]:
    """Return each field's table, by the next bits. From the lowest byte on, an element has the
    length of the value, its zero count, and its odd part. If those bits do not have the whole
    value, the last is the length of the code and the highest bit of the odd part instead."""
    size = 0
    for item in header:
        size += _TABLE_SIZE >> (item & 15)
    tables, start = np.zeros((size // _TABLE_SIZE + 1, _TABLE_SIZE), np.int32), 0
    for item in header:
        symbol, code_length = np.int64(item >> 4), np.int64(item & 15)
        length, table = code_length + _count_plain_bits(symbol), tables[start // _TABLE_SIZE]
        for index in range(_reverse_code(start), _TABLE_SIZE, 1 << code_length):
            odd = _restore_odd_part(index >> code_length, symbol & 63) * (symbol != _ZERO_SYMBOL)
            odd = odd if length <= _MAX_CODE_LENGTH else code_length | (symbol & 63) << 8
            table[np.uint64(index)] = length | symbol >> 6 << 8 | odd << 16
        start += _TABLE_SIZE >> code_length
    return tables[:-1]


@compile_inline_kernel
def _read_value(address: Any, offset: Any, tables: Any, field: Any) -> tuple[Any, Any]:
    """Return the value and the next offset."""
    index = _read_bits(address, offset) & _TABLE_SIZE - 1
    element = np.int64(tables[np.uint64(field), np.uint64(index)])
    odd = element >> 16
    if element & 255 > _MAX_CODE_LENGTH:
        start = offset + (odd & 255)
        bits = _read_bits(address, start) & 2**32 - 1 | _read_bits(address, start + 32) << 32
        odd = _restore_odd_part(bits, odd >> 8 & 63)
    return odd << (element >> 8 & 63), offset + (element & 255)


@compile_kernel()
def _decode_fields(
    header: Shorts, ends: tuple[int, int, int, int], content: Bytes, row_count: int
) -> Integers:
    tables, count = _create_tables(header), row_count // _LANE_COUNT
    if (ends[3] + 7) // 8 != len(content) or not 0 <= ends[0] <= ends[1] <= ends[2] <= ends[3]:
        raise ValueError("the lanes of a selection do not have the expected lengths")
    # The offsets of the lanes are checked after each row.
    padded = np.zeros(len(content) + len(tables) * _MAX_VALUE_LENGTH + _PADDING_SIZE, np.uint8)
    address, values = get_array_address(padded), np.empty((len(tables), row_count), np.int64)
    move_bytes(address, get_array_address(content), len(content))
    first, second, third, last = 0, ends[0], ends[1], ends[2]
    for row in range(count):
        for field in range(len(tables)):
            target = get_array_address(values) + 8 * (field * row_count + row)
            value, first = _read_value(address, first, tables, field)
            store_word(target, value)
            value, second = _read_value(address, second, tables, field)
            store_word(target + 8 * count, value)
            value, third = _read_value(address, third, tables, field)
            store_word(target + 16 * count, value)
            value, last = _read_value(address, last, tables, field)
            store_word(target + 24 * count, value)
        if max(first, second, third, last) > ends[3]:
            break
    for row in range(_LANE_COUNT * count, row_count):
        for field in range(len(tables)):
            values[field, row], last = _read_value(address, last, tables, field)
    # The use of padded keeps its memory until here.
    if first != ends[0] or second != ends[1] or third != ends[2] or last != ends[3] or padded[-1]:
        raise ValueError("the lanes of a selection do not have the expected lengths")
    return values
