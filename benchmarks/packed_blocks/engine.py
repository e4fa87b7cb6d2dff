"""A worker's packed blocks, mapped from one file, and the passes over them."""

import mmap
import tempfile
import time
from collections.abc import Iterable
from contextlib import contextmanager

import numpy as np
import xxhash

from benchmarks.packed_blocks import kernels
from benchmarks.packed_blocks.datasets import get_directory
from benchmarks.packed_blocks.decoder import DENSE, SHARED, Table
from benchmarks.packed_blocks.dictionary import Dictionary
from benchmarks.packed_blocks.encoder import CODE_LIMIT, HEADER, TILE_ROW_COUNT
from benchmarks.packed_blocks.numbering import (
    BITMAP,
    DIRECT,
    HASHED,
    Numbering,
    add_ranks,
    create_hashed_numbering,
    list_features,
)
from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.kernels.arrays import allocate_aligned
from dualgap.solver.kernels.threads import Threads
from dualgap.solver.local.coordinate_pass import RECORD_TYPE, Progress
from dualgap.solver.local.pass_runner import choose_call_size

TILES_PER_THREAD, MIN_SAMPLE_TILE_COUNT = 16, 65_536


@contextmanager
def measure_cpu_time(times: dict[str, list[float]], name: str, row_count: int):
    start = time.process_time()
    yield
    times.setdefault(name, []).append(1e9 * (time.process_time() - start) / row_count)


@compile_kernel()
def round_to_bfloat(value):
    return np.int64(np.float32(value).view(np.uint32)) + 0x8000 >> 16


@compile_kernel()
def compact_records(records, words):
    """Return whether every weight is a float32."""
    is_exact = True
    for rank in range(len(records)):
        record = records[rank]
        is_exact &= np.float32(record.weight) == record.weight
        word = np.int64(np.float32(record.weight).view(np.uint32))
        word |= round_to_bfloat(record.slope) << 32 | round_to_bfloat(record.gain) << 48
        words[2 * rank], words[2 * rank + 1] = 0, word
    return is_exact


