"""Times the layouts and the product's kernels alternately, on one worker's state in a real job.

python -m benchmarks.packed_blocks.compare DATASET BLOCK_LIMIT VARIANT...

A variant is LAYOUT[,wide][,hashed|direct][,identity|general][,versions=N].
The passes of the first one are committed.
"""

import sys
from functools import partial

import numpy as np

from benchmarks.in_process import InProcessJob
from benchmarks.packed_blocks import kernels
from benchmarks.packed_blocks.datasets import THREAD_COUNT, load_partitions, map_in_threads
from benchmarks.packed_blocks.decoder import LAYOUT_NAMES
from benchmarks.packed_blocks.dictionary import create_dictionary, sample_rows
from benchmarks.packed_blocks.encoder import encode_packed_block
from benchmarks.packed_blocks.engine import Engine, measure_cpu_time
from benchmarks.packed_blocks.numbering import BITMAP, DIRECT, HASHED
from benchmarks.packed_blocks.solver import Step
from dualgap.model.objective import Objective
from dualgap.rows.blocks import decode_block, encode_block
from dualgap.rows.summary import merge_summaries, summarize_rows
from dualgap.solver.feedback import create_feedback
from dualgap.solver.kernels.threads import Threads
from dualgap.solver.local.block_scanner import never_expire
from dualgap.solver.local.matrix import BlockSelection
from dualgap.solver.local.worker_solver import WorkerSolver
from dualgap.solver.problem import create_problem

REPEAT_COUNT, ROUND_COUNT = 2, 3


def create_engine(variant: str, partitions, dense_features) -> Engine:
    layout, *options = variant.split(",")
    count = int(variant.partition("versions=")[2] or 1)
    groups = np.array_split(np.arange(len(partitions)), min(count, len(partitions)))
    samples = [sample_rows([partitions[index] for index in group], 2**18) for group in groups]
    dictionaries = map_in_threads(create_dictionary, samples)
    items = [
        (rows, version)
        for version, group in enumerate(groups)
        for index in group
        for rows in partitions[index]
    ]

    def encode_item(item):
        dictionary = dictionaries[item[1]]
        return encode_packed_block(item[0], dictionary, bytes(16), LAYOUT_NAMES[layout]), item[1]

    times, row_count = {}, sum(rows.row_count for rows, _ in items)
    encode_item(items[0])
    with measure_cpu_time(times, "encode", row_count):
        blocks = map_in_threads(encode_item, items)
    engine = Engine(blocks, LAYOUT_NAMES[layout], Threads(THREAD_COUNT))
    for _ in range(3):
        kind = HASHED if "hashed" in options else DIRECT if "direct" in options else BITMAP
        engine.load_blocks(dictionaries, dense_features, kind, THREAD_COUNT)
    engine.times = times | {name: values[1:] for name, values in engine.times.items()}
    table = engine.table._replace(has_identity_targets="identity" in options)
    table = table._replace(has_plain_columns=table.has_plain_columns and "general" not in options)
    if count > len(groups):  # Each block reads its own copy of the tables.
        table.blocks[:, 4] += len(groups) * (np.arange(len(blocks)) % (count // len(groups)))
        names = "targets", "column_targets"
        copies = {name: np.tile(getattr(table, name), (count // len(groups), 1)) for name in names}
        table = table._replace(**copies, numbers=np.tile(table.numbers, (count // len(groups), 1)))
    engine.table = table
    print(variant, f"bytes per row {len(engine.content) / row_count:.1f}", end=" ")
    print(f"features {engine.feature_count} private {len(engine.private_features)}", flush=True)
    return engine


def solve_step(engines, times, solver, step, last, seed, clock):
    for _ in range(REPEAT_COUNT):
        with measure_cpu_time(times, "apply the model", len(step.duals)):
            solver.prepare_step(step, last)
        with measure_cpu_time(times, "evaluation", len(step.duals)):
            expected = solver.evaluate_blocks(step, never_expire).report.row_sums
        for variant, engine in reversed(engines.items()):
            packed = Step(solver, engine, step, last, "wide" in variant)
            inputs = step.duals, packed.model.weights, packed.shared, packed.private
            with engine.measure_time("evaluation"):
                row_sums = engine.evaluate_rows(packed.settings, *inputs)
            assert np.allclose(row_sums[:3], expected[:3], 1e-10), (row_sums, expected)
            with engine.measure_time("evaluation of a copy"):
                engine.evaluate_rows(packed.settings, *inputs, True)
            with engine.measure_time("decode"):
                decode_tiles = partial(kernels.decode_tiles, engine.table, engine.slots)
                visits = np.random.permutation(engine.visits)
                engine.map_calls(lambda _, part, call=decode_tiles: call(part), visits)
            with engine.measure_time("pass"):
                packed.run_passes(seed)
        with measure_cpu_time(times, "pass", len(step.duals)):
            WorkerSolver.solve_step(solver, step, last, seed, clock)
    return packed.return_changes()


def print_times(title: str, times) -> None:
    cells = []
    for name, values in times.items():
        values = values[1:] if len(values) > 3 else values
        cells.append(f"{name} {np.median(values):.0f} ({min(values):.0f}-{max(values):.0f})")
    print(title, "; ".join(cells), flush=True)


def main() -> None:
    name, block_limit, *variants = sys.argv[1:]
    partitions = load_partitions(name, int(block_limit))
    blocks = [rows for part in partitions for rows in part]
    summary, times = merge_summaries(map_in_threads(summarize_rows, blocks)), {}
    objective = Objective(
        "logistic", 0.0, (40 if name == "criteo" else 10) / summary.row_count, True
    )
    problem = create_problem(
        objective, "anchored", 1e-4, summary, summary.feature_count, 4 * THREAD_COUNT
    )
    engines = {item: create_engine(item, partitions, problem.dense_features) for item in variants}
    sample_count = sum(rows.row_count for rows in blocks[::4])
    decode_block(encode_block(blocks[0]))
    with measure_cpu_time(times, "encode", sample_count):
        stored = map_in_threads(encode_block, blocks[::4])
    with measure_cpu_time(times, "decode", sample_count):
        map_in_threads(lambda block: decode_block(block).row_count, stored)
    print(f"rows {summary.row_count} product bytes {sum(map(len, stored)) / sample_count:.1f}")
    job = InProcessJob(problem, {}, [[]], None, THREAD_COUNT, THREAD_COUNT)
    (solver,), keys = job.solvers, list(range(len(blocks)))
    job.head.duals.update((key, np.full(blocks[key].row_count, -(2**62))) for key in keys)
    job.assignment, job._pending = [keys], set(keys)
    job.blocks, job.feedback = dict.fromkeys(keys), create_feedback(problem, keys)
    del partitions, stored
    with measure_cpu_time(times, "number and pack", summary.row_count):
        for start in range(0, len(keys), 20):
            solver.matrix.add_blocks({key: blocks[key] for key in keys[start : start + 20]})
            blocks[start : start + 20] = [None] * len(keys[start : start + 20])
    with measure_cpu_time(times, "square sums", summary.row_count):
        solver.select_blocks(list(map(BlockSelection, keys)), (0.0, 1.0))
    solver.solve_step = partial(solve_step, engines, times, solver)
    for record in job.run_rounds(ROUND_COUNT - 1):
        print("gap", record.gap, flush=True)
    print_times("product", times)
    for variant, engine in engines.items():
        print_times(variant, engine.times)


if __name__ == "__main__":
    main()
