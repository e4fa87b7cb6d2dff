"""Divisions of the features into shards, and what the number of workers costs.

python -m benchmarks.exchange.layouts balance DIRECTORY...
python -m benchmarks.exchange.layouts stripes
python -m benchmarks.exchange.layouts density
python -m benchmarks.exchange.layouts servers rounds.pickle
python -m benchmarks.exchange.layouts leader
"""

import argparse
import struct
from functools import partial
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.exchange import codecs
from benchmarks.exchange.capture import read_captures
from benchmarks.exchange.codecs import compile_function, measure_seconds
from benchmarks.exchange.columns import RECORD_TYPE
from benchmarks.exchange.payloads import WorkerView
from benchmarks.exchange.workload import hash_sample
from dualgap.formats.readers import ReadOptions, list_partition_files, read_rows
from dualgap.rows.byte_planes import compress_bytes, decompress_bytes
from dualgap.rows.sparse_rows import concatenate_rows
from dualgap.solver.kernels.codecs import decode_integers, encode_indices, encode_integers
from dualgap.solver.kernels.limb_tables import add_limb, decode_tables, encode_tables, gather_table
from dualgap.storage.blob_client import BlobRange
from dualgap.storage.digests import compute_digest
from dualgap.synthetic.generator import GeneratorSettings, generate_partition
from dualgap.synthetic.raw_logs import LogSettings, Sample, count_file_rows
from dualgap.training.manifest import DualGroup
from dualgap.training.messages import ShardReference

WORKER_COUNT, MIN_SHARD_FEATURES, SAMPLE_SIZE = 16, 16_384, 4096


