"""Measure the load time, memory and lookup time of a synthetic model, without a network.

    python -m benchmarks.large_model --features 1073741824
    python -m benchmarks.large_model --versions old.npz new.npz

The stored parts are shards of 2^20 features. They repeat the weights of two consecutive versions
of a trained model, or by default random weights on a grid like the solver's.
"""

import argparse
import asyncio
import contextlib
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from dualgap.checkpoints.weight_loader import BaseWeights, WeightLoader, import_weight_changes
from dualgap.model.linear_model import Model, ModelMetadata
from dualgap.model.model_file import load_model, save_model
from dualgap.model.objective import Objective
from dualgap.model.weight_parts import STRIPE_BITS, STRIPE_LENGTH
from dualgap.runtime.parallel import count_cores
from dualgap.schema.specification import FeatureSpecification
from dualgap.storage.weights import WeightIndex, encode_weight_part

FEATURES_PER_PART = 2**20
DESCRIPTION = Objective("logistic", 0, 1e-9, True), FeatureSpecification(), 1, 1.0, (0.0, 1.0)


def create_versions(density):
    """The share of changed weights and the steps follow those of refreshes on generated logs."""
    generator, size = np.random.default_rng(0), FEATURES_PER_PART
    old, steps = (
        generator.geometric(rate, size) * generator.choice([-1, 1], size) for rate in (0.1, 0.6)
    )
    new = old + steps * (generator.random(size) < 0.5)
    is_used = generator.random(size) < density
    return old * is_used * 2.0**-9 + 0.0, new * is_used * 2.0**-9 + 0.0


def create_parts(weights, part_count):
    stripes, offsets = np.divmod(np.arange(FEATURES_PER_PART), STRIPE_LENGTH)
    features = stripes * part_count * STRIPE_LENGTH + offsets
    values = np.resize(weights, FEATURES_PER_PART)
    return [
        encode_weight_part(features + index * STRIPE_LENGTH, np.roll(values, index))
        for index in range(part_count)
    ]


class MemoryBlobs:
    def __init__(self, parts, changes=()):
        self.parts, self.changes = parts, changes

    async def get_balanced_blob(self, digest, timeout, read_counts):
        return self.parts[int(digest)]

    async def call_any_server(self, request, index, timeout):
        return self.changes[index]


def load_weights(blobs, base=None):
    count = len(blobs.parts)
    parts = tuple(map(str, range(count)))
    index = WeightIndex(
        count * FEATURES_PER_PART, 0.0, parts, *DESCRIPTION, stripe_bits=STRIPE_BITS
    )
    loader = WeightLoader(blobs, index, {}, thread_count=count_cores())
    return asyncio.run(loader.load_weights("new", base and BaseWeights("old", base)))


@contextlib.contextmanager
def print_time(name, count, unit):
    start_time, start_cpu_time = time.monotonic(), time.process_time()
    yield
    seconds, cpu_seconds = time.monotonic() - start_time, time.process_time() - start_cpu_time
    print(f"{name}: {seconds:.3f} s, {1e9 * cpu_seconds / count:.1f} ns of CPU per {unit}")


def print_request_delays(refresh):
    """A serving thread is late by the time that it waits for a core and for the GIL."""
    delays = []
    while not refresh.done():
        start_time = time.monotonic()
        time.sleep(0.001)
        delays.append(1000 * (time.monotonic() - start_time) - 1)
    median, tail, maximum = np.percentile(delays, [50, 99, 100])
    print(f"delay during a refresh: median {median:.2f} ms, p99 {tail:.2f}, max {maximum:.2f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--features", type=int, default=2**28)
    parser.add_argument("--density", type=float, default=0.99, help="of the random weights")
    parser.add_argument("--versions", type=Path, nargs=2, metavar="FILE")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    versions = [load_model(path).weights for path in arguments.versions or ()]
    versions = versions or create_versions(arguments.density)
    part_count, module = arguments.features // FEATURES_PER_PART, import_weight_changes()
    count = round(np.count_nonzero(versions[1]) / len(versions[1]) * arguments.features)
    old_parts, new_parts = (create_parts(weights, part_count) for weights in versions)
    no_overrides = np.zeros(0, np.int64), np.zeros(0)
    with print_time("compute the changes on the servers", count, "weight"):
        changes = [
            module.encode_changes(*(module.convert_stored_part(one, no_overrides) for one in pair))
            for pair in zip(old_parts, new_parts, strict=True)
        ]
    for _ in range(arguments.repeats):
        base = weights = None
        with print_time("decode the stored parts", count, "weight"):
            base = load_weights(MemoryBlobs(old_parts))
        with print_time("refresh", count, "weight"):
            weights = load_weights(MemoryBlobs(new_parts, changes), base)
    with ThreadPoolExecutor(1) as executor:
        refresh = executor.submit(load_weights, MemoryBlobs(new_parts, changes), base)
        del base, weights
        print_request_delays(refresh)
        weights = refresh.result()
    pairs = zip(changes, new_parts, strict=True)
    sizes = {
        "stored": sum(map(len, new_parts)),
        "refresh": sum(item.byte_count if item else len(part) for item, part in pairs),
        "memory": weights.byte_count,
    }
    for name, size in sizes.items():
        print(f"{name}: {size / 1e6:.1f} MB, {size / count:.2f} bytes per weight")
    features = np.random.default_rng(1).integers(arguments.features, size=2**22)
    weights.take(features[:1])  # Loads the kernel.
    with print_time("look up an array", len(features), "random feature"):
        weights.take(features)
    with print_time("look up in Python", 2**18, "random feature"):
        sum(map(weights.get_weight, features[: 2**18].tolist()))
    model = Model(weights, 0.0, ModelMetadata("synthetic", 1, "", *DESCRIPTION, None))
    with tempfile.TemporaryDirectory() as directory:
        with print_time("write model.sparse", count, "weight"):
            save_model(path := Path(directory, "model.sparse"), model)
        with print_time("read model.sparse", count, "weight"):
            load_model(path)


if __name__ == "__main__":
    main()
