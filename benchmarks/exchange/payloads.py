"""Bytes and core-ns per touched feature of each option for the payloads.

    python -m benchmarks.exchange.payloads rounds.pickle --density 0.25

The worker's captured features are sampled down to --density of the shard's positions.
"""

import argparse
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.exchange import codecs
from benchmarks.exchange.capture import Capture, read_captures
from benchmarks.exchange.codecs import CODECS, measure_seconds
from benchmarks.exchange.columns import (
    RECORD_TYPE,
    convert_scales,
    create_table,
    encode_scale_codes,
    gather_changes,
    round_scales,
    set_records,
)
from dualgap.rows.byte_planes import compress_bytes, decompress_bytes, encode_planes
from dualgap.solver.kernels.codecs import decode_integers, encode_indices, encode_integers
from dualgap.solver.kernels.limb_tables import (
    add_limb,
    decode_tables,
    encode_tables,
    find_ranks,
    gather_table,
)
from dualgap.solver.local import coordinate_pass
from dualgap.solver.local.model import _set_records
from dualgap.solver.method.model_payloads import decode_model
from dualgap.storage.weights import decode_weight_part, encode_weight_part

# Each timed call uses another copy of the records, so that they come from memory.
COPY_COUNT = 40


class WorkerView:
    """One worker's side of a captured round."""

    def __init__(self, capture: Capture, density: float) -> None:
        self.capture, self.columns = capture, capture.shard.columns.positions
        self.size = capture.shard.sums.problem.feature_count
        draws = np.random.default_rng(0).random(len(capture.features))
        self.positions = capture.features[draws < density * self.size / len(draws)]
        self.count = len(self.positions)
        self.ranks = self.columns.searchsorted(self.positions).astype(np.uint32)
        self.model = decode_model(capture.shard.parts[0])
        table = decode_tables(capture.update)[0]
        is_statistics = capture.parameters.is_statistics
        limbs = np.zeros((len(table.limbs), self.size), np.int64)
        limbs[:, table.indices if is_statistics else self.columns[table.indices]] = table.limbs
        self.limbs = np.ascontiguousarray(limbs[:, self.positions])

    def expand_columns(self, shard, values: np.ndarray) -> np.ndarray:
        result = np.zeros(self.size, values.dtype)
        result[shard.columns.positions] = values
        return result

    def print_times(self, functions: dict) -> None:
        for name, function in functions.items():
            print(f"  {name}: {measure_seconds(function, 21) * 1e9 / self.count:.1f} ns")


def compare_codecs(name: str, *arrays: np.ndarray) -> None:
    cells, count = [], len(arrays[0])
    for codec, (encode, decode) in CODECS.items():
        totals = np.zeros(3)
        for values in arrays:
            parts = encode(values)
            assert np.array_equal(decode(parts), values)
            seconds = [
                measure_seconds(item) for item in (partial(encode, values), partial(decode, parts))
            ]
            totals += sum(memoryview(part).nbytes for part in parts), *np.multiply(seconds, 1e9)
        cells.append("{}: {:.2f} B {:.1f}+{:.1f} ns".format(codec, *totals / count))
    print(f"  {name} |", " | ".join(cells))


def compare_sets(view: WorkerView) -> None:
    bitmap, columns = (
        codecs.create_bitmap(item, view.size) for item in (view.positions, view.columns)
    )
    differences, ranks = np.diff(view.positions, prepend=0), np.empty(view.count, np.uint32)
    gaps, prefixes = codecs.narrow_integers(differences), codecs.count_prefixes(columns)
    compressed, positions = compress_bytes(bitmap.view(np.uint8)), view.positions.astype(np.uint32)
    print(
        f"  set as a bitmap: {bitmap.nbytes / view.count:.2f} B,",
        f"{len(compressed) / view.count:.2f} with zstd",
    )
    compare_codecs("set as differences", differences)
    toggled = view.positions[np.random.default_rng(0).random(view.count) < 0.02]
    print(f"  a change of 2% of the set: {len(encode_indices(toggled)) / view.count:.3f} B")
    for rank_set, content in (codecs.rank_bitmap, bitmap), (codecs.rank_gaps, gaps):
        rank_set(content, columns, prefixes, ranks)
        assert np.array_equal(ranks, view.ranks)
    encoded = codecs.encode_narrow(gaps)
    view.print_times(
        {
            "compress the bitmap": lambda: compress_bytes(bitmap.view(np.uint8)),
            "decompress the bitmap": lambda: decompress_bytes(compressed),
            "ranks from the bitmap": lambda: codecs.rank_bitmap(bitmap, columns, prefixes, ranks),
            "ranks from differences": lambda: codecs.rank_gaps(gaps, columns, prefixes, ranks),
            "ranks from compressed differences": lambda: codecs.rank_gaps(
                codecs.decode_narrow(encoded), columns, prefixes, ranks
            ),
            "ranks by a merge": lambda: find_ranks(positions, view.columns),
        }
    )