def print_balance(name: str, features: np.ndarray, worker_counts: np.ndarray) -> None:
    """Print the largest shard's touched features, relative to the mean."""
    shard_count = int(np.clip(len(features) // MIN_SHARD_FEATURES, 2, 64))
    sample = np.sort(np.random.default_rng(0).choice(features, SAMPLE_SIZE))
    divisions = {
        "equal ranges": features * shard_count // (features.max() + 1),
        "quantile ranges": sample.searchsorted(features).clip(0, SAMPLE_SIZE - 1)
        * shard_count
        // SAMPLE_SIZE,
        **{f"stripes of {1 << bits}": (features >> bits) % shard_count for bits in (0, 6, 10, 14)},
    }
    loads = {key: np.bincount(item, worker_counts, shard_count) for key, item in divisions.items()}
    cells = (f"{key}={load.max() / load.mean():.2f}" for key, load in loads.items())
    print(name, f"features={len(features)} shards={shard_count}", *cells, flush=True)


def compare_balance(directories: list[Path]) -> None:
    def read_directory(path):
        files = list_partition_files([path])
        return [concatenate_rows(list(read_rows(file, ReadOptions()))) for file in files]

    def generate_rows(schema):
        settings = GeneratorSettings(1_000_000, 2_000_000, WORKER_COUNT, schema=schema)
        return [generate_partition(settings, index) for index in range(WORKER_COUNT)]

    sources = {path.name: partial(read_directory, path) for path in directories}
    sources |= {
        f"generated {schema}": partial(generate_rows, schema) for schema in ("ads", "criteo")
    }
    for name, read_partitions in sources.items():
        partitions = read_partitions()
        splits = [
            concatenate_rows(partitions[index::WORKER_COUNT]) for index in range(WORKER_COUNT)
        ]
        sets = [np.unique(np.r_[rows.binary_indices, rows.valued_indices]) for rows in splits]
        features, counts = np.unique(np.concatenate(sets).astype(int), return_counts=True)
        print_balance(name, features, counts)
        print_balance(f"{name} by frequency", np.arange(len(counts)), np.sort(counts)[::-1])


@compile_function
def gather_stripes(records, starts, shard, shard_count, changes):
    count = 0
    for stripe in range(shard, len(starts) - 1, shard_count):
        run = records[starts[stripe] : starts[stripe + 1]]
        output = changes[count:]
        for index in range(len(run)):
            output[index] = run[index].change
        count += len(run)


def compare_stripes() -> None:
    """A quarter of a worker at the target size: 2^28 positions, of which it touches a quarter."""
    records, shard_count = np.ones(2**26, RECORD_TYPE), 256
    changes = np.empty(2**20, np.int64)
    for bits in (0, 6, 10, 14, 20):
        if bits:
            counts = np.random.default_rng(0).binomial(2**bits, 0.25, 2 ** (28 - bits))
            starts = np.r_[0, np.cumsum(counts)].clip(0, len(records)).astype(np.uint32)
        else:
            starts = np.arange(len(records) + 1, dtype=np.uint32)

        def gather_shards(starts=starts):
            for shard in range(shard_count):
                gather_stripes(records, starts, shard, shard_count, changes)

        print(f"stripes of {2**bits}: {measure_seconds(gather_shards, 3) * 1e9 / 2**26:.1f} ns")


def measure_density() -> None:
    """Print the fraction of the features that growing samples of all files touch."""
    settings, is_touched, count = LogSettings(8_400_000_000), np.zeros(2**30, bool), 0
    for start, stop in (0, 1e-3), (1e-3, 1e-2):
        for hour, index in np.ndindex(settings.hour_count, settings.files_per_hour):
            size = count_file_rows(settings, hour, index)
            rows = np.arange(int(start * size), int(stop * size))
            is_touched[hash_sample(Sample(settings, hour, index, rows), 2**30)] = True
            count += len(rows)
        print(f"rows={count} density={np.count_nonzero(is_touched) / 2**30:.4f}", flush=True)
    is_touched[:], size = False, count_file_rows(settings, 168, 0) // 8
    is_touched[hash_sample(Sample(settings, 168, 0, np.arange(size)), 2**30)] = True
    print(f"peak hour: rows={size} density={np.count_nonzero(is_touched) / 2**30:.4f}")


@compile_function
def rank_differences(differences, columns, prefixes):
    ranks, position, missing = np.empty(len(differences), np.uint32), np.uint64(0), prefixes[-1]
    for index in range(len(ranks)):
        position += np.uint64(differences[index])
        word, bit = position >> np.uint64(6), np.uint64(1) << (position & np.uint64(63))
        rank = prefixes[word] + codecs.count_bits(columns[word] & (bit - np.uint64(1)))
        ranks[index] = rank if columns[word] & bit else missing
    return ranks


@compile_function
def select_model(model, ranks):
    """model has a weight index, its residual and a drift index for each column, and a zero row."""
    residuals, drifts = np.empty(len(ranks), np.int64), np.empty(len(ranks), np.int64)
    weights = np.empty(len(ranks), np.int64)
    for index in range(len(ranks)):
        weights[index], residuals[index] = model[ranks[index], 0], model[ranks[index], 1]
        drifts[index] = model[ranks[index], 2]
    return weights, residuals, drifts


@compile_function
def pack_model(model):
    """Give each column a word: the low byte of its weight index, and two one-byte varints."""
    words = np.empty(len(model), np.uint32)
    for index in range(len(model)):
        weight, residual, drift = model[index, 0], model[index, 1], model[index, 2]
        codes = min(128, residual << 1 ^ residual >> 31), min(128, drift << 1 ^ drift >> 31)
        words[index] = weight & 255 | codes[0] << 8 | codes[1] << 16
    return words


@compile_function
def write_varint(output, cursor, value):
    code = value << 1 ^ value >> 63
    while code >= 128:
        output[cursor], code, cursor = code & 127 | 128, code >> 7, cursor + 1
    output[cursor] = code
    return cursor + 1


@compile_function
def select_varints(words, model, ranks):
    """Return the low bytes of the weights, and two integer sequences with the shift 0."""
    low_bytes = np.empty(len(ranks), np.uint8)
    residuals, drifts = (
        np.empty(1 + 5 * len(ranks), np.uint8),
        np.empty(1 + 5 * len(ranks), np.uint8),
    )
    residuals[0] = drifts[0] = 0
    first = second = 1
    for index in range(len(ranks)):
        word = words[ranks[index]]
        low_bytes[index] = word
        if word & 0x808000:
            first = write_varint(residuals, first, np.int64(model[ranks[index], 1]))
            second = write_varint(drifts, second, np.int64(model[ranks[index], 2]))
        else:
            residuals[np.uint64(first)], drifts[np.uint64(second)] = word >> 8, word >> 16
            first, second = first + 1, second + 1
    return low_bytes, residuals[:first], drifts[:second]


@compile_function
def add_varints(sums, ranks, content):
    shift, cursor = content[0] >> 1, np.uint64(1)
    for index in range(len(ranks)):
        code, position = np.int64(content[cursor] & 127), 7
        while content[cursor] >= 128:
            cursor += np.uint64(1)
            code, position = code | np.int64(content[cursor] & 127) << position, position + 7
        cursor += np.uint64(1)
        sums[ranks[index]] += (code >> 1 ^ -(code & 1)) << shift


def measure_server(view: WorkerView, worker_count: int) -> None:
    """Time one worker's pull and push on one shard, with the chosen formats and the product's."""
    base, shard, (changes,) = view.capture.base, view.capture.shard, view.limbs
    indices, drifts = view.model[1:]
    spacings = np.divide(
        shard.weights, indices, out=np.full(len(indices), np.inf), where=indices != 0
    )
    residuals = indices - np.rint(base.weights / spacings).astype(int)
    model = np.pad(np.c_[indices, residuals, drifts], [(0, 1), (0, 0)]).astype(np.int32)
    columns = codecs.create_bitmap(view.columns, view.size)
    prefixes, content = codecs.count_prefixes(columns), encode_indices(view.positions)
    update, sums = encode_integers(changes), np.zeros(len(model), np.int64)
    numbers = np.arange(view.count, dtype=np.uint32)
    table = encode_tables(gather_table(changes[:, None], 0, 1, numbers, view.ranks))

    def pull_model():
        ranks = rank_differences(decode_integers(content), columns, prefixes)
        weights, *arrays = select_model(model, ranks)
        return compute_digest(weights.data.cast("B")), *map(encode_integers, arrays)

    def push_update():
        ranks = rank_differences(decode_integers(content), columns, prefixes)
        codecs.add_integers(sums, ranks, decode_integers(update))

    def push_table():
        ranks, (limb,) = decode_tables(table)[0]
        add_limb(sums, ranks, limb, 1)

    words, count = pack_model(model), struct.pack("<Q", view.count)

    def pull_fused():
        low_bytes, *contents = select_varints(words, model, view.ranks)
        return compute_digest(low_bytes.data), *(count + compress_bytes(item) for item in contents)

    def push_fused():
        add_varints(sums, view.ranks, decompress_bytes(memoryview(update)[len(count) :]))

    push_fused()
    assert np.array_equal(sums[view.ranks], changes)
    for fused, plain in zip(pull_fused()[1:], pull_model()[1:], strict=True):
        assert np.array_equal(decode_integers(fused), decode_integers(plain))
    stages = {
        "pull": pull_model,
        "push": push_update,
        "ranks": lambda: rank_differences(decode_integers(content), columns, prefixes),
        "pack": lambda: pack_model(model),
        "fused_pull": pull_fused,
        "fused_push": push_fused,
        "product_push": push_table,
    }
    sizes = sum(map(len, pull_fused())), len(update), len(content), len(shard.parts[0]), len(table)
    print(
        f"workers={worker_count} touched={view.count} us:",
        *(f"{name}={measure_seconds(stage, 41) * 1e6:.0f}" for name, stage in stages.items()),
        "bytes: pull={} push={} set={} product_pull={} product_push={}".format(*sizes),
    )


def compare_leader() -> None:
    """Time the part of the workers' requests that depends on the shards and the blocks."""
    digests = [compute_digest(str(index).encode()) for index in range(6 * 1024)]
    shards = tuple(
        (
            f"10.0.0.{index % 128}:7000",
            ShardReference(digests[0], index, tuple(digests[index::1024][:5])),
        )
        for index in range(1024)
    )
    servers, indices = (
        [address for address, _ in shards[:128]],
        encode_integers(np.arange(1024) % 128),
    )
    chain = tuple(BlobRange(digest, 10**7, 10**4, digest) for digest in digests[:6])
    for worker_count in (100, 1000):
        blocks = np.arange(161_280)
        groups = [
            DualGroup(f"worker-{index}", chain, tuple(blocks[index::worker_count].tolist()))
            for index in range(worker_count)
        ]
        for name, common in ("shard list", shards), ("one digest", (servers, indices, digests[0])):

            def encode_requests(common=common, groups=groups):
                return sum(len(msgspec.msgpack.encode((common, group))) for group in groups)

            milliseconds = measure_seconds(encode_requests) * 1e3
            print(
                f"workers={worker_count} {name}:",
                f"{encode_requests() / 1e6:.1f} MB {milliseconds:.1f} ms",
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("part", choices=["balance", "stripes", "density", "servers", "leader"])
    parser.add_argument("paths", type=Path, nargs="*")
    parser.add_argument("--densities", nargs="+", default=["64:0.25"], metavar="WORKERS:DENSITY")
    arguments = parser.parse_args()
    if arguments.part == "balance":
        compare_balance(arguments.paths)
    elif arguments.part == "servers":
        capture = read_captures(*arguments.paths)[-1]
        for worker_count, density in (item.split(":") for item in arguments.densities):
            measure_server(WorkerView(capture, float(density)), int(worker_count))
    else:
        parts = {"stripes": compare_stripes, "density": measure_density, "leader": compare_leader}
        parts[arguments.part]()


if __name__ == "__main__":
    main()
