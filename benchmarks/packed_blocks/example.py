"""Prints the worked example of journal/packed-blocks-format.md."""

import numpy as np
import xxhash

from benchmarks.packed_blocks.dictionary import Dictionary, create_table
from benchmarks.packed_blocks.encoder import TIERS, encode_dictionary, encode_packed_block
from dualgap.rows.normalization import normalize_rows


def main() -> None:
    features = np.array([2**32 - 1, 7, *range(100, 134)], np.uint32)
    numbers = np.array([0, 1, np.nan, np.nan, np.nan, 2.5])
    tables = create_table(features), create_table(numbers.view(np.uint64))
    dictionary = Dictionary(1, features, numbers, *tables)
    indices = np.array([7, 100, 102, 1000, 7, 101, 133, 5, 102, 70_000])
    values = np.array([2.5, 1, 1, 1, 0.1, 1, 1, 1, 3, 1])
    rows, _ = normalize_rows(np.array([0, 4, 7, 10]), indices, values, np.array([0.0, 1, 0]))
    content = encode_dictionary(dictionary)
    print(content.hex(" "))
    print(encode_packed_block(rows, dictionary, xxhash.xxh3_128_digest(content), TIERS).hex(" "))


if __name__ == "__main__":
    main()
