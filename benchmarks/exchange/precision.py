"""Rounds to a certificate with rounded column scales, or with a shorter anchor.

python -m benchmarks.exchange.precision --feature-bits 18
"""

import argparse
import contextlib
import math
from unittest import mock

import numpy as np

import dualgap.solver.shard.state as shard_state
from benchmarks.exchange.certificate import RefreshJob, run_job
from benchmarks.exchange.columns import round_scales
from benchmarks.exchange.workload import Window
from benchmarks.round_table import CASES, count_case_rounds


def patch_scales(bit_count: int, min_exact_sum: float):
    create_columns = shard_state.create_columns

    def create_rounded_columns(*arguments):
        columns = create_columns(*arguments)
        columns.scales[0] = round_scales(columns.scales[0], bit_count, min_exact_sum)
        return columns

    return mock.patch.object(shard_state, "create_columns", create_rounded_columns)


def patch_anchor(bit_count: int):
    pack_anchor, unit = shard_state._pack_anchor, 2 ** (7 - bit_count)

    def pack_short_anchor(anchor, weights):
        return (pack_anchor(anchor, weights) + np.uint16(unit // 2)) & np.uint16(2**16 - unit)

    return mock.patch.object(shard_state, "_pack_anchor", pack_short_anchor)


VARIANTS = {
    "exact": contextlib.nullcontext,
    "scales_3_below_256": lambda: patch_scales(3, 256.0),
    "scales_3": lambda: patch_scales(3, math.inf),
    "anchor_3": lambda: patch_anchor(3),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--feature-bits", type=int, help="run the logs instead of the round table")
    parser.add_argument("--variants", nargs="+", default=list(VARIANTS))
    arguments = parser.parse_args()
    for name in arguments.variants:
        with VARIANTS[name]():
            if arguments.feature_bits is None:
                for case in (CASES[index] for index in (0, 2, 5, 7, 8)):
                    runs = ("hour", 6001), ("advertiser", 6002), ("hour", 6003)
                    counts = [count_case_rounds(120_000, 24, case, *run) for run in runs]
                    print(name, case.name, counts, flush=True)
                continue
            window, job = Window(arguments.feature_bits, 64), None
            for hour in range(4):
                job = window.create_job(job, RefreshJob)
                run_job(job, f"{name} hour={hour}", False)
                window.advance_hour()
            shard = job.head.shards[0]
            byte_count = len(shard.encode_part(shard_state.DUALS_PART))
            print(f"{name} sums and anchor: {byte_count / len(shard.weights):.2f} B", flush=True)


if __name__ == "__main__":
    main()