def compare_servers(view: WorkerView) -> None:
    arrays, ranks, (changes,) = view.model[1:], view.ranks, view.limbs
    narrows = [codecs.narrow_integers(item).narrow for item in arrays]
    sums, numbers = np.zeros(len(view.columns), np.int64), np.arange(view.count, dtype=np.uint32)
    table = encode_tables(gather_table(changes[:, None], 0, 1, numbers, ranks))
    narrow, varints = (
        codecs.encode_narrow(codecs.narrow_integers(changes)),
        encode_integers(changes),
    )
    print(f"  update as a table: {len(table) / view.count:.2f} B")
    print(f"  whole model: {len(view.capture.shard.parts[0]) / view.count:.2f} B")

    def add_table():
        indices, (limb,) = decode_tables(table)[0]
        add_limb(sums, indices, limb, 1)

    def select_narrow(compresses):
        for narrow, values in zip(narrows, arrays, strict=True):
            codecs.encode_narrow(codecs.select_narrow(narrow, values, ranks), compresses)

    view.print_times(
        {
            "select, varint+zstd": lambda: [
                encode_integers(codecs.select_integers(item, ranks)) for item in arrays
            ],
            "select, int8+zstd": lambda: select_narrow(True),
            "select, int8": lambda: select_narrow(False),
            "add, table": add_table,
            "add, varint+zstd": lambda: codecs.add_integers(sums, ranks, decode_integers(varints)),
            "add, int8+zstd": lambda: codecs.add_narrow(sums, ranks, codecs.decode_narrow(narrow)),
        }
    )


def compare_workers(view: WorkerView) -> None:
    shard, count, ranks, (changes,) = view.capture.shard, view.count, view.ranks, view.limbs
    quantum, proximal = view.capture.parameters.passes.quantum, view.model.proximal
    unit, scales = shard.sums.problem.scales.dual_unit, shard.columns.scales[:, ranks].copy()
    scales[0] = round_scales(scales[0], 3, 256.0)
    codes, exact = encode_scale_codes(scales)
    own_sums = (scales[0] / 3).astype(np.float32)
    old = np.zeros(COPY_COUNT * count, coordinate_pass.RECORD_TYPE)
    old_words, old_sums = old.view(np.int64).reshape(-1, 4), np.zeros(len(old))
    numbers = np.random.default_rng(0).permutation(len(old)).astype(np.uint32).reshape(-1, count)
    old_sums[numbers], old_words[numbers, 1] = own_sums, changes
    new = np.zeros((COPY_COUNT, count), RECORD_TYPE)
    new["change"] = changes // quantum
    copies, arrays = iter(range(10**6)), [item[ranks] for item in view.model[1:]]
    update = encode_tables(gather_table(old_words, 1, 1, numbers[0], ranks))
    varints = [encode_integers(item) for item in arrays]
    narrows = [codecs.encode_narrow(codecs.narrow_integers(item)) for item in arrays]

    def apply_whole_model(copy):
        indices, (limb,) = decode_tables(update)[0]
        last_changes = np.zeros(len(view.columns))
        last_changes[indices] = limb
        model = decode_model(shard.parts[0])
        _set_records(model, numbers[copy], ranks, scales, old_sums, last_changes, unit, old)

    def apply_selection(copy, decode, contents):
        table = create_table(proximal, exact, unit * quantum)
        set_records(table, codes, *map(decode, contents), own_sums, new[copy])

    def decode_narrow(content):
        return codecs.widen_integers(codecs.decode_narrow(content))

    def rotate(function, *arguments):
        return lambda: function(next(copies) % COPY_COUNT, *arguments)

    view.print_times(
        {
            "encode, table": rotate(
                lambda copy: encode_tables(gather_table(old_words, 1, 1, numbers[copy], ranks))
            ),
            "encode, varint+zstd": rotate(lambda copy: encode_integers(gather_changes(new[copy]))),
            "encode, int8+zstd": rotate(
                lambda copy: codecs.encode_narrow(codecs.narrow_integers(gather_changes(new[copy])))
            ),
        }
    )
    apply_whole_model(0)
    apply_selection(0, decode_integers, varints)
    for field in ("weight", "slope", "gain"):
        np.testing.assert_allclose(new[0][field], old[field][numbers[0]], rtol=1e-4, atol=1e-6)
    view.print_times(
        {
            "apply, whole model": rotate(apply_whole_model),
            "apply, varint+zstd": rotate(apply_selection, decode_integers, varints),
            "apply, int8+zstd": rotate(apply_selection, decode_narrow, narrows),
        }
    )


