"""Measure the load time, memory and lookup time of a synthetic model, without a network.

    python -m benchmarks.large_model --features 1073741824 --weights 268435456

The stored parts are shards with random features, and weights on a grid like the solver's.
"""

import argparse
import asyncio
import contextlib
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np

from dualgap.checkpoints.stored_models import ModelCache
from dualgap.model.linear_model import Model, ModelMetadata
from dualgap.model.model_file import load_model, save_model
from dualgap.model.objective import Objective
from dualgap.schema.specification import FeatureSpecification
from dualgap.storage.weights import WeightIndex, encode_weight_part

WEIGHTS_PER_PART = 2**20
DESCRIPTION = Objective("logistic", 0, 1e-9, True), FeatureSpecification(), 1, 1.0, (0.0, 1.0)


def create_parts(feature_count, weight_count):
    generator, count = np.random.default_rng(0), max(2, weight_count // WEIGHTS_PER_PART)
    parts = {}
    for shard in range(count):
        samples = generator.random(feature_count // count, np.float32)
        positions = np.flatnonzero(samples < weight_count / feature_count)
        steps = generator.geometric(0.1, len(positions)) * generator.choice([-1, 1], len(positions))
        parts[str(shard)] = encode_weight_part(positions * count + shard, steps * 2.0**-10)
    return parts


async def read_weights(feature_count, parts):
    async def get_blob(digest, timeout):
        return parts[digest]

    index = WeightIndex(feature_count, 0.0, tuple(parts), *DESCRIPTION)
    async with ModelCache(SimpleNamespace(get_blob=get_blob)).open_weights(index) as weights:
        return weights


@contextlib.contextmanager
def print_time(name, count, unit):
    start_time, start_cpu_time = time.monotonic(), time.process_time()
    yield
    seconds, cpu_seconds = time.monotonic() - start_time, time.process_time() - start_cpu_time
    print(f"{name}: {seconds:.3f} s, {1e9 * cpu_seconds / count:.1f} ns of CPU per {unit}")


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--features", type=int, default=2**28)
    parser.add_argument("--weights", type=int, default=2**28, help="nonzero weights")
    arguments = parser.parse_args()
    parts = create_parts(arguments.features, arguments.weights)
    with print_time("decode the stored parts", arguments.weights, "weight"):
        weights = asyncio.run(read_weights(arguments.features, parts))
    for name, size in ("stored", sum(map(len, parts.values()))), ("memory", weights.byte_count):
        print(f"{name}: {size / 1e6:.1f} MB, {size / weights.nonzero_count:.2f} bytes per weight")
    features = np.random.default_rng(1).integers(arguments.features, size=2**22)
    weights.take(features[:1])  # Loads the kernel.
    with print_time("look up an array", len(features), "random feature"):
        weights.take(features)
    with print_time("look up in Python", 2**18, "random feature"):
        sum(map(weights.get_weight, features[: 2**18].tolist()))
    model = Model(weights, 0.0, ModelMetadata("synthetic", 1, "", *DESCRIPTION, None))
    with tempfile.TemporaryDirectory() as directory:
        with print_time("write model.sparse", arguments.weights, "weight"):
            save_model(path := Path(directory, "model.sparse"), model)
        with print_time("read model.sparse", arguments.weights, "weight"):
            load_model(path)


if __name__ == "__main__":
    main()
