"""Time each solver phase of one worker and one shard on one core, and count their bytes.

The defaults are one worker's share of the main job: 10M rows, 5e7 features, 48 shards.

    python -m benchmarks.kernel
    python -m benchmarks.kernel --rows 500000 --features 50000 --shards 1 --workers 8

The worker trains alone on its rows, so its steps are larger than in a cluster, and fewer of them
round to zero. Shard 0 repeats its work for that worker --workers times.
"""

import argparse
import contextlib
import statistics
import time
from collections import defaultdict
from collections.abc import Iterator

import numpy as np
from dualgap.solver.codecs import encode_integers
from dualgap.solver.controller_state import ControllerState
from dualgap.solver.feature_lists import decode_feature_list
from dualgap.solver.local_problem import LocalProblem
from dualgap.solver.sweep import UNSET_DUAL
from dualgap.solver.updates import UpdateSum

from benchmarks.matrices import convert_to_csr
from dualgap.data.generator import GeneratorSettings, generate_partition
from dualgap.data.matrices import create_rows
from dualgap.data.objective import resolve_objective
from dualgap.data.rows import Rows
from dualgap.data.summary import merge_summaries, summarize_rows
from dualgap.solver.controller import decide_step, plan_step
from dualgap.solver.problem import create_problem
from dualgap.solver.shard import create_shard_state
from dualgap.solver.warmup import load_kernels

BLOCK_COUNT = 64


class Measurements:
    def __init__(self) -> None:
        self._values: dict[str, list[float]] = defaultdict(list)

    def add_value(self, name: str, value: float) -> None:
        self._values[name].append(value)

    @contextlib.contextmanager
    def measure_time(self, name: str, nonzero_count: int = 0) -> Iterator[None]:
        """Record CPU time, which other load on the machine disturbs less than wall time."""
        start_time = time.process_time()
        yield
        seconds = time.process_time() - start_time
        self.add_value(f"{name}, ms", seconds * 1e3)
        if nonzero_count:
            self.add_value(f"{name}, ns per nonzero", seconds * 1e9 / nonzero_count)

    def print_table(self) -> None:
        print(f"{'':52}{'median':>10}{'min':>10}{'max':>10}")
        for name, values in self._values.items():
            print(
                f"{name:52}{statistics.median(values):10.2f}{min(values):10.2f}{max(values):10.2f}"
            )


def scale_values(rows: Rows, feature_count: int) -> Rows:
    """Return rows without binary entries."""
    return create_rows(0.9 * convert_to_csr(rows, feature_count), rows.labels, rows.weights)


