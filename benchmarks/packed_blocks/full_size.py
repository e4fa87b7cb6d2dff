"""Times one target worker's 1.3e8 rows with 2^30 features. The records have fixed gains."""

import mmap
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from benchmarks.packed_blocks.compare import print_times
from benchmarks.packed_blocks.datasets import THREAD_COUNT, load_partitions, read_log_blocks
from benchmarks.packed_blocks.dictionary import create_dictionary, sample_rows
from benchmarks.packed_blocks.encoder import TIERS, encode_packed_block
from benchmarks.packed_blocks.engine import Engine, measure_cpu_time, round_to_bfloat
from benchmarks.packed_blocks.numbering import BITMAP, DIRECT, Numbering
from dualgap.runtime.kernels import compile_kernel
from dualgap.solver.kernels.fixed_point import ProductScales
from dualgap.solver.kernels.intrinsics import count_trailing_zeros
from dualgap.solver.kernels.threads import Threads
from dualgap.solver.local.batches import RowSettings
from dualgap.solver.local.coordinate_pass import RECORD_TYPE, DenseModel, PassSettings
from dualgap.solver.parameters import DualRepair

HOURS, HOURS_PER_DICTIONARY = range(0, 168, 8), 24


@compile_kernel()
def move_records(old_words, new_words, old_records, new_records):
    """Copy each element from its rank in old_words to that in new_words, which has more bits."""
    for index in range(len(new_words)):
        bits, rank = new_words[index] & 0xFFFFFFFF, new_words[index] >> 32
        old_rank = old_words[index] >> 32
        while bits:
            is_old = old_words[index] >> count_trailing_zeros(bits) & 1
            new_records[rank] = old_records[min(old_rank, len(old_records) - 1)] * is_old
            bits, rank, old_rank = bits & bits - 1, rank + 1, old_rank + is_old


def main() -> None:
    partitions = load_partitions("logs", 3)
    days = [partitions[start : start + 3] for start in range(0, len(partitions), 3)]
    dictionaries = [create_dictionary(sample_rows(day, 2**18)) for day in days]
    del partitions, days

    def encode_hour(hour: int) -> list:
        index = hour // HOURS_PER_DICTIONARY
        return [
            (encode_packed_block(rows, dictionaries[index], bytes(16), TIERS), index)
            for rows in read_log_blocks(hour, None)
        ]

    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        blocks = (block for part in executor.map(encode_hour, HOURS) for block in part)
        engine = Engine(blocks, TIERS, Threads(THREAD_COUNT))
    dense = tuple(dictionaries[0].features[1:9].tolist())
    for _ in range(3):
        engine.load_blocks(dictionaries, dense, BITMAP, THREAD_COUNT)
    print("rows", engine.row_count, "bytes", len(engine.content), "features", engine.feature_count)
    print("private", len(engine.private_features), "slots", len(engine.slot_features), flush=True)
    with engine.measure_time("move square sums"):
        sums = engine.square_sums
        move_records(engine.words, engine.words, sums, np.empty_like(sums))
    del sums, engine.square_sums
    scales = ProductScales(2.0**-8, 2.0**20)
    rows = RowSettings(0, 0.0, 1.0, 0.0, 2.0**-26, 2.0**26, len(dense), True)
    settings = PassSettings(rows, 32, False, False, 2.0**10, 1.0, 0.0, scales, DualRepair())
    weights, transform = np.r_[-3.5, np.zeros(8)], np.eye(9, 16) * 1e-4
    model = DenseModel(weights, transform, np.zeros(16), 1.0, np.tile(scales, (9, 1)))
    private = np.zeros(len(engine.private_features), RECORD_TYPE)
    private["gain"][1:] = 1 / (10 + engine.private_square_sums[1:])
    duals, generator = np.zeros(engine.row_count, np.int64), np.random.default_rng(0)
    numberings = {"bitmap": engine.numbering, "direct": Numbering(DIRECT, engine.words, 0)}
    for name in ("bitmap", "direct", "bitmap", "direct"):
        engine.numbering = numberings[name]
        engine.record_count = engine.feature_count if name == "bitmap" else 2**30
        engine.memory.madvise(mmap.MADV_DONTNEED)  # Direct records leave room for few rows.
        shared, visits = engine.create_shared(False), engine.visits
        shared.words[1::2] = round_to_bfloat(0.01) << 48
        engine.visits = visits[(visits >> 32) % (1 if name == "bitmap" else 8) == 0]
        for _ in range(3):
            order, row_count = generator.permutation(engine.visits), 32 * len(engine.visits)
            states = engine.create_states(private, model, THREAD_COUNT)
            with measure_cpu_time(engine.times, f"{name} evaluation", row_count):
                engine.evaluate_rows(settings, duals, weights, shared, private)
            with measure_cpu_time(engine.times, f"{name} pass", row_count):
                engine.visit_rows(settings, order, duals, model, shared, states, [])
        engine.visits = visits
        del shared
        print_times("logs", engine.times)


if __name__ == "__main__":
    main()
