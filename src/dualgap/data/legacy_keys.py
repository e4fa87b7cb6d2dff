"""Refuses booleans and timestamps that a model of hashing version 1 has in another spelling.

That version hashes a cell as its format spells it, and the model does not record the spelling. The
only evidence is that a key that training never produced has weight 0, unless it collides.
"""

import functools
import itertools
import math
from collections.abc import Iterable, Mapping
from datetime import UTC, datetime, timedelta
from typing import Any

import pyarrow.compute as pc

from dualgap.data.formats.cells import encode_texts
from dualgap.data.formats.hashing import hash_keys
from dualgap.data.model_file import Model
from dualgap.errors import InvalidInputError

BOOLEAN_SPELLINGS = ("true", "false"), ("True", "False"), ("TRUE", "FALSE")
# The arguments of _format_timestamps for dates, and for minutes to nanoseconds.
TIMESTAMP_SPELLINGS = [
    (10, " ", ""),
    *itertools.product((16, 19, 23, 26, 29), " T", ("", "Z", "+00:00", " UTC")),
]
CHECKED_TEXT_PATTERN = r"^(?i:true|false)$|^\d{4}-\d\d-\d\d"
MAX_CHECKED_TEXT_COUNT = 100  # For each column of a batch.
# Timestamps that recur in a column are usually multiples of one of these units.
NEIGHBOR_OFFSETS = [
    timedelta(**{unit: count})
    for unit in ("seconds", "minutes", "hours", "days")
    for count in (-15, -10, *range(-7, 0), *range(1, 8), 10, 15)
]
MAX_COLLISION_PROBABILITY = 2e-4  # That hash collisions alone cause the refusal of a timestamp.


def validate_column_spellings(columns: Mapping[str, Any], model: Model) -> None:
    """Apply validate_spellings to Arrow arrays, keyed by normalized name."""
    hashing = model.metadata.specification.hashing
    if hashing and hashing.version == 1:
        for name in hashing.categorical_columns:
            texts = encode_texts(columns[name], name, hashing.version)[0]
            texts = texts.filter(pc.match_substring_regex(texts, CHECKED_TEXT_PATTERN))
            validate_spellings(texts[:MAX_CHECKED_TEXT_COUNT].to_pylist(), name, model)


def validate_spellings(texts: list[str], name: str, model: Model) -> None:
    """Raise InvalidInputError if the model has weights for another spelling of distinct texts."""
    if mismatch := (
        _find_boolean_mismatch(texts, name, model) or _find_timestamp_mismatch(texts, name, model)
    ):
        raise InvalidInputError(
            f"column {name!r} has {mismatch[0]!r}, but the model has hashing version 1 and was "
            f"trained on {mismatch[1]!r}; pass the column as text in that spelling, or import the "
            "files into a new dataset and train a new model"
        )


def _count_weights(texts: Iterable[str], name: str, model: Model) -> int:
    hashing = model.metadata.specification.hashing
    assert hashing
    indices = hash_keys([f"{name}={text}".encode() for text in texts], hashing).tolist()
    return sum(index < len(model.weights) and bool(model.weights[index]) for index in indices)


def _find_boolean_mismatch(texts: list[str], name: str, model: Model) -> tuple[str, str] | None:
    count_weights = functools.partial(_count_weights, name=name, model=model)
    for text, spelling in itertools.product(texts, BOOLEAN_SPELLINGS):
        if text in spelling and not count_weights([text]):
            trained = max(BOOLEAN_SPELLINGS, key=count_weights)
            # One weight suffices only where a collision is improbable.
            is_sparse = 4 * model.weight_density < MAX_COLLISION_PROBABILITY
            if count_weights(trained) > max(count_weights(spelling), 0 if is_sparse else 1):
                return text, trained[spelling.index(text)]
    return None


def _find_timestamp_mismatch(texts: list[str], name: str, model: Model) -> tuple[str, str] | None:
    instants = {text: instant for text in texts if (instant := _parse_timestamp(text))}
    spellings = TIMESTAMP_SPELLINGS  # Each is probed at most once, which bounds the time.
    for text, instant in instants.items():
        if _count_weights([text], name, model):
            continue
        for spelling in spellings:
            trained = _format_timestamps([instant], *spelling)
            if not _count_weights(trained, name, model):
                continue
            probes = {*instants.values(), *(instant + offset for offset in NEIGHBOR_OFFSETS)}
            count = _count_weights(_format_timestamps(probes, *spelling), name, model)
            trial_count = (
                len(instants) * len(TIMESTAMP_SPELLINGS) * math.comb(len(probes), count - 1)
            )
            if trial_count * model.weight_density**count < MAX_COLLISION_PROBABILITY:
                return text, trained[0]
            spellings = [other for other in spellings if other != spelling]
    return None


def _parse_timestamp(text: str) -> datetime | None:
    try:
        instant = datetime.fromisoformat(text)
        if instant.tzinfo:
            instant = instant.astimezone(UTC).replace(tzinfo=None)
    except (ValueError, OverflowError):
        return None
    has_neighbors = datetime.min.year < instant.year < datetime.max.year
    return instant if text[4] == "-" and has_neighbors else None


def _format_timestamps(
    instants: Iterable[datetime], length: int, separator: str, zone: str
) -> list[str]:
    """Return the ISO 8601 text of the instants that length characters represent exactly."""
    texts = (instant.isoformat(separator, "microseconds") + "000" for instant in instants)
    return [text[:length] + zone for text in texts if not text[length:].strip("0:. ")]
