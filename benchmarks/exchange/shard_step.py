"""A shard's step in two fused kernels, with the bits of the product's, and the cost of its parts.

    python -m benchmarks.exchange.shard_step rounds.pickle

It covers binary columns. Valued ones would add their terms to v from a second, shorter table.
"""

import argparse
import dataclasses
from pathlib import Path

import numba
import numpy as np

from benchmarks.exchange.capture import read_captures
from benchmarks.exchange.codecs import compile_function, measure_seconds
from benchmarks.exchange.columns import encode_scale_codes, round_scales
from dualgap.rows.byte_planes import compress_bytes
from dualgap.solver.kernels.codecs import encode_integers
from dualgap.solver.kernels.fixed_point import EPSILON
from dualgap.solver.method.columns import compute_column, convert_to_grid
from dualgap.solver.method.penalty import apply_soft_threshold, compute_conjugate, compute_penalty
from dualgap.solver.shard.state import DUALS_PART, WEIGHTS_PART
from dualgap.storage.digests import compute_digest
from dualgap.storage.weights import decode_weight_part

CHUNK_SIZE = 512
HESSIAN, RHO, STRENGTH, L1, MOMENTUM, WEIGHT_SPACING, DRIFT_SPACING = range(7)
inline_function = numba.njit(inline="always", error_model="numpy")


@compile_function
def create_constants(proximal, scales):
    constants = np.empty((scales.shape[1], 8))
    for code in range(len(constants)):
        column = compute_column(proximal, scales[0, code], scales[1, code])
        constants[code, :5] = (
            column.hessian,
            column.rho,
            column.strength,
            column.l1,
            column.momentum,
        )
        constants[code, 5:7] = column.weight_spacing, column.drift_spacing
    return constants


@inline_function
def unpack_offset(bits):
    return np.float64(np.uint32(np.uint32(bits) << np.uint32(16)).view(np.float32))


@inline_function
def pack_offset(value):
    bits = np.float32(min(3e38, max(-3e38, value))).view(np.uint32)
    return np.uint16((bits + np.uint32(2**15)) >> np.uint32(16))


@inline_function
def gather_constants(constants, codes, fields, count):
    for index in range(len(codes)):
        for field in range(count):
            fields[field, index] = constants[codes[index], field]


@compile_function
def solve_chunk(
    fields, weights, centers, solutions, base_sums, sums, unit, absent_fraction, result
):
    for index in range(len(weights)):
        center = unpack_offset(centers[index]) + weights[index]
        previous = unpack_offset(solutions[index]) + weights[index]
        pull, l1, strength = fields[RHO, index] * center, fields[L1, index], fields[STRENGTH, index]
        residual = base_sums[index] * unit + pull - strength * previous
        inside, outside = apply_soft_threshold(residual, l1), residual - np.copysign(l1, previous)
        point = sums[index] * unit + pull - absent_fraction * (inside if previous == 0 else outside)
        result[index] = apply_soft_threshold(point, l1) / strength


@compile_function
def reduce_columns(constants, codes, weights, anchor, base_sums, sums, unit, absent_fraction):
    """Return z, and the three terms of ShardReduction that depend on it."""
    solution, fields = np.empty(len(codes)), np.empty((4, CHUNK_SIZE))
    margin_norm = movement = slack_cost = 0.0
    for start in range(0, len(codes), CHUNK_SIZE):
        part = slice(start, start + CHUNK_SIZE)
        gather_constants(constants, codes[part], fields, 4)
        old, centers, solutions, new = (
            weights[part],
            anchor[0][part],
            anchor[1][part],
            solution[part],
        )
        solve_chunk(
            fields, old, centers, solutions, base_sums[part], sums[part], unit, absent_fraction, new
        )
        for index in range(len(new)):
            center = unpack_offset(centers[index]) + old[index]
            change = new[index] - (unpack_offset(solutions[index]) + old[index])
            margin_norm += np.sqrt(fields[HESSIAN, index]) * abs(new[index])
            movement += fields[RHO, index] * change**2
            slack_cost += fields[RHO, index] * max(0.0, (center - new[index]) * new[index])
    return solution, (margin_norm, movement, slack_cost)