class KernelBenchmark:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.measurements = Measurements()
        self.worker_count = arguments.workers
        settings = GeneratorSettings(arguments.rows, arguments.features, BLOCK_COUNT)
        blocks = {index: generate_partition(settings, index) for index in range(BLOCK_COUNT)}
        if arguments.uniform_stride:
            generator = np.random.default_rng(0)
            for rows in blocks.values():
                indices = rows.binary_indices[:: arguments.uniform_stride]
                indices[:] = generator.integers(0, arguments.features, len(indices))
        if arguments.valued:
            blocks = {
                index: scale_values(rows, arguments.features) for index, rows in blocks.items()
            }
        summary = merge_summaries(summarize_rows(rows) for rows in blocks.values())
        objective = resolve_objective("logistic", arguments.l1, arguments.l2, True, arguments.rows)
        self.problem = problem = create_problem(
            objective, "anchored", 1e-4, summary, arguments.features, arguments.shards, None
        )
        self.local = LocalProblem(problem)
        self.first_block = blocks[0]
        with self.measurements.measure_time("worker: load blocks", problem.nonzero_count):
            self.local.change_blocks(blocks, ())
        self.measurements.add_value("touched features, 1e3", self.local.touched_feature_count / 1e3)
        self.features = [
            decode_feature_list(problem, index, buffer)
            for index, buffer in enumerate(self.local.feature_lists)
        ]
        self.controller = ControllerState()
        self.shards = [
            create_shard_state(problem, index, None) for index in range(arguments.shards)
        ]
        self.payloads: list[bytes] = []
        self.duals = np.full(arguments.rows, UNSET_DUAL, np.int64)

    def run_round(self) -> None:
        problem, local, measurements = self.problem, self.local, self.measurements
        summaries = [shard.summary for shard in self.shards]
        parameters = plan_step(problem, self.controller, summaries, 1)
        kind = "sweep" if parameters.is_sweep else "solve"
        if parameters.reads_model:
            with measurements.measure_time("solve, worker: apply model"):
                for index, payload in enumerate(self.payloads):
                    local.apply_model(index, payload)
            self._add_byte_count("solve: model", self.payloads)
        with measurements.measure_time(f"{kind}, worker: whole step", problem.nonzero_count):
            result = local.run_step(
                parameters, self.duals, None, self.shards[0].step_index, lambda _: False
            )
        self._add_byte_count(f"{kind}: update", result.updates)
        with measurements.measure_time(f"{kind}, worker: encode duals"):
            encoded = encode_integers(result.duals - (0 if parameters.is_sweep else self.duals))
        measurements.add_value(f"{kind}: duals, bytes per row", len(encoded) / problem.row_count)
        self.duals = result.duals

        def sum_update(index: int, repeat_count: int = 1) -> UpdateSum:
            total = UpdateSum(problem, index, parameters)
            for _ in range(repeat_count):
                total.add_update(self.features[index], result.updates[index], 1)
            return total

        with measurements.measure_time(f"{kind}, shard: add {self.worker_count} updates"):
            sum_update(0, self.worker_count)
        self.controller, step = decide_step(
            problem,
            self.controller,
            parameters,
            summaries,
            [result.report],
            [
                shard.reduce_updates(parameters, sum_update(index))
                for index, shard in enumerate(self.shards)
            ],
            result.block_sums.compute_total(),
            problem.row_count,
            True,
            1,
        )
        self.payloads = []
        for index, base in enumerate(self.shards):
            total = sum_update(index)
            with measurements.measure_time(f"{kind}, shard: apply step"):
                self.shards[index] = shard = base.apply_step(total, step)
            if index == 0:
                with measurements.measure_time(f"{kind}, shard: encode state"):
                    parts = shard.encode_parts()
                size = len(parts[0]) / problem.shard_size
                measurements.add_value(f"{kind}: state, bytes per feature", size)
                with measurements.measure_time(f"{kind}, shard: encode {self.worker_count} models"):
                    for _ in range(self.worker_count):
                        shard.encode_model(self.features[0], base)
            self.payloads.append(shard.encode_model(self.features[index], base))

    def _add_byte_count(self, name: str, payloads: list[bytes]) -> None:
        size = sum(map(len, payloads)) / self.local.touched_feature_count
        self.measurements.add_value(f"{name}, bytes per touched feature", size)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--rows", type=int, default=10_000_000)
    parser.add_argument("--features", type=int, default=50_000_000)
    parser.add_argument("--shards", type=int, default=48)
    parser.add_argument("--workers", type=int, default=400)
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument(
        "--uniform-stride",
        type=int,
        metavar="N",
        help="make every Nth binary entry a uniformly random feature; 8 touches two thirds of all",
    )
    parser.add_argument("--valued", action="store_true", help="leave no entry equal to 1")
    parser.add_argument("--l1")
    parser.add_argument("--l2", default="10/n")
    arguments = parser.parse_args()
    load_kernels()
    benchmark = KernelBenchmark(arguments)
    for _ in range(1 + arguments.rounds):
        benchmark.run_round()
    with benchmark.measurements.measure_time("worker: remove a block"):
        benchmark.local.change_blocks({}, [0])
    with benchmark.measurements.measure_time("worker: add a block"):
        benchmark.local.change_blocks({0: benchmark.first_block}, ())
    benchmark.measurements.print_table()


if __name__ == "__main__":
    main()
