"""Runs a range of seeds in parallel: python -m tests.simulation FIRST_SEED [--count N]."""

import argparse
import functools
import gc
import multiprocessing
import os
import pprint
import sys
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

from threadpoolctl import threadpool_limits

from dualgap.solver.warmup import load_kernels
from tests.simulation.runner import Simulation
from tests.simulation.scenario import (
    EXTENSIONS,
    FAULT_KINDS,
    REPLICATED_FAULT_KINDS,
    generate_scenario,
)

PROGRESS_INTERVAL = 5000
CHUNK_SIZE = 10


def run_seed(seed, verbosity, fault_kinds=None, extensions=()):
    """Return the failure or None, the event counts, and the hash of all requests."""
    start_time, failure = time.process_time(), None
    scenario = generate_scenario(seed, fault_kinds)
    for name in extensions:
        scenario = EXTENSIONS[name](scenario)
    simulation = Simulation(scenario)
    cluster = simulation.cluster

    def print_message(source, target, name):
        print(f"{cluster.scheduler.time:8.4f} {source} -> {target} {name}")

    if verbosity:
        pprint.pprint(cluster.scenario, width=140)
    if verbosity > 1:
        cluster.bus.send_observers.append(print_message)
    try:
        simulation.run_scenario(is_verbose=verbosity > 0)
    except Exception as error:
        failure = traceback.format_exc() if verbosity else f"{error!r:.300}"
    counts = simulation.count_events()
    counts.update(seeds=1, failures=bool(failure), cpu_seconds=time.process_time() - start_time)
    return failure, counts, cluster.bus.trace_hash.intdigest()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("first_seed", type=int)
    parser.add_argument("--count", type=int, default=1)
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    parser.add_argument(
        "-v", "--verbose", action="count", default=0, help="print logs; twice: also every message"
    )
    parser.add_argument("--faults", nargs="+", choices=FAULT_KINDS + REPLICATED_FAULT_KINDS)
    parser.add_argument("--extensions", nargs="+", choices=EXTENSIONS, default=())
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
    threadpool_limits(1)
    load_kernels()
    gc.freeze()
    gc.set_threshold(100_000)
    totals, trace_hash = Counter(), 0
    process_count, context = (
        min(arguments.processes, len(seeds)),
        multiprocessing.get_context("fork"),
    )
    with ProcessPoolExecutor(process_count, context) as executor:
        function = functools.partial(
            run_seed,
            verbosity=arguments.verbose,
            fault_kinds=arguments.faults,
            extensions=arguments.extensions,
        )
        results = executor.map(function, seeds, chunksize=CHUNK_SIZE)
        for seed, (failure, counts, seed_hash) in zip(seeds, results, strict=True):
            totals.update(counts)
            trace_hash ^= seed_hash
            if failure:
                print(f"seed={seed} {failure}", flush=True)
            if totals["seeds"] % PROGRESS_INTERVAL == 0:
                print(f"seeds={totals['seeds']} failures={totals['failures']:d}", file=sys.stderr)
    print(*(f"{name}={count:.0f}" for name, count in sorted(totals.items())))
    print(f"trace_hash={trace_hash:016x}")
    return 1 if totals["failures"] else 0


if __name__ == "__main__":
    sys.exit(main())
