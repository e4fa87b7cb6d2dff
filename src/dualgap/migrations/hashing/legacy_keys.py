"""Refuses values that a model of hashing version 1 or 2 has in another spelling.

Those versions hash some cells as their format spells them, and the model does not record the
spelling. Its weights are the only evidence.
"""

import functools
import itertools
import math
import re
from collections.abc import Callable, Iterable, Mapping
from datetime import UTC, datetime, timedelta, timezone
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from dualgap.errors import InvalidInputError
from dualgap.migrations.hashing.categories import WHOLE_NUMBER, format_category
from dualgap.migrations.hashing.cells import encode_texts
from dualgap.migrations.hashing.tables import hash_keys
from dualgap.model.linear_model import Model
from dualgap.schema.specification import ReadOptions

BOOLEAN_SPELLINGS = ("true", "false"), ("True", "False"), ("TRUE", "FALSE")
TIMESTAMP_LENGTHS = 16, 19, 23, 26, 29  # From minutes to nanoseconds.
# The arguments of _format_timestamps for dates and for timestamps in UTC.
TIMESTAMP_SPELLINGS = [
    (10, " ", "", timedelta()),
    *itertools.product(TIMESTAMP_LENGTHS, " T", ("", "Z", "+00:00", " UTC"), [timedelta()]),
]
# Each converts a text of hashing version 3 to a spelling that has its own key in version 2.
VERSION_2_SPELLINGS: list[Callable[[str], str]] = [
    functools.partial(re.compile(pattern).sub, replacement)
    for pattern, replacement in (
        (r"^", ""),
        (r"^(-?\d+)\.(\d+)$", r"\1,\2"),
        (r"^(-?\d+)\.(\d)$", r"\1,\g<2>0"),
        (r"^(-?)0(\.\d+)$", r"\1\2"),
        (r"^(-?)0(\.\d)$", r"\1\g<2>0"),
        (r"^(\d+\.\d+)$", r"+\1"),
        (r"^(\d\d:\d\d):00$", r"\1"),
        (r"\\", r"\\\\"),
    )
]
# By hashing version, the texts that can have another spelling.
CHECKED_TEXT_PATTERNS = {
    1: r"^(?i:true|false)$|^\d{4}-\d\d-\d\d",
    2: r"^[-+]?[0-9]*[.,:][0-9][0-9.:]*$|\\[^N]",
}
MAX_VERSION_2_ROW_COUNT = 1000  # For each batch.
MAX_VARIED_DIGIT_COUNT = 4
# Above this fraction of nonzero weights, collisions hide the spelling of timestamps.
MAX_INFORMATIVE_DENSITY = 0.5
MAX_CHECKED_TEXT_COUNT = 100  # For each column of a batch.
# Timestamps that recur in a column are usually multiples of one of these units.
NEIGHBOR_OFFSETS = [
    timedelta(**{unit: count})
    for unit in ("seconds", "minutes", "hours", "days")
    for count in (-15, -10, *range(-7, 0), *range(1, 8), 10, 15)
]
MAX_COLLISION_PROBABILITY = 2e-4  # That hash collisions alone are taken for a spelling.
# A spelling counts as untrained if collisions give it as many weights with this probability.
MIN_UNTRAINED_PROBABILITY = 0.05


def validate_column_spellings(
    columns: Mapping[str, Any], model: Model, options: ReadOptions | None = None
) -> None:
    """Apply validate_spellings to Arrow arrays, keyed by normalized name.

    --hashing-version 1 states that the columns had the same types in training.
    """
    hashing = model.metadata.specification.hashing
    if not hashing or hashing.version not in CHECKED_TEXT_PATTERNS:
        return
    version, has_trained_types = hashing.version, options and options.hashing_version == 1
    for name in hashing.categorical_columns:
        cells = columns[name] if version == 1 else columns[name][:MAX_VERSION_2_ROW_COUNT]
        texts = encode_texts(cells, name, version)[0]
        checked = texts.filter(pc.match_substring_regex(texts, CHECKED_TEXT_PATTERNS[version]))
        cell_type = getattr(cells.type, "value_type", cells.type)
        is_typed = pa.types.is_primitive(cell_type) or pa.types.is_decimal(cell_type)
        # In free text, a number in another spelling is a new category.
        if version == 1 or is_typed or 3 * len(checked) >= len(texts):
            sample = checked[:MAX_CHECKED_TEXT_COUNT].to_pylist()
            validate_spellings(sample, name, model, is_typed and not has_trained_types)


def validate_spellings(texts: list[str], name: str, model: Model, is_typed: bool) -> None:
    """Raise InvalidInputError if the model has weights for another spelling of distinct texts.

    The caller did not choose the spelling of typed cells, so version 1 also refuses them if the
    weights fit several spellings.
    """
    hashing = model.metadata.specification.hashing
    assert hashing
    if hashing.version == 1:
        mismatch = _find_boolean_mismatch(texts, name, model)
        mismatch = mismatch or _find_timestamp_mismatch(texts, name, model)
    else:
        mismatch = _find_version_2_mismatch(texts, name, model)
    if mismatch:
        raise InvalidInputError(
            f"column {name!r} has {mismatch[0]!r}, but the model has hashing version "
            f"{hashing.version} and was trained on {mismatch[1]!r}; pass the column as text in "
            "that spelling, or import the files into a new dataset and train a new model"
        )
    if hashing.version == 1 and is_typed and texts and _is_spelling_unknown(texts[0], name, model):
        raise InvalidInputError(
            f"column {name!r} is not text, and the weights of this model of hashing version 1 do "
            f"not show how training spelled it; pass it as text in that spelling, which is "
            f"{texts[0]!r} if training had a Parquet column of this type. In that case, files can "
            "also be scored with --hashing-version 1"
        )