@compile_function
def move_chunk(rule, old_rho, fields, weights, packed, solution, anchor):
    """Like move_anchor, with the rows center, average and age in anchor."""
    for index in range(len(weights)):
        center = unpack_offset(packed[0][index]) + weights[index]
        previous = unpack_offset(packed[1][index]) + weights[index]
        average, weight = unpack_offset(packed[2][index]) + previous, solution[index]
        change = weight - previous
        age = min(unpack_offset(packed[3][index]) + 1, 10.0) * ((weight - center) * change > 0)
        moved = weight + rule.momentum * age / 10.0 * change
        moved += (rule.relaxation - 1.0) * (weight - center)
        slack = min(old_rho[L1, index], old_rho[RHO, index] * abs(center - weight))
        held = weight + np.copysign(slack / fields[RHO, index], weight)
        is_held = (rule.hold_fraction != 0) & ((center - weight) * weight > 0)
        moved = moved + rule.hold_fraction * (held - moved) if is_held else moved
        lag = (1.0 - rule.average_rate) * (average - weight) * (rule.damping > 0)
        anchor[0, index] = moved + rule.damping * rule.average_rate * lag
        anchor[1, index], anchor[2, index] = weight + lag, age


@compile_function
def quantize_chunk(fields, solution, anchor, base_sums, sums, unit, indices, drifts, weights):
    for index in range(len(solution)):
        indices[index] = convert_to_grid(solution[index], fields[WEIGHT_SPACING, index])
        weights[index] = indices[index] * fields[WEIGHT_SPACING, index]
    for index in range(len(solution)):
        aggregate, weight = sums[index] * unit, weights[index]
        point = (
            aggregate + fields[RHO, index] * anchor[0, index] - np.sign(weight) * fields[L1, index]
        )
        point += fields[MOMENTUM, index] * (aggregate - base_sums[index] * unit)
        drift = point / fields[STRENGTH, index] - weight
        drifts[index] = convert_to_grid(drift, fields[DRIFT_SPACING, index])


@compile_function
def pack_offsets(values, origins, result):
    for index in range(len(result)):
        result[index] = pack_offset(values[index] - origins[index])


@compile_function
def step_columns(rule, constants, codes, weights, packed, solution, base_sums, sums, unit, outputs):
    """constants has those of the base and of the next step."""
    old, fields = np.empty((4, CHUNK_SIZE)), np.empty((7, CHUNK_SIZE))
    anchor, zeros = np.empty((3, CHUNK_SIZE)), np.zeros(CHUNK_SIZE)
    indices, drifts, new_weights, result = outputs
    for start in range(0, len(codes), CHUNK_SIZE):
        part = slice(start, start + CHUNK_SIZE)
        gather_constants(constants[0], codes[part], old, 4)
        gather_constants(constants[1], codes[part], fields, 7)
        rows = packed[0][part], packed[1][part], packed[2][part], packed[3][part]
        new, rounded = solution[part], new_weights[part]
        move_chunk(rule, old, fields, weights[part], rows, new, anchor)
        quantize_chunk(
            fields,
            new,
            anchor,
            base_sums[part],
            sums[part],
            unit,
            indices[part],
            drifts[part],
            rounded,
        )
        pack_offsets(anchor[0], rounded, result[0][part])
        pack_offsets(new, rounded, result[1][part])
        pack_offsets(anchor[1], new, result[2][part])
        pack_offsets(anchor[2], zeros, result[3][part])


@compile_function
def summarize_columns(sums, upper, lower, weights, repair, unit, limit_scale, row_error, l1, l2):
    penalty = conjugate = max_magnitude = product = margin_norm = nonzero_count = 0.0
    buffer = np.empty((3, CHUNK_SIZE))
    for start in range(0, len(sums), CHUNK_SIZE):
        part = slice(start, start + CHUNK_SIZE)
        duals, uppers, lowers, values = sums[part], upper[part], lower[part], weights[part]
        for index in range(len(duals)):
            first, second = repair.scale * duals[index], repair.upper_fraction * uppers[index]
            third = -repair.lower_fraction * lowers[index]
            buffer[0, index] = aggregate = (first + second + third) * unit
            error = 16 * EPSILON * (abs(first) + abs(second) + abs(third)) * unit
            buffer[1, index] = abs(aggregate) + error
            square_sum = (uppers[index] + lowers[index]) / limit_scale + row_error
            buffer[2, index] = np.sqrt(square_sum * (1 + 16 * EPSILON))
        for index in range(len(duals)):
            margin_norm += abs(values[index]) * buffer[2, index]
            nonzero_count += values[index] != 0
            penalty += compute_penalty(values[index], l1, l2)
            conjugate += compute_conjugate(buffer[1, index], l1, l2) if l2 else 0.0
            max_magnitude = max(max_magnitude, buffer[1, index])
            product += buffer[0, index] * values[index]
    return penalty, conjugate, max_magnitude, product, margin_norm, nonzero_count


@compile_function
def extract_plane(words, plane):
    result = np.empty(len(words), np.uint8)
    for index in range(len(words)):
        result[index] = words[index] >> np.uint8(8 * plane)
    return result


