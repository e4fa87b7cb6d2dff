"""Infers from a model's weights which categories its training saw.

A key that training never produced has weight 0, unless it collides with another key.
"""

import math
from collections.abc import Iterable, Mapping

from xxhash import xxh64_intdigest

from dualgap.data.column_types import encode_text
from dualgap.data.legacy_hashing.categories import format_category
from dualgap.data.legacy_hashing.tables import hash_keys
from dualgap.data.model_file import Model
from dualgap.data.specification import FIRST_TYPED_VERSION

MAX_ROW_COLLISION_PROBABILITY = 0.01  # That coincidences make a header count as a row.
MAX_CELL_COUNT = 100  # Keeps the binomial coefficients within the range of a float.


def count_weights(texts: Iterable[str], name: str, model: Model) -> int:
    """Return how many of these categories of the column have a nonzero weight."""
    hashing = model.metadata.specification.hashing
    assert hashing
    if hashing.version < FIRST_TYPED_VERSION:
        indices = hash_keys([f"{name}={text}".encode() for text in texts], hashing).tolist()
    else:
        key = xxh64_intdigest(name.encode(), hashing.seed)
        indices = [xxh64_intdigest(text.encode(), key) % hashing.modulus for text in texts]
    return sum(index < len(model.weights) and bool(model.weights[index]) for index in indices)


def compute_collision_probability(weight_count: int, key_count: int, model: Model) -> float:
    """Return the probability that at least weight_count of key_count unseen keys have weights."""
    density = model.weight_density
    return sum(
        math.comb(key_count, count) * density**count * (1 - density) ** (key_count - count)
        for count in range(weight_count, key_count + 1)
    )


def has_trained_cells(cells: Mapping[str, str], pattern_probability: float, model: Model) -> bool:
    """Return whether most categorical cells of a row have weights that are hardly collisions.

    pattern_probability is the probability that a line which is no row resembles the file's rows
    as much as cells does; 1 is no evidence.
    """
    hashing = model.metadata.specification.hashing
    assert hashing
    types = model.metadata.specification.get_column_types()

    def format_cell(name: str) -> str:
        if hashing.version < FIRST_TYPED_VERSION:
            return format_category(cells[name], hashing.version)
        return encode_text(cells[name], types.get(name, "string")).decode()

    counts = [
        count_weights([format_cell(name)], name, model)
        for name in hashing.categorical_columns
        if cells.get(name)
    ][:MAX_CELL_COUNT]
    probability = compute_collision_probability(sum(counts), len(counts), model)
    probability *= pattern_probability
    # A trained key can have weight 0, so half of the cells suffice if the patterns agree.
    min_weight_count = (len(counts) + (pattern_probability == 1)) / 2
    return sum(counts) >= min_weight_count and probability < MAX_ROW_COLLISION_PROBABILITY
