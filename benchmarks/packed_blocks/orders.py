"""Counts the rounds of the solver when its pass visits whole tiles.

python -m benchmarks.packed_blocks.orders DIRECTORY WORKER_COUNT CASE_INDICES ORDER...

An order is "product", or TILE_ROWS:TILE_COUNT, which shuffles the rows of that many random tiles.
"""

import sys

import numpy as np

from benchmarks.packed_blocks.datasets import load_partitions
from benchmarks.round_table import DATASET_CASES, create_case_job
from benchmarks.simulation import count_rounds
from dualgap.solver.local.pass_runner import PassRunner, convert_to_runs, list_runs

VISIT_ROWS = PassRunner.visit_rows


def create_visitor(tile_row_count: int, tile_count: int):
    generator = np.random.default_rng(0)

    def visit_rows(runner, runs, run_length, clock):
        table = runner._table
        if len(runs) * run_length < table.first_rows[-1]:  # A revisit of hinge loss.
            return VISIT_ROWS(runner, runs, run_length, clock)
        tiles = list_runs(table.first_rows, tile_row_count)
        starts = table.first_rows[tiles >> 32] + (tiles & 0xFFFFFFFF)
        lengths = np.diff(starts, append=table.first_rows[-1])
        keys = (generator.permutation(len(tiles)) // tile_count).repeat(lengths)
        keys = keys + (generator.random(len(keys)) if tile_count > 1 else 0)
        order = convert_to_runs(table, np.argsort(keys, kind="stable"))
        return len(runs), VISIT_ROWS(runner, order, 1, clock)[1]

    return visit_rows


def main() -> None:
    name, worker_count, cases, *orders = sys.argv[1:]
    partitions = {index: part[0] for index, part in enumerate(load_partitions(name))}
    for case in (DATASET_CASES[int(index)] for index in cases):
        counts = []
        for order in orders:
            is_product = order == "product"
            visitor = VISIT_ROWS if is_product else create_visitor(*map(int, order.split(":")))
            PassRunner.visit_rows = visitor
            counts.append(count_rounds(create_case_job(case, partitions, int(worker_count)), 400))
        print(name.rpartition("/")[2], worker_count, case.name, counts, flush=True)


if __name__ == "__main__":
    main()
