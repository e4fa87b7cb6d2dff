"""Refuses cells that a model of hashing version 1 or 2 may have in another spelling.

Those versions hash a cell as its format spells it, and the model does not record the spelling.
docs/hashing.md has the rule, and journal/bugs/bug-version-1-spellings.md its limit.
"""

import contextlib
import functools
import itertools
import math
import re
from collections import defaultdict
from collections.abc import Hashable, Iterable, Mapping
from datetime import UTC, datetime, timezone
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
from mmh3 import mmh3_32_uintdigest

from dualgap.errors import InvalidInputError
from dualgap.formats.tables.columns import get_hashing
from dualgap.migrations.hashing.categories import WHOLE_NUMBER, format_category
from dualgap.migrations.hashing.cells import encode_texts
from dualgap.model.linear_model import Model
from dualgap.schema.specification import HashingVersion, ReadOptions

BOOLEANS, CASES = ("true", "false"), (str.lower, str.title, str.upper)
TIMESTAMP_LENGTHS = 10, 16, 19, 23, 26, 29  # From days to nanoseconds.
# Each converts a text of hashing version 3 to a spelling that has its own key in version 1 or 2.
SUBSTITUTIONS = [
    functools.partial(re.compile(pattern).subn, replacement)
    for pattern, replacement in (
        (r"^", ""),
        (r"^(-?\d+\.\d)$", r"\g<1>0"),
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
PATTERNS = {2: r"^[-+]?[0-9]*[.,:][0-9][0-9.:]*$|\\[^N]"}
PATTERNS[1] = PATTERNS[2] + r"|^(?i:true|false)$|^\d{4}-\d\d-\d\d"
# A spelling belongs to a column, so the first cells of a batch stand for the others.
MAX_ROW_COUNT, MAX_TEXT_COUNT = 1000, 100
MAX_VARIED_DIGIT_COUNT = 4
# Above this fraction of nonzero weights, collisions hide the spelling of timestamps.
MAX_INFORMATIVE_DENSITY = 0.5
MAX_COLLISION_PROBABILITY = 1e-7  # That hash collisions alone are taken for a spelling of text.


def validate_column_spellings(
    columns: Mapping[str, Any], model: Model, options: ReadOptions | None = None
) -> None:
    """Apply validate_spellings to Arrow arrays, keyed by normalized name.

    --hashing-version states that the columns had the same types in training.
    """
    hashing = model.metadata.specification.hashing
    if not hashing or hashing.version not in PATTERNS:
        return
    has_trained_types = options and options.hashing_version
    for name in hashing.categorical_columns:
        cells = columns[name].drop_null()[:MAX_ROW_COUNT]
        texts = encode_texts(cells, name, hashing.version)[0]
        checked = texts.filter(pc.match_substring_regex(texts, PATTERNS[hashing.version]))
        cell_type = getattr(cells.type, "value_type", cells.type)
        is_typed = pa.types.is_primitive(cell_type) or pa.types.is_decimal(cell_type)
        if is_typed or 3 * len(checked) >= len(texts):  # Free text has no spelling of its own.
            sample = checked[:MAX_TEXT_COUNT].to_pylist()
            validate_spellings(sample, name, model, is_typed and not has_trained_types)


def validate_spellings(texts: Iterable[str], name: str, model: Model, is_typed: bool) -> None:
    """Raise InvalidInputError if another spelling of texts has as many weights as the given one.

    The caller chose the spelling of text, so that is refused only if collisions are no explanation.
    """
    hashing = get_hashing(model.metadata.specification)
    version = hashing.version
    categories = (format_category(text, version) for text in texts if version in PATTERNS)
    texts = [text for text in categories if re.search(PATTERNS[version], text)]

    def has_weight(text: str) -> bool:
        index = mmh3_32_uintdigest(f"{name}={text}".encode(), hashing.seed) % hashing.modulus
        return index < model.feature_count and bool(model.sparse_weights.get_weight(index))

    is_boolean = bool(texts) and all(text.lower() in BOOLEANS for text in texts)
    is_dense = model.weight_density > MAX_INFORMATIVE_DENSITY
    is_doubtful = is_boolean or (is_dense and any(text[4:5] == "-" for text in texts))
    unknown_count = len(texts) - sum(map(has_weight, texts))
    tolerated_count = 0 if is_typed or is_boolean else len(texts) // 2
    if unknown_count <= tolerated_count and not (is_typed and is_doubtful):
        return  # These may be rows of training, and text may have some new categories.
    if is_boolean:
        own_cases = [spell for spell in CASES if spell(texts[0]) == texts[0]]
        texts = [spell(text) for spell in own_cases for text in BOOLEANS]
    ambiguous_text = None
    for spelling, pairs in _group_spellings(texts, version).items():
        trained = [text for text, other in pairs.items() if has_weight(other)]
        own_count = sum(map(has_weight, pairs))
        if len(trained) >= max(own_count, 1):
            ambiguous_text = min(trained, key=has_weight)
        if ambiguous_text and len(trained) > own_count:
            probes = pairs | _group_spellings(_vary_digits(ambiguous_text), version)[spelling]
            if (is_boolean and len(trained) == len(BOOLEANS)) or _is_beyond_collisions(
                [*map(has_weight, probes)], [*map(has_weight, {*probes.values()})], model
            ):
                raise InvalidInputError(
                    f"column {name!r} has {ambiguous_text!r}, but the model has hashing version "
                    f"{version} and was trained on {pairs[ambiguous_text]!r}; pass the column as "
                    "text in that spelling, or import the files into a new dataset and train a "
                    "new model"
                )
    if ambiguous_text and is_typed:
        raise InvalidInputError(
            f"column {name!r} is not text, and the weights of this model of hashing version "
            f"{version} do not show how training spelled it; pass it as text in that spelling, "
            f"which is {ambiguous_text!r} if training had a Parquet column of this type. In that "
            f"case, files can also be scored with --hashing-version {version}"
        )


def _is_beyond_collisions(own: list[bool], other: list[bool], model: Model) -> bool:
    """Whether collisions explain the weights of the own spelling, and not those of the other."""
    density = model.weight_density
    own_probability, other_probability = (
        sum(
            math.comb(len(found), count) * density**count * (1 - density) ** (len(found) - count)
            for count in range(sum(found), len(found) + 1)
        )
        for found in (own, other)
    )
    return other_probability < MAX_COLLISION_PROBABILITY and own_probability > 0.05


def _vary_digits(text: str) -> list[str]:
    """Return texts that differ in one digit, as other values of a column do."""
    start = len("2024-01-") if text[4:5] == "-" else 0
    matches = itertools.islice(re.compile("[0-9]").finditer(text, start), MAX_VARIED_DIGIT_COUNT)
    return [f"{text[: m.start()]}{digit}{text[m.end() :]}" for m in matches for digit in range(10)]


def _group_spellings(texts: list[str], version: HashingVersion) -> dict[Hashable, dict[str, str]]:
    """For each spelling, map the categories that it changes to their other category."""
    groups: dict[Hashable, dict[str, str]] = defaultdict(dict)
    for text in texts:
        text = format_category(text, version)
        for spelling, other in _list_spellings(text):
            if (other := format_category(other, version)) != text:
                groups[spelling][text] = other
    return groups


def _list_spellings(text: str) -> list[tuple[Hashable, str]]:
    if text.lower() in BOOLEANS:
        return [(spell, spell(text)) for spell in CASES]
    if text[4:5] == "-":
        with contextlib.suppress(ValueError, OverflowError):
            return _list_timestamp_spellings(datetime.fromisoformat(text))
    if WHOLE_NUMBER.fullmatch(text):  # The key of 7,0 depends on the file's delimiter.
        return []
    results = enumerate(substitute(format_category(text, 3)) for substitute in SUBSTITUTIONS)
    return [(index, other) for index, (other, count) in results if count]


def _list_timestamp_spellings(instant: datetime) -> list[tuple[Hashable, str]]:
    """Return the ISO 8601 texts that are exact, in UTC and in the instant's own zone."""
    zones = dict.fromkeys(("", "Z", "+00:00", " UTC"), instant)
    if (offset := instant.utcoffset()) is not None:
        zone = str(timezone(offset)).removeprefix("UTC")
        zones = dict.fromkeys(zones, instant.astimezone(UTC))
        zones |= dict.fromkeys((zone, zone.replace(":", "")), instant)
    texts = {
        (separator, zone): local.replace(tzinfo=None).isoformat(separator, "microseconds") + "000"
        for separator, (zone, local) in itertools.product(" T", zones.items())
    }
    return [
        ((length, separator, zone), text[:length] + zone)
        for ((separator, zone), text), length in itertools.product(texts.items(), TIMESTAMP_LENGTHS)
        if not text[length:].strip("0:. ") and not (length == TIMESTAMP_LENGTHS[0] and zone)
    ]