class Engine:
    """blocks yields the content of each block and the index of its dictionary."""

    def __init__(self, blocks: Iterable[tuple[bytes, int]], layout: int, threads: Threads) -> None:
        self.layout, self.threads, self.times, self.extents = layout, threads, {}, []
        with tempfile.TemporaryFile(dir=get_directory()) as file:
            for content, dictionary in blocks:
                self.extents.append((file.tell(), len(content), dictionary))
                file.write(content)
            file.flush()
            self.memory = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
        self.content = np.frombuffer(self.memory, np.uint8)
        self.headers = [HEADER.unpack_from(self.memory, start) for start, _, _ in self.extents]
        self.visit_tiles = kernels.visit_tiles
        self.row_count = sum(header[5] for header in self.headers)

    def measure_time(self, name: str):
        return measure_cpu_time(self.times, name, self.row_count)

    def map_calls(self, function, visits: np.ndarray) -> list:
        size = choose_call_size(self.row_count, self.threads.count) // TILE_ROW_COUNT
        parts = [visits[start : start + size] for start in range(0, len(visits), size)]
        return self.threads.deal_items(function, parts, self.threads.count)

    def load_blocks(
        self, dictionaries: list[Dictionary], dense: tuple[int, ...], kind: int, thread_count: int
    ) -> None:
        self.memory.madvise(mmap.MADV_DONTNEED)
        with self.measure_time("map and verify"):
            self.threads.map_items(
                lambda item: xxhash.xxh3_128_digest(self.content[item[0] : item[0] + item[1]]),
                self.extents,
            )
        with self.measure_time("number"):
            self._create_table(dictionaries, dense)
            self._number_features(dictionaries, kind, thread_count)
        with self.measure_time("square sums"):
            private = np.zeros((self.threads.count, len(self.private_features)))
            self.square_sums = np.zeros(self.record_count, np.float32)
            self.slot_square_sums = np.zeros(len(self.slot_features))
            inputs, sums = (self.table, self.numbering, self.slots), self.square_sums
            self.map_calls(
                lambda thread, part: kernels.add_square_sums(
                    *inputs, part, private[thread], sums, self.slot_square_sums
                ),
                self.visits,
            )
            self.private_square_sums = private.sum(axis=0)

    def _create_table(self, dictionaries: list[Dictionary], dense: tuple[int, ...]) -> None:
        blocks, first_row = np.zeros((len(self.extents), 8), np.int64), 0
        for index, (start, _, dictionary) in enumerate(self.extents):
            seed, row_count = np.uint64(self.headers[index][3]), self.headers[index][5]
            address = self.content.ctypes.data + start
            blocks[index, :5] = address, seed.view(np.int64), row_count, first_row, dictionary
            first_row += row_count
        counts = -(-blocks[:, 2] // TILE_ROW_COUNT)
        starts = (np.arange(len(counts)) << 32) - (np.cumsum(counts) - counts)
        self.visits = np.repeat(starts, counts) + np.arange(counts.sum())
        numbers = np.zeros((len(dictionaries), CODE_LIMIT))
        for row, dictionary in zip(numbers, dictionaries, strict=True):
            row[: len(dictionary.numbers)] = dictionary.numbers
        columns = np.array([item.features[1 : item.column_count + 1] for item in dictionaries])
        dense_features, dense_filter = np.array(dense, np.uint32), np.zeros(4096, np.uint8)
        for item in columns:
            dense_filter[np.setdiff1d(dense_features, item) & 4095] = 1
        is_plain = all(set(item.tolist()) >= set(dense) for item in columns)
        targets = np.zeros((len(dictionaries), CODE_LIMIT + 1), np.uint32)
        capacity = max(header[8] for header in self.headers)
        arrays = blocks, targets, numbers, columns, dense_features, dense_filter
        self.table = Table(self.layout, *arrays, is_plain, False, capacity)

    def _number_features(self, dictionaries: list[Dictionary], kind: int, thread_count: int):
        table, feature_count = self.table, max(header[7] for header in self.headers)
        known = np.concatenate([item.features[1:] for item in dictionaries])
        feature_count = max(feature_count, int(known.max(initial=0)) + 1)
        words = np.zeros(feature_count // 32 + 1, np.int64)
        tile_counts = np.zeros(table.targets.shape, np.uint8)
        stride = max(1, min(8, len(self.visits) // MIN_SAMPLE_TILE_COUNT))
        valued = self.map_calls(
            lambda _, part: kernels.mark_features(table, part, words, tile_counts, stride),
            self.visits,
        )
        np.bitwise_or.at(words, known >> 5, 1 << (known & 31).astype(np.int64))
        self.record_count = self.feature_count = add_ranks(words)
        self.words, self.numbering = words, Numbering(BITMAP, words, 0)
        if kind == HASHED:
            self.numbering = create_hashed_numbering(self.list_features())
        elif kind == DIRECT:
            self.numbering, self.record_count = Numbering(DIRECT, words, 0), feature_count
        self.slot_features = np.unique(np.concatenate([known, *valued]))
        self.slots = create_hashed_numbering(self.slot_features)
        codes = [item.features[1 + item.column_count :] for item in dictionaries]
        ranks = np.concatenate([np.arange(len(item)) for item in codes])
        counts = [row[1 : len(item) + 1] for row, item in zip(tile_counts, codes, strict=True)]
        order = np.argsort(ranks, kind="stable")
        features, first, inverse = np.unique(np.concatenate(codes)[order], True, True)
        totals = np.bincount(inverse, np.concatenate(counts)[order], len(features))
        is_private = (totals * stride >= TILES_PER_THREAD * thread_count) | (thread_count == 1)
        is_private &= ~np.isin(features, table.dense_features)
        private = features[is_private][np.argsort(first[is_private])]
        self.private_features = np.r_[np.uint32(2**32 - 1), private]
        targets = dict(zip(private.tolist(), range(1, len(private) + 1), strict=True))
        targets.update((int(item), DENSE + i) for i, item in enumerate(table.dense_features))
        for index, item in enumerate(dictionaries):
            row = [targets.get(key, SHARED + key) for key in item.features[1:].tolist()]
            table.column_targets[index] = row[: item.column_count]
            table.targets[index, 1 : len(row) - item.column_count + 1] = row[item.column_count :]

    def list_features(self) -> np.ndarray:
        return list_features(self.words, self.feature_count)

    def list_record_features(self) -> np.ndarray:
        is_direct = self.numbering.kind == DIRECT
        return np.arange(self.record_count, dtype=np.uint32) if is_direct else self.list_features()

    def create_shared(self, is_wide: bool) -> kernels.Shared:
        records = allocate_aligned((self.record_count * is_wide,), RECORD_TYPE)
        words = allocate_aligned((2 * self.record_count * (not is_wide),), np.dtype(np.int64))
        slot_records = allocate_aligned((len(self.slot_features),), RECORD_TYPE)
        slot_sums = np.zeros((len(slot_records), 2), np.int64)
        arrays = records.view(np.int64) if is_wide else words, records, slot_records, slot_sums
        return kernels.Shared(self.numbering, self.slots, is_wide, *arrays)

    def evaluate_rows(self, settings, duals, dense_weights, shared, records, is_copied=False):
        """is_copied first copies the weights out of the compact records."""
        weights, stride = shared.words.view(np.float32), 32
        if not shared.is_wide:
            weights, stride = (weights[2::4].copy(), 4) if is_copied else (weights[2:], 16)
        inputs = duals, dense_weights, shared, (records["weight"].copy(), weights, stride)
        sums = self.map_calls(
            lambda _, part: kernels.evaluate_tiles(settings, self.table, part, *inputs), self.visits
        )
        return np.sum(sums, axis=0)

    def create_states(self, records, model, thread_count: int) -> list[kernels.Private]:
        floats, integers, states = np.dtype(np.float64), np.dtype(np.int64), []
        for _ in range(thread_count):
            own = allocate_aligned(records.shape, RECORD_TYPE)
            own.view(np.int64)[:] = records.view(np.int64)
            own["gain"] *= thread_count
            states.append(
                kernels.Private(
                    own,
                    np.zeros((len(own), 2), np.int64),
                    allocate_aligned(model.slopes.shape, floats),
                    allocate_aligned((2, len(model.weights)), integers),
                    allocate_aligned((9,), floats),
                    allocate_aligned((3,), floats),
                )
            )
        return states

    def visit_rows(self, settings, visits, duals, model, shared, states, progress: list) -> None:
        """progress has that of each thread's private slopes. It is empty before the first pass."""
        is_first, thread_count = not progress, len(states)
        progress += [0.0] * thread_count * is_first
        size = choose_call_size(self.row_count, thread_count) // TILE_ROW_COUNT

        def visit_part(thread: int, start: int) -> None:
            part = visits[start : start + size]
            before, increase = (start / len(visits), len(part) / len(visits))
            before, increase = (before, increase) if is_first else (1.0, 0.0)
            own = Progress(before, increase, progress[thread], thread_count * increase)
            progress[thread] += own.private_increase
            inputs = duals, model, shared, states[thread]
            self.visit_tiles(settings, self.table, part, own, is_first, *inputs)

        self.threads.deal_items(visit_part, range(0, len(visits), size), thread_count)
