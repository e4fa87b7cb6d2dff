"""Counts rounds with the product's pass and with the packed one, and checks the latter's sums.

python -m benchmarks.packed_blocks.rounds DATASET WORKER_COUNT THREAD_COUNT CASE_INDICES [VERSIONS]

DATASET is a directory, logs, lists, or counts: Zipf-distributed words whose values are mostly 1.
"""

import os
import sys
from functools import partial

import numpy as np

from benchmarks.packed_blocks.datasets import load_partitions
from benchmarks.packed_blocks.dictionary import create_dictionary, sample_rows
from benchmarks.packed_blocks.encoder import TIERS, encode_packed_block
from benchmarks.packed_blocks.engine import Engine
from benchmarks.packed_blocks.numbering import HASHED
from benchmarks.packed_blocks.solver import Step
from benchmarks.round_table import DATASET_CASES, create_case_job
from benchmarks.simulation import count_rounds
from dualgap.rows.normalization import normalize_rows
from dualgap.solver.kernels.limb_tables import decode_tables
from dualgap.solver.local.worker_solver import WorkerSolver
from dualgap.solver.parameters import StepKind


def generate_counts() -> list:
    generator, partitions = np.random.default_rng(0), []
    weights = generator.normal(size=2**20) / 4
    for _ in range(16):
        words = np.exp(generator.uniform(3, 13.8, (8000, 30))).astype(np.int32)
        values = generator.choice([1.0, 2.0, 3.0], words.shape, p=[0.6, 0.3, 0.1])
        labels = (weights[words] * values).sum(axis=1) > generator.logistic(size=len(words))
        offsets = np.arange(0, words.size + 1, words.shape[1])
        partitions.append([normalize_rows(offsets, words.ravel(), values.ravel(), 1.0 * labels)[0]])
    return partitions


def solve_step(solver, engine, step, last, seed, clock):
    if step.parameters.kind == StepKind.REPAIR:
        return WorkerSolver.solve_step(solver, step, last, seed, clock)
    packed = Step(solver, engine, step, last, False)
    packed.run_passes(seed)
    return packed.return_changes()


def require_exact_sums(job) -> None:
    """A pass on worker 0 must change the sums by the difference of the product's statistics."""
    record, solver = job.run_round(), job.solvers[0]
    step, result = job.create_input(0, record.parameters), job._last_results[0]
    keys = [item.key for item in step.selection]
    positions = job.head.shards[0].columns.positions
    totals = np.zeros((job.problem.feature_count, 3), np.int64)
    for sign, version in (1, job.head), (-1, record.base):
        duals = np.concatenate([version.duals[key] for key in keys])
        update = solver.compute_statistics(step._replace(duals=duals), lambda: 0.0).updates[0]
        binary, valued = decode_tables(update)
        totals[binary.indices, 0] += sign * binary.limbs[0]
        totals[valued.indices, 1:] += sign * np.transpose(valued.limbs[:2])
    binary, valued = decode_tables(result.updates[0])
    totals[positions[binary.indices], 0] -= binary.limbs[0]
    totals[positions[valued.indices], 1:] -= np.transpose(valued.limbs[:2])
    assert len(binary.indices) + len(valued.indices) and not totals.any()


def main() -> None:
    name, worker_count, thread_count, cases, *versions = sys.argv[1:]
    parts = generate_counts() if name == "counts" else load_partitions(name, 1)
    partitions = {index: part[0] for index, part in enumerate(parts)}
    row_count = sum(rows.row_count for rows in partitions.values())
    groups = np.array_split(np.arange(len(parts)), int(versions[0]) if versions else 1)
    samples = [sample_rows([parts[i] for i in group], row_count // 16) for group in groups]
    dictionaries = list(map(create_dictionary, samples))
    indices = np.repeat(np.arange(len(groups)), list(map(len, groups)))

    def create_job(case, is_packed: bool):
        job = create_case_job(
            case, partitions, int(worker_count), worker_thread_count=int(thread_count)
        )
        job.byte_count = 0
        for solver, keys in zip(job.solvers, job.assignment, strict=True) if is_packed else ():
            pairs = [(job.blocks[key], indices[key // int(worker_count)]) for key in keys]
            blocks = [
                (encode_packed_block(rows, dictionaries[index], bytes(16), TIERS), index)
                for rows, index in pairs
            ]
            engine = Engine(blocks, TIERS, solver.matrix.threads)
            count = solver._count_threads(engine.row_count)
            engine.load_blocks(dictionaries, job.problem.dense_features, HASHED, count)
            solver.solve_step = partial(solve_step, solver, engine)
            job.byte_count += len(engine.content)
        return job

    job = create_job(DATASET_CASES[0], True)
    job.run_round()
    job.run_round()
    require_exact_sums(job)
    counts = {
        "product": [count_rounds(create_job(DATASET_CASES[int(i)], False), 60) for i in cases]
    }
    for size in os.environ.get("GROUP_SIZES", "1").split(","):
        os.environ["GROUP_SIZE"] = size
        counts[size] = [count_rounds(create_job(DATASET_CASES[int(i)], True), 60) for i in cases]
    title = name.rpartition("/")[2], *sys.argv[2:]
    print(*title, f"bytes per row {job.byte_count / row_count:.1f}", counts, flush=True)


if __name__ == "__main__":
    main()
