"""Computes the bytes per row of the binary entries in several layouts, without encoding them."""

import sys

import numpy as np

from benchmarks.packed_blocks.datasets import load_partitions
from benchmarks.packed_blocks.dictionary import (
    create_dictionary,
    find_code,
    sample_rows,
)
from dualgap.runtime.kernels import compile_kernel


@compile_kernel()
def find_codes(table, keys, items):
    return np.array([find_code(table, keys, item) for item in items])


def count_bits(values: np.ndarray) -> np.ndarray:
    return np.frexp(values.astype(np.float64))[1]


def measure_block(rows, dictionary) -> dict[str, float]:
    count = rows.row_count // 256 * 256
    indices = rows.binary_indices[: rows.binary_offsets[count]].view(np.uint32)
    owners = np.arange(count).repeat(np.diff(rows.binary_offsets[: count + 1]))
    is_sparse = ~np.isin(indices, dictionary.features[1 : dictionary.column_count + 1])
    indices, owners = indices[is_sparse], owners[is_sparse]
    codes = find_codes(dictionary.feature_table, dictionary.features, indices).astype(np.int64)
    keys = np.sort((owners << 16 | codes)[codes > 0])
    lengths = np.bincount(keys >> 16, minlength=count)
    ranks = np.arange(len(keys)) - (np.cumsum(lengths) - lengths)[keys >> 16]
    front, back = np.zeros((2, count, lengths.max()), np.int64)
    front[keys >> 16, ranks] = keys & 0xFFFF
    back[keys >> 16, ranks + (lengths.max() - lengths)[keys >> 16]] = keys & 0xFFFF
    deltas = {"front": np.diff(front, prepend=0).clip(0), "back": np.diff(back, prepend=0)}
    other_count = np.count_nonzero(codes == 0) / count
    result = {
        "coded entries": len(keys) / count,
        "other entries": other_count,
        "other packed": other_count * count_bits(indices.max(keepdims=True))[0] / 8,
        "coded 8 or 16 bits": (len(keys) + np.count_nonzero(keys & 0xFF00)) / count,
        "coded varint deltas": np.ceil(count_bits(deltas["back"]) / 7).sum() / count,
    }
    for widths in (8, 16), (5, 10, 16), (5, 8, 12, 16), (3, 5, 7, 10, 13, 16):
        tiers = np.cumsum(2 ** np.array(widths)).searchsorted(keys & 0xFFFF)
        byte_count = np.array(widths)[tiers].sum() / 8
        for tier in range(len(widths)):
            counts = np.bincount((keys >> 16)[tiers == tier], minlength=count).reshape(-1, 32)
            byte_count += (4 * count_bits(counts.max(axis=1)) + 1.5).sum()
        result[f"coded tiers {widths}"] = byte_count / count
    order = np.argsort((np.arange(count) // 256 << 32) + lengths, kind="stable")
    for name, matrix in (*deltas.items(), ("sorted in 256", deltas["front"][order])):
        for lane_count in (8, 16, 32, 64):
            widths = count_bits(matrix.reshape(-1, lane_count, matrix.shape[1]).max(axis=1))
            byte_count = widths.sum() * lane_count / 8 + np.count_nonzero(widths)
            result[f"coded {name} {lane_count}"] = byte_count / count
            if name == "back":
                result[f"slots {lane_count}"] = np.count_nonzero(widths) * lane_count / count
    return result


def print_sizes(title: str, blocks, dictionary, names=None) -> None:
    results = [measure_block(rows, dictionary or create_dictionary([rows])) for rows in blocks]
    means = {name: np.mean([item[name] for item in results]) for name in names or results[0]}
    size = len((dictionary or create_dictionary(blocks[:1])).features)
    print(title, f"codes={size}", "; ".join(f"{name} {mean:.1f}" for name, mean in means.items()))


def main() -> None:
    for name in sys.argv[1:]:
        partitions = load_partitions(name, 20)
        blocks = [part.pop() for part in partitions]
        print_sizes(name, blocks, create_dictionary(sample_rows(partitions, 2**19)))
        names = "other entries", "other packed", "coded front 16", "coded back 16"
        for bits in (15, 17, 18, 21):
            dictionary = create_dictionary(sample_rows(partitions, 2**bits))
            print_sizes(f"  sample 2^{bits}", blocks, dictionary, names)
        print_sizes("  per block", blocks[:4], None, names)
        dictionary = create_dictionary(sample_rows(partitions[:1], 2**19))
        for index in sorted({0, 1, 3, 6, len(blocks) // 2, len(blocks) - 1}):
            print_sizes(f"  of partition 0 on {index}", [blocks[index]], dictionary, names)


if __name__ == "__main__":
    main()
