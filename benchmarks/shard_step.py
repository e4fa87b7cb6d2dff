"""Prints a server's time and stored bytes per column for each round of a cold job and a refresh.

    python -m benchmarks.shard_step --feature-bits 19

The job is that of benchmarks.refreshes, whose one shard has the target's rows per column.
"""

import argparse
import collections
import time
from collections.abc import Callable
from typing import Any

from benchmarks import in_process
from benchmarks.refreshes import MAX_PASS_COUNT, Window
from dualgap.cluster.process_setup import configure_allocator
from dualgap.model.objective import Objective
from dualgap.solver.exchange.model_source import ModelSource
from dualgap.solver.shard.transition import ShardTransition
from dualgap.solver.warmup import load_kernels

STAGES = {
    "add": (ModelSource, "add_update"),
    "merge": (in_process, "add_updates"),
    "reduce": (ShardTransition, "reduce_updates"),
    "step and encode": (ShardTransition, "apply_step"),
}


def time_calls(function: Callable[..., Any], name: str, seconds: dict[str, float]) -> Any:
    def call_function(*arguments: Any) -> Any:
        start_time = time.thread_time()
        result = function(*arguments)
        seconds[name] += time.thread_time() - start_time
        return result

    return call_function


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--feature-bits", type=int, default=19)
    parser.add_argument("--workers", type=int, default=64)
    arguments, seconds = parser.parse_args(), collections.defaultdict[str, float](float)
    configure_allocator(2**30, 2**30)
    load_kernels()
    for name, (owner, attribute) in STAGES.items():
        setattr(owner, attribute, time_calls(getattr(owner, attribute), name, seconds))
    window, job = Window(arguments.feature_bits, arguments.workers, 0), None
    print(f"| Job | Round | {', ns | '.join(STAGES)}, ns | Stored bytes |\n{'|---' * 7}|")
    for kind in ("cold", "refresh", "refresh"):
        job = window.create_job(job, Objective("logistic", 0.0, 10.0, True))
        for index, record in enumerate(job.run_rounds(MAX_PASS_COUNT), 1):
            (base,), (shard,) = record.base.shards, job.head.shards
            cells = [f"{1e9 * seconds.pop(name, 0.0) / len(shard.weights):.0f}" for name in STAGES]
            byte_count = sum(len(part) for part in shard.parts if part not in base.parts)
            cells.append(f"{byte_count / len(shard.weights):.2f}")
            print(f"| {kind} | {index} | {' | '.join(cells)} |", flush=True)
        window.advance_hour()


if __name__ == "__main__":
    main()