def compare_differences(view: WorkerView) -> None:
    """The base's weights predict the grid indices of the next ones."""
    base, shard = view.capture.base, view.capture.shard
    indices = view.model.weight_indices
    spacings = np.divide(
        shard.weights, indices, out=np.full(len(indices), np.inf), where=indices != 0
    )
    previous = view.expand_columns(base, base.weights)[view.columns]
    residuals = indices - np.rint(previous / spacings).astype(np.int64)
    compare_codecs("weights less the base's", residuals[view.ranks])


def compare_columns(view: WorkerView, last: Capture | None) -> None:
    scales = view.capture.shard.columns.scales[:, view.ranks]
    print(
        "  scales as float32 planes:",
        f"{sum(len(encode_planes(row)) for row in scales) / view.count:.2f} B",
    )
    codes = convert_scales(scales[0])
    compare_codecs("scale codes with the exact ones", codes - int(np.median(codes)))
    if last is not None:
        old = view.expand_columns(last.shard, last.shard.columns.scales[0])[view.positions]
        compare_codecs("those less the last hour's", codes - convert_scales(old))
    for bit_count in (2, 3, 4):
        rounded = round_scales(scales[0], bit_count, 256.0).view(np.int32).astype(np.int64)
        is_short = rounded % 2 ** (23 - bit_count) == 0
        codes = ((rounded >> 23 - bit_count) - (127 << bit_count)) * is_short
        print(f"  {1 - is_short.mean():.2%} of the scales are exact")
        compare_codecs(f"short scale codes of {bit_count} bits", codes)


def compare_limits(view: WorkerView) -> None:
    for (owner, bit_count), sums in view.capture.limit_sums.items():
        positions = view.positions if owner == "worker" else view.columns
        compare_codecs(f"{owner}'s limits of {bit_count} bits", *sums[:, positions].copy())


def compare_duals(capture: Capture) -> None:
    old, new = capture.duals
    compare_codecs("duals", new)
    if not capture.parameters.is_statistics:
        compare_codecs("changes of the duals", new - old)


def compare_downloads(old_view: WorkerView, new_view: WorkerView) -> None:
    old, new = (
        view.expand_columns(view.capture.base, view.capture.base.weights)
        for view in (old_view, new_view)
    )
    features = np.arange(len(new))
    whole, changes = (encode_weight_part(features, item + 0.0) for item in (new, new - old))
    assert np.array_equal(old + (new - old), new)
    print(
        f"  reader: {len(whole) / len(new):.2f} B per feature,",
        f"changes {len(changes) / len(new):.2f} B,",
        f"changed {np.mean(old != new):.0%},",
        f"set {len(encode_indices(new_view.columns)) / len(new):.2f} B,",
        *(
            f"decode {measure_seconds(partial(decode_weight_part, item)) * 1e9 / len(new):.1f} ns"
            for item in (whole, changes)
        ),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("captures", type=Path)
    parser.add_argument("--density", type=float, default=0.25)
    parser.add_argument("--only-last", action="store_true")
    arguments = parser.parse_args()
    captures = read_captures(arguments.captures)
    views = [WorkerView(capture, arguments.density) for capture in captures]
    for index, view in list(enumerate(views))[-1 if arguments.only_last else 0 :]:
        capture = view.capture
        print(f"hour={capture.hour} {capture.step.kind.name} touched={view.count}")
        compare_codecs("update", *view.limbs)
        compare_duals(capture)
        if capture.parameters.is_statistics:
            compare_limits(view)
            view = views[index + 1]  # It has all features of the worker.
            compare_columns(view, captures[index - 1] if index else None)
            model = decode_model(capture.shard.parts[0])
            compare_codecs("next weights", model.weight_indices[view.ranks])
            compare_codecs("next drifts", model.drift_indices[view.ranks])
            if index:
                view.capture, view.model, kept = capture, model, (view.capture, view.model)
                compare_differences(view)
                view.capture, view.model = kept
            continue
        compare_codecs("next weights", view.model.weight_indices[view.ranks])
        compare_codecs("next drifts", view.model.drift_indices[view.ranks])
        compare_differences(view)
        if capture.hour > 1:
            compare_downloads(views[index - 2], view)
    compare_sets(views[-1])
    compare_servers(views[-1])
    if not views[-1].model.proximal.l1:
        compare_workers(views[-1])


if __name__ == "__main__":
    main()
