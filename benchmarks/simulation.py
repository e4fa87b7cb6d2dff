"""Train in one process, calling the solver exactly as the cluster does, and count rounds.

python -m benchmarks.simulation --rows 2000000 --features 25000 --workers 400 --l2 10/n
"""

import argparse
import dataclasses
import itertools
import time
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

import msgspec
import numpy as np

from dualgap.data.generator import PARTITION_KEYS, GeneratorSettings, generate_partition
from dualgap.data.objective import LOSSES, Objective, resolve_objective
from dualgap.data.rows import Rows, slice_rows
from dualgap.data.summary import merge_summaries, summarize_rows
from dualgap.solver.arrays import Floats, Integers
from dualgap.solver.audit import Auditor, AuditResult
from dualgap.solver.certificate import Bounds, compute_bounds
from dualgap.solver.controller import decide_step, plan_step
from dualgap.solver.controller_state import ControllerState
from dualgap.solver.evaluation import count_sums
from dualgap.solver.feature_lists import decode_feature_list
from dualgap.solver.local_problem import LocalProblem, StepResult
from dualgap.solver.parameters import ShardStep, StepParameters
from dualgap.solver.problem import METHODS, Method, Problem, create_problem, limit_shard_count
from dualgap.solver.shard import ShardState, assemble_weights, create_shard_state
from dualgap.solver.starting_fit import plan_warm_start
from dualgap.solver.sweep import UNSET_DUAL
from dualgap.solver.updates import UpdateSum

Item = TypeVar("Item")


def transmit_message(message: Item) -> Item:
    """Return message as another node would receive it."""
    return msgspec.msgpack.decode(msgspec.msgpack.encode(message), type=type(message))


def map_in_threads(function: Callable[[Any], Item], items: Iterable, count: int) -> list[Item]:
    if count == 1:
        return [function(item) for item in items]
    with ThreadPoolExecutor(count) as executor:
        return list(executor.map(function, items))


@dataclasses.dataclass
class RoundRecord:
    """bounds and gap describe base, the shards that the round started from, and need all blocks."""

    index: int
    parameters: StepParameters
    step: ShardStep
    base: list[ShardState]
    bounds: Bounds | None
    gap: float | None
    model_byte_count: int
    update_byte_count: int
    touched_feature_count: int


class SimulatedWorker:
    def __init__(self, problem: Problem, index: int) -> None:
        self.problem = problem
        self.index = index
        self.local = LocalProblem(problem)
        self.duals = np.zeros(0, np.int64)
        self.model_byte_count = 0

    def get_block_duals(self) -> dict[int, Integers]:
        parts = np.split(self.duals, self.local.row_offsets[1:])
        return dict(zip(self.local.block_ids, parts, strict=False))

    def assign_blocks(self, blocks: dict[int, Rows], duals: dict[int, Integers]) -> None:
        """Make blocks the worker's whole assignment."""
        owned = set(self.local.block_ids)
        added = {block_id: rows for block_id, rows in blocks.items() if block_id not in owned}
        self.local.change_blocks(added, owned - blocks.keys())
        self.duals = np.full(self.local.row_offsets[-1], UNSET_DUAL, np.int64)
        for block_id, block_duals in self.get_block_duals().items():
            block_duals[:] = duals.get(block_id, UNSET_DUAL)
        self.features = [
            decode_feature_list(self.problem, shard_index, buffer)
            for shard_index, buffer in enumerate(self.local.feature_lists)
        ]
        self.applied: Sequence[ShardState | None] = [None] * self.problem.shard_count

    def pull_model(self, shards: list[ShardState]) -> None:
        self.model_byte_count = 0
        for index, shard in enumerate(shards):
            payload = shard.encode_model(self.features[index], self.applied[index])
            self.local.apply_model(index, payload)
            self.model_byte_count += len(payload)
        self.applied = shards


