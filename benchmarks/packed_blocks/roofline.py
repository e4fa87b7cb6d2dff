"""Measures what a prefetched random update costs beside arithmetic, by the size of its bursts."""

import time

import numpy as np

from benchmarks.packed_blocks.primitives import get_address, prefetch_to_level_2
from dualgap.runtime.kernels import compile_kernel

ACCESS_COUNT, DISTANCE = 4_000_000, 128


@compile_kernel()
def update_words(words, indices, burst_size, work_count, is_accessed):
    first, second, third, fourth = 1, 2, 3, 4
    for start in range(0, ACCESS_COUNT, burst_size):
        for entry in range(start, start + burst_size * is_accessed):
            prefetch_to_level_2(get_address(words) + 8 * indices[np.uint64(entry + DISTANCE)])
            words[indices[np.uint64(entry)]] += 1
        for _ in range(burst_size * work_count):
            first, second = first + (second ^ start), second + (third >> 1)
            third, fourth = third ^ (fourth + start), fourth + (first >> 2)
    return first + second + third + fourth


def measure_time(*arguments) -> float:
    start = time.thread_time()
    update_words(*arguments)
    return 1e9 * (time.thread_time() - start) / ACCESS_COUNT


def main() -> None:
    for megabytes in (12, 110, 440, 4000):
        words = np.ones(megabytes * 2**17, np.int64)
        indices = np.random.default_rng(0).integers(len(words), size=2 * ACCESS_COUNT)
        indices, cells = indices.astype(np.uint32), []
        for burst_size, work_count in ((64, 0), (1, 24), (2, 24), (4, 24), (14, 24), (256, 24)):
            pairs = [
                [measure_time(words, indices, burst_size, work_count, flag) for flag in (0, 1)]
                for _ in range(3)
            ]
            work, total = np.median(pairs, axis=0)
            cells.append(f"bursts of {burst_size}: {work:.0f} + {total - work:.1f}")
        print(megabytes, "MB", "; ".join(cells), flush=True)


if __name__ == "__main__":
    main()
