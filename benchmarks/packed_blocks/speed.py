"""Times the kernels of flat.py, the chunk kernels and the product's alternately.

python -m benchmarks.packed_blocks.speed DATASET BLOCK_LIMIT tiers
"""

from functools import partial

import numpy as np

from benchmarks.packed_blocks import compare, flat, kernels, sequential
from benchmarks.packed_blocks import engine as engine_module
from benchmarks.packed_blocks.engine import measure_cpu_time
from benchmarks.packed_blocks.flat import Options
from benchmarks.packed_blocks.numbering import DIRECT, Numbering
from benchmarks.packed_blocks.rewrite import rewrite_tiles, time_rewrite
from benchmarks.packed_blocks.solver import Step
from dualgap.solver.kernels.arrays import allocate_aligned
from dualgap.solver.local.block_scanner import never_expire
from dualgap.solver.local.worker_solver import WorkerSolver


def narrow_records(records: np.ndarray) -> np.ndarray:
    words = allocate_aligned((3 * len(records),), np.dtype(np.int64))
    fields = words[: 2 * len(records)].view(np.float32).reshape(-1, 4)
    for index, name in enumerate(("weight", "slope", "offset", "gain")):
        fields[:, index] = records[name]
    return words


def prepare_evaluation(inputs, options, source, is_copied=True):
    """The copy of the shared weights into an array of their own is not timed."""
    (engine, settings, model, private, duals), (table, shared) = inputs, source
    engine.table = table
    if options is None:
        return partial(engine.evaluate_rows, settings, duals, model.weights, shared, private)
    weights = shared.words.view(np.float32)[2:]
    weights = weights[::4].copy() if is_copied else weights
    hot = private["weight"].astype(np.float32)

    def evaluate_part(_, part):
        own = hot, weights.ctypes.data, 2 if is_copied else 4
        arguments = table, part, duals, model.weights, engine.words, own
        return flat.evaluate_tiles(settings, options, *arguments)

    return lambda: sum(engine.map_calls(evaluate_part, engine.visits))


def prepare_pass(inputs, options, source):
    (engine, settings, model, private, duals), (engine.table, shared) = inputs, source
    states = engine.create_states(private, model, engine.threads.count)
    engine.visit_tiles = partial(flat.visit_tiles, options) if options else kernels.visit_tiles
    if options and options.group_size == 1:
        engine.visit_tiles = partial(sequential.visit_tiles, options)
        states = [state._replace(valued_sums=narrow_records(state.records)) for state in states]
    visits = np.random.default_rng(0).permutation(engine.visits)
    duals, shared.words[::2] = duals.copy(), 0

    def visit_rows():
        engine.visit_rows(settings, visits, duals, model, shared, states, [])
        engine.step_measure = sum(state.measures[0] for state in states)
        return sum(state.row_sums for state in states)

    return visit_rows


def list_variants(engine, settings, model, private, shared, duals) -> dict:
    """Return functions that prepare a call, which returns row sums."""
    if not hasattr(engine, "copies"):
        engine.stored_table, engine.copies = engine.table, rewrite_tiles(engine, duals)
    inputs, stored = (engine, settings, model, private, duals), (engine.stored_table, shared)
    evaluate, step = (
        partial(partial, prepare_evaluation, inputs),
        partial(partial, prepare_pass, inputs),
    )
    cached, single = Options(rank_mask=2**15 - 1), Options(group_size=1)
    variants = {
        "evaluation: chunks": evaluate(None, stored),
        "evaluation: flat, bursts": evaluate(Options(is_interleaved=False), stored, False),
        "evaluation: flat": evaluate(Options(), stored, False),
        "evaluation: array": evaluate(Options(), stored),
        "evaluation: array, targets": evaluate(Options(has_targets=True), stored),
        "evaluation: array, cached (wrong)": evaluate(cached, stored),
        "pass: chunks": step(None, stored),
        "pass: flat 32": step(Options(), stored),
        "pass: flat 8": step(Options(group_size=8), stored),
        "pass: sequential, bursts": step(single._replace(is_interleaved=False), stored),
        "pass: sequential": step(single, stored),
        "pass: sequential, delayed": step(single._replace(delays_changes=True), stored),
        "pass: sequential, no atomics": step(single._replace(has_atomics=False), stored),
    }
    for name, (_, table, order) in engine.copies.items():
        words = allocate_aligned(shared.words.shape, shared.words.dtype)
        shared.words.reshape(-1, 2).take(order, 0, words.reshape(-1, 2), "clip")
        source = table, shared._replace(words=words, numbering=Numbering(DIRECT, engine.words, 0))
        variants[f"evaluation: array, {name}"] = evaluate(Options(is_direct=True), source)
        variants[f"pass: chunks, {name}"] = step(None, source)
        variants[f"pass: sequential, {name}"] = step(single._replace(is_direct=True), source)
        if name == "first occurrence":
            options = Options(is_direct=True, has_atomics=False)
            variants[f"pass: flat 32, no atomics, {name}"] = step(options, source)
            options = options._replace(group_size=1)
            variants[f"pass: sequential, no atomics, {name}"] = step(options, source)
    return variants


def time_variants(variants: dict, times: dict, row_count: int, expected) -> None:
    for name, prepare_call in variants.items():
        call = prepare_call()
        with measure_cpu_time(times, name, row_count):
            row_sums = call()
        assert "wrong" in name or np.allclose(row_sums[:3], expected[:3], 1e-5), name


def solve_step(engines, times, solver, step, last, seed, clock):
    for _ in range(compare.REPEAT_COUNT):
        solver.prepare_step(step, last)
        with measure_cpu_time(times, "evaluation", len(step.duals)):
            expected = solver.evaluate_blocks(step, never_expire).report.row_sums
        engine = engines["tiers"]
        packed = Step(solver, engine, step, last, False)
        inputs = packed.settings, packed.model, packed.private, packed.shared, step.duals
        time_variants(list_variants(engine, *inputs), engine.times, len(step.duals), expected)
        time_rewrite(engine, step.duals, engine.copies["ranks"][0])
        with engine.measure_time("copy of the weights"):
            packed.shared.words.view(np.float32)[2::4].copy()
        with measure_cpu_time(times, "pass", len(step.duals)):
            result = WorkerSolver.solve_step(solver, step, last, seed, clock)
    return result


if __name__ == "__main__":
    engine_module.TILES_PER_THREAD = 0  # Every code is private.
    compare.solve_step = solve_step
    compare.main()