class Simulation:
    """One job. With previous, it is a warm start that keeps the duals of equal block ids."""

    def __init__(
        self,
        blocks: dict[int, Rows],
        objective: Objective,
        worker_count: int,
        *,
        method: Method = "anchored",
        target_gap: float = 1e-4,
        feature_count: int = 0,
        shard_count: int = 1,
        is_mixed: bool = True,
        thread_count: int = 1,
        previous: "Simulation | None" = None,
    ) -> None:
        summary = merge_summaries(summarize_rows(rows) for rows in blocks.values())
        previous_problem = previous and previous.problem
        feature_count = max(
            feature_count, summary.feature_count, previous.problem.feature_count if previous else 0
        )
        if previous is None:
            shard_count = limit_shard_count(
                objective.fit_intercept, summary, feature_count, shard_count
            )
        elif previous.problem.is_constrained or previous.problem.has_pivots:
            shard_count = 1
        problem = create_problem(
            objective, method, target_gap, summary, feature_count, shard_count, previous_problem
        )
        self.problem = transmit_message(plan_warm_start(problem, previous_problem))
        self.blocks = blocks
        self.thread_count = thread_count
        self.controller = ControllerState()
        self.shards = [
            create_shard_state(self.problem, index, previous and previous.shards[index])
            for index in range(shard_count)
        ]
        self.workers = [SimulatedWorker(self.problem, index) for index in range(worker_count)]
        self.pending_block_ids = set(blocks)
        self.round_count = 0
        self.best_dual = 0.0
        self._assign_blocks(0 if is_mixed else None, previous.get_duals() if previous else {})

    def get_duals(self) -> dict[int, Integers]:
        return dict(item for worker in self.workers for item in worker.get_block_duals().items())

    def get_model(self, shards: Sequence[ShardState]) -> tuple[Floats, float]:
        return assemble_weights(self.problem, [shard.get_weights() for shard in shards])

    def reassign_blocks(self, worker_count: int, seed: int) -> None:
        """Keep the first worker_count workers and mix all blocks over them."""
        duals = self.get_duals()
        del self.workers[worker_count:]
        self._assign_blocks(seed, duals)

    def _assign_blocks(self, seed: int | None, duals: dict[int, Integers]) -> None:
        block_ids = np.array(sorted(self.blocks))
        if seed is not None:
            np.random.default_rng(seed).shuffle(block_ids)
        shares = np.array_split(block_ids, len(self.workers))

        def assign_share(worker: SimulatedWorker) -> None:
            share = shares[worker.index].tolist()
            worker.assign_blocks({block_id: self.blocks[block_id] for block_id in share}, duals)

        map_in_threads(assign_share, self.workers, self.thread_count)

    def run_round(self, absent: Collection[int] = (), slow: Collection[int] = ()) -> RoundRecord:
        """Commit one round. Absent workers are not included; slow ones stop at their first poll."""
        problem, base = self.problem, self.shards
        summaries = [transmit_message(shard.summary) for shard in base if self.round_count]
        self.round_count += 1
        parameters = transmit_message(
            plan_step(problem, self.controller, summaries, len(self.workers))
        )

        def run_worker(worker: SimulatedWorker) -> StepResult:
            if parameters.reads_model:
                worker.pull_model(base)
            selected = None
            if parameters.is_sweep:
                selected = self.pending_block_ids.intersection(worker.local.block_ids)
            seed = self.round_count * 100_003 + worker.index
            return worker.local.run_step(
                parameters, worker.duals, selected, seed, lambda _: worker.index in slow
            )

        def sum_updates(shard_index: int) -> UpdateSum:
            total = UpdateSum(problem, shard_index, parameters)
            for worker, result in zip(workers, results, strict=True):
                total.add_update(worker.features[shard_index], result.updates[shard_index], 1)
            return total

        workers = [worker for worker in self.workers if worker.index not in absent]
        results = map_in_threads(run_worker, workers, self.thread_count)
        totals = map_in_threads(sum_updates, range(problem.shard_count), self.thread_count)
        base_sums, evaluated_row_count = np.zeros(count_sums(problem)), 0
        for worker, result in zip(workers, results, strict=True):
            self.pending_block_ids.difference_update(worker.local.block_ids)
            if result.duals is not None:
                worker.duals = result.duals
            base_sums += result.block_sums.compute_total()
            evaluated_row_count += len(worker.duals) if result.evaluated_block_ids else 0
        pairs = list(zip(base, totals, strict=True))
        controller, step = decide_step(
            problem,
            self.controller,
            parameters,
            summaries,
            [transmit_message(result.report) for result in results],
            [transmit_message(shard.reduce_updates(parameters, total)) for shard, total in pairs],
            base_sums,
            evaluated_row_count,
            not self.pending_block_ids,
            len(self.blocks),
        )
        self.controller, step = transmit_message(controller), transmit_message(step)
        self.shards = [shard.apply_step(total, step) for shard, total in pairs]
        bounds = gap = None
        if evaluated_row_count == problem.row_count:
            bounds = compute_bounds(problem, summaries, base_sums)
            self.best_dual = max(self.best_dual, bounds.dual)
            gap = bounds.primal - self.best_dual
        return RoundRecord(
            index=self.round_count,
            parameters=parameters,
            step=step,
            base=base,
            bounds=bounds,
            gap=gap,
            model_byte_count=sum(worker.model_byte_count for worker in workers),
            update_byte_count=sum(len(update) for result in results for update in result.updates),
            touched_feature_count=sum(worker.local.touched_feature_count for worker in workers),
        )

    def run_rounds(self, max_round_count: int) -> Iterator[RoundRecord]:
        """Yield rounds until one certifies its base. The sweep and that round both count."""
        for _ in range(max_round_count):
            record = self.run_round()
            yield record
            if record.gap is not None and record.gap <= self.problem.target_gap:
                return

    def audit_state(self) -> AuditResult:
        auditor = Auditor(self.problem, self.controller, self.shards)
        for block_id, duals in self.get_duals().items():
            auditor.add_block(self.blocks[block_id], duals)
        return auditor.finish_audit()