def encode_planes(words: np.ndarray) -> bytes:
    """The bytes of the product's function, without its strided copy."""
    union = int(np.bitwise_or.reduce(words)) | 1
    planes = [index for index in range(words.itemsize) if union >> 8 * index & 255]
    content = np.concatenate([extract_plane(words, plane) for plane in planes])
    return bytes([sum(1 << plane for plane in planes)]) + compress_bytes(content)


@compile_function
def list_nonzeros(positions, weights):
    differences, bits = np.empty(len(weights), np.uint32), np.empty(len(weights), np.uint64)
    count, last = np.uint64(0), 0
    for index in range(len(weights)):
        differences[count], bits[count] = (
            positions[index] - last,
            np.float64(weights[index]).view(np.uint64),
        )
        last = positions[index] if weights[index] != 0 else last
        count += np.uint64(weights[index] != 0)
    return differences[:count], bits[:count]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("captures", type=Path)
    capture = read_captures(parser.parse_args().captures)[-1]
    base, sums, step = capture.base, capture.shard.sums, capture.step
    scales, problem, proximal = (
        base.columns.scales.copy(),
        sums.problem,
        capture.parameters.proximal,
    )
    scales[0] = round_scales(scales[0], 3, 256.0)
    base = dataclasses.replace(base, columns=base.columns._replace(scales=scales))
    expected, count = base.apply_step(sums, proximal, step), len(base.weights)
    (codes, distinct), unit = encode_scale_codes(scales), problem.scales.dual_unit
    limbs, limit_scale = (
        (base.sums.binary.limbs[0], sums.binary.limbs[0]),
        problem.scales.limit_scale,
    )
    outputs = *(np.empty(count, item) for item in (int, int, float)), np.empty_like(base.anchor)

    def reduce_shard():
        constants = create_constants(proximal, distinct)
        return reduce_columns(constants, codes, base.weights, base.anchor, *limbs, unit, 0.0)

    def step_shard():
        constants = tuple(create_constants(item, distinct) for item in (proximal, step.proximal))
        arrays = codes, base.weights, base.anchor, solution, *limbs
        step_columns(step.rule, constants, *arrays, unit, outputs)

    def summarize_shard():
        scalars = unit, limit_scale, 2 * problem.row_count / limit_scale, problem.l1, problem.l2
        return summarize_columns(*sums.binary.limbs, outputs[2], step.repair, *scalars)

    solution, terms = reduce_shard()
    step_shard()
    np.testing.assert_allclose(terms, base.reduce_updates(sums, proximal, 0.0)[3:], rtol=1e-9)
    assert np.array_equal(outputs[2], expected.weights)
    assert np.array_equal(outputs[3], expected.anchor)
    assert all(encode_integers(item) in expected.parts[0] for item in outputs[:2])
    assert summarize_shard() == expected.summary[:6]
    weights_part = expected.encode_part(WEIGHTS_PART)
    nonzeros = list_nonzeros(base.columns.positions, outputs[2])
    assert all(encode_planes(item) in weights_part for item in nonzeros)
    assert len(decode_weight_part(weights_part)[0]) == len(nonzeros[0])
    stages = {
        "product: copy the sums": base.create_update_sum,
        "product: reduce": lambda: base.reduce_updates(sums, proximal, 0.0),
        "product: step, summary and model": lambda: base.apply_step(sums, proximal, step),
        "product: weights": lambda: expected.encode_part(WEIGHTS_PART),
        "product: sums and anchor": lambda: expected.encode_part(DUALS_PART),
        "fused: reduce": reduce_shard,
        "fused: step": step_shard,
        "fused: summary": summarize_shard,
        "fused: model": lambda: [encode_integers(item) for item in outputs[:2]],
        "fused: weights": lambda: list(
            map(encode_planes, list_nonzeros(base.columns.positions, outputs[2]))
        ),
        "fused: sums": lambda: encode_integers(limbs[1]),
        "fused: anchor": lambda: list(map(encode_planes, outputs[3])),
        "digest of the weights": lambda: compute_digest(weights_part),
    }
    seconds = [[measure_seconds(stage, 3) for stage in stages.values()] for _ in range(3)]
    for name, values in zip(stages, np.transpose(seconds) * 1e9 / count, strict=True):
        print(f"{name}: {np.median(values):.1f} ns ({values.min():.1f} to {values.max():.1f})")
    sizes = [len(encode_integers(limbs[1])), *(len(encode_planes(row)) for row in outputs[3])]
    print("bytes of the sums and of each row of the anchor:", np.round(np.divide(sizes, count), 2))


if __name__ == "__main__":
    main()