def _count_weights(texts: Iterable[str], name: str, model: Model) -> int:
    """Return how many of these categories of the column have a nonzero weight."""
    hashing = model.metadata.specification.hashing
    assert hashing
    indices = hash_keys([f"{name}={text}".encode() for text in texts], hashing).tolist()
    get_weight = model.sparse_weights.get_weight
    return sum(index < model.feature_count and bool(get_weight(index)) for index in indices)


def _compute_collision_probability(weight_count: int, key_count: int, model: Model) -> float:
    """Return the probability that at least weight_count of key_count unseen keys have weights."""
    density = model.weight_density
    return sum(
        math.comb(key_count, count) * density**count * (1 - density) ** (key_count - count)
        for count in range(weight_count, key_count + 1)
    )


def _is_spelling_unknown(text: str, name: str, model: Model) -> bool:
    if text in BOOLEAN_SPELLINGS[0]:
        count, *other_counts = (_count_weights(texts, name, model) for texts in BOOLEAN_SPELLINGS)
        return max(other_counts) >= max(count, 1)
    is_timestamp = ":" in text and _parse_timestamp(text) is not None
    return is_timestamp and model.weight_density > MAX_INFORMATIVE_DENSITY


def _find_version_2_mismatch(texts: list[str], name: str, model: Model) -> tuple[str, str] | None:
    texts = [format_category(text, 2) for text in texts]
    texts = [text for text in texts if re.search(CHECKED_TEXT_PATTERNS[2], text)]
    unknown = [text for text in texts if not _count_weights([text], name, model)]
    if 2 * len(unknown) <= len(texts):
        return None
    for convert_text in VERSION_2_SPELLINGS:
        pairs = _convert_spellings(unknown, convert_text).items()
        mismatch = next((pair for pair in pairs if _count_weights(pair[1:], name, model)), None)
        if mismatch is None:
            continue
        probes = _convert_spellings([*texts, *_vary_digits(mismatch[0])], convert_text)
        own_probability, other_probability = (
            _compute_collision_probability(_count_weights(keys, name, model), len(keys), model)
            for keys in (set(probes), set(probes.values()))
        )
        # Training may have had both spellings.
        if (
            other_probability < MAX_COLLISION_PROBABILITY**2
            and own_probability > MIN_UNTRAINED_PROBABILITY
        ):
            return mismatch
    return None


def _convert_spellings(texts: Iterable[str], convert_text: Callable[[str], str]) -> dict[str, str]:
    """Map categories of version 2 to those that convert_text changes them to."""
    pairs = (
        (format_category(text, 2), format_category(convert_text(format_category(text, 3)), 2))
        for text in texts
        if not WHOLE_NUMBER.fullmatch(text)  # The key of 7,0 depends on the file's delimiter.
    )
    return {text: other for text, other in pairs if text != other}


def _vary_digits(text: str) -> list[str]:
    """Return the texts that differ in one of the first digits, as other values of a column do."""
    matches = itertools.islice(re.finditer("[0-9]", text), MAX_VARIED_DIGIT_COUNT)
    return [
        f"{text[: match.start()]}{digit}{text[match.end() :]}"
        for match in matches
        for digit in range(10)
    ]


def _find_boolean_mismatch(texts: list[str], name: str, model: Model) -> tuple[str, str] | None:
    count_keys = functools.partial(_count_weights, name=name, model=model)
    for text, spelling in itertools.product(texts, BOOLEAN_SPELLINGS):
        if text in spelling and not count_keys([text]):
            trained = max(BOOLEAN_SPELLINGS, key=count_keys)
            # One weight suffices only where a collision is improbable.
            is_sparse = 4 * model.weight_density < MAX_COLLISION_PROBABILITY
            if count_keys(trained) > max(count_keys(spelling), 0 if is_sparse else 1):
                return text, trained[spelling.index(text)]
    return None


def _find_timestamp_mismatch(texts: list[str], name: str, model: Model) -> tuple[str, str] | None:
    instants = {text: instant for text in texts if (instant := _parse_timestamp(text))}
    spellings = list(TIMESTAMP_SPELLINGS)  # Each is probed at most once, which bounds the time.
    for offset in filter(None, {datetime.fromisoformat(text).utcoffset() for text in instants}):
        zone = str(timezone(offset)).removeprefix("UTC")
        zones = zone, zone.replace(":", "")
        spellings += itertools.product(TIMESTAMP_LENGTHS, " T", zones, [offset])
    trial_count = len(instants) * len(spellings)
    for text, instant in instants.items():
        if _count_weights([text], name, model):
            continue
        for spelling in spellings:
            trained = _format_timestamps([instant], *spelling)
            if not _count_weights(trained, name, model):
                continue
            probes = {*instants.values(), *(instant + offset for offset in NEIGHBOR_OFFSETS)}
            others = _format_timestamps(probes - {instant}, *spelling)
            count = _count_weights(others, name, model)
            probability = _compute_collision_probability(count, len(others), model)
            if trial_count * model.weight_density * probability < MAX_COLLISION_PROBABILITY:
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
    instants: Iterable[datetime], length: int, separator: str, zone: str, offset: timedelta
) -> list[str]:
    """Return the ISO 8601 text of the instants that length characters represent exactly."""
    texts = (
        (instant + offset).isoformat(separator, "microseconds") + "000" for instant in instants
    )
    return [text[:length] + zone for text in texts if not text[length:].strip("0:. ")]