def split_partitions(partitions: Sequence[Rows], block_count: int) -> dict[int, Rows]:
    """Cut the partitions into about block_count blocks of nearly equal size."""
    block_size = sum(rows.row_count for rows in partitions) / block_count
    blocks = []
    for rows in partitions:
        count = min(rows.row_count, max(1, round(rows.row_count / block_size)))
        offsets = [rows.row_count * index // count for index in range(count + 1)]
        blocks += [slice_rows(rows, start, stop) for start, stop in itertools.pairwise(offsets)]
    return dict(enumerate(blocks))


def generate_partitions(settings: GeneratorSettings, thread_count: int = 1) -> list[Rows]:
    return map_in_threads(
        lambda index: generate_partition(settings, index),
        range(settings.partition_count),
        thread_count,
    )


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--features", type=int, default=25_000)
    parser.add_argument("--partitions", type=int, default=400)
    parser.add_argument("--partition-key", choices=PARTITION_KEYS, default="hour")
    parser.add_argument("--counter-column", action="store_true")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--workers", type=int, default=400)
    parser.add_argument("--shards", type=int, default=1)
    parser.add_argument("--blocks-per-worker", type=int, default=64)
    parser.add_argument("--unmixed", action="store_true")
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--loss", choices=LOSSES, default="logistic")
    parser.add_argument("--l1")
    parser.add_argument("--l2", default="10/n")
    parser.add_argument("--no-intercept", action="store_true")
    parser.add_argument("--method", choices=METHODS, default="anchored")
    parser.add_argument("--gap", type=float, default=1e-4)
    parser.add_argument("--max-rounds", type=int, default=200)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    settings = GeneratorSettings(
        arguments.rows,
        arguments.features,
        arguments.partitions,
        seed=arguments.seed,
        has_counter_column=arguments.counter_column,
        partition_key=arguments.partition_key,
        is_regression=arguments.loss == "squared",
        # At the default settings the constant classifier nearly minimizes the hinge loss.
        **({"positive_rate": 0.2, "signal": 3.0} if arguments.loss == "hinge" else {}),
    )
    partitions = generate_partitions(settings, arguments.threads)
    simulation = Simulation(
        split_partitions(partitions, arguments.workers * arguments.blocks_per_worker),
        resolve_objective(
            arguments.loss, arguments.l1, arguments.l2, not arguments.no_intercept, arguments.rows
        ),
        arguments.workers,
        method=arguments.method,
        target_gap=arguments.gap,
        feature_count=arguments.features,
        shard_count=arguments.shards,
        is_mixed=not arguments.unmixed,
        thread_count=arguments.threads,
    )
    print("round  seconds  gap       primal      bytes per touched feature: model, update")
    start_time = time.perf_counter()
    for record in simulation.run_rounds(arguments.max_rounds):
        bounds = f"{record.gap:.2e}  {record.bounds.primal:.8f}" if record.bounds else "sweep"
        print(
            f"{record.index:5}  {time.perf_counter() - start_time:7.2f}  {bounds:20}  "
            f"{record.model_byte_count / record.touched_feature_count:.2f}  "
            f"{record.update_byte_count / record.touched_feature_count:.2f}",
            flush=True,
        )


if __name__ == "__main__":
    main()
