"""Finds the values of --where that no row has, and refuses misspelled and ambiguous ones."""

import logging
from collections import defaultdict
from collections.abc import Iterable, Sequence

import msgspec
import numpy as np

from dualgap.errors import InvalidInputError
from dualgap.rows.row_filter import Condition, RowFilter, list_value_keys
from dualgap.rows.sparse_rows import Rows
from dualgap.schema.attribute_values import (
    compute_text_key,
    compute_value_key,
    decode_value,
    fold_spelling,
    is_word,
    parse_number,
)
from dualgap.schema.conditions import Conditions, format_conditions
from dualgap.schema.specification import FeatureSpecification, StatedRoles

logger = logging.getLogger(__name__)


class ValueMatches(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """flags has a bit for each of a Condition's values, which is set if a row has it.

    similar_values are the unlisted ones of the rows that differ from listed ones only in spelling.
    equal_numbers are the unlisted ones that are the same number as a listed one. If a number is
    listed, has_words tells whether a row has a value that is no number.
    """

    column: str
    column_type: str | None
    flags: bytes
    similar_values: tuple[bytes, ...]
    equal_numbers: tuple[bytes, ...] = ()
    has_words: bool = False


def find_value_matches(condition: Condition, stored_values: Iterable[bytes]) -> ValueMatches:
    keys = {value: compute_value_key(value, condition.column_type) for value in stored_values}
    stored_keys, listed_keys = set(keys.values()), set(condition.values)
    flags = np.packbits([key in stored_keys for key in condition.values]).tobytes()
    spellings = set(map(fold_spelling, listed_keys - stored_keys))
    listed_spellings = set(map(fold_spelling, listed_keys))
    similar_values = (
        value
        for value, key in keys.items()
        if key not in listed_keys
        and (
            fold_spelling(key) in spellings
            or (b"," in key and listed_spellings.issuperset(_split_spelling(key)))
        )
    )
    numbers = set(map(parse_number, listed_keys)) - {None}
    unlisted_keys = stored_keys - listed_keys if numbers else ()
    return ValueMatches(
        condition.column,
        condition.column_type,
        flags,
        tuple(sorted(similar_values)),
        tuple(sorted(key for key in unlisted_keys if parse_number(key) in numbers)),
        bool(numbers) and any(map(is_word, stored_keys)),
    )


def find_filter_matches(rows: Rows, row_filter: RowFilter) -> list[ValueMatches]:
    """The attributes of selected rows still list the values of the omitted ones."""
    return [
        find_value_matches(item, rows.attributes[item.index].values)
        for item in row_filter.conditions
    ]


def merge_value_matches(parts: Iterable[ValueMatches]) -> tuple[ValueMatches, ...]:
    """parts belong to the same --where. The result has one item for each column and type."""
    groups = defaultdict(list)
    for part in parts:
        groups[part.column, part.column_type].append(part)
    return tuple(
        ValueMatches(
            *key,
            np.bitwise_or.reduce([np.frombuffer(part.flags, np.uint8) for part in group]).tobytes(),
            tuple(sorted({value for part in group for value in part.similar_values})),
            tuple(sorted({value for part in group for value in part.equal_numbers})),
            any(part.has_words for part in group),
        )
        for key, group in groups.items()
    )


def find_unmatched_values(
    owner: str,
    conditions: Conditions,
    parts: Iterable[ValueMatches],
    specifications: Sequence[FeatureSpecification],
) -> Conditions:
    """Return the listed values that no row of owner has. Refuse one that it spells differently.

    specifications are those that the rows were read with.
    """
    merged = merge_value_matches(parts)
    unmatched = {column: set(texts) - {""} for column, texts in conditions.items()}
    for column, column_type, flags, *_ in map(msgspec.structs.astuple, merged):
        keys = list_value_keys(conditions[column], column_type)
        bits = np.unpackbits(np.frombuffer(flags, np.uint8), count=len(keys))
        is_matched = dict(zip(keys, bits, strict=True))
        unmatched[column] = {
            text
            for text in unmatched[column]
            if not is_matched[compute_text_key(text, column_type)]
        }
    for matches in merged:
        _refuse_misspelled_values(owner, sorted(unmatched[matches.column]), matches)
        if not any(_has_exact_strings(item, matches.column) for item in specifications):
            _refuse_ambiguous_numbers(owner, conditions[matches.column], matches)
    return {column: tuple(sorted(texts)) for column, texts in unmatched.items() if texts}


def report_unmatched_values(values: Conditions) -> dict[str, dict[str, list[str]]]:
    """Log a warning, and return the fields that a result gains."""
    if not values:
        return {}
    message = "no row has these values, so only the other listed ones select rows: %s"
    logger.warning(message, format_conditions(values))
    return {"unmatched_values": {column: list(texts) for column, texts in values.items()}}


def _refuse_misspelled_values(owner: str, texts: Iterable[str], matches: ValueMatches) -> None:
    column, column_type, similar_values = matches.column, matches.column_type, dict[str, str]()
    for value in matches.similar_values:
        key = compute_value_key(value, column_type)
        spellings = fold_spelling(key), *_split_spelling(key)
        similar_values |= dict.fromkeys(spellings, decode_value(value))
    for text in texts:
        if similar := similar_values.get(fold_spelling(compute_text_key(text, column_type))):
            raise InvalidInputError(
                f"no row of {owner} has {text!r} in column {column!r}, but some have {similar!r}; "
                f"list it as in {format_conditions({column: (similar,)})}"
            )


def _has_exact_strings(specification: FeatureSpecification, column: str) -> bool:
    """Sparse rows come from no text file, so their strings were stored as such."""
    roles = specification.stated_roles or StatedRoles()
    return not specification.hashing or column in roles.string_columns


def _refuse_ambiguous_numbers(owner: str, texts: Sequence[str], matches: ValueMatches) -> None:
    """The rates 0.5 and 0.50 are equal, but the versions 17.1 and 17.10 are not."""
    if matches.equal_numbers and not matches.has_words:
        column, others = matches.column, [key.decode() for key in matches.equal_numbers]
        raise InvalidInputError(
            f"rows of {owner} have {others[0]!r} in column {column!r}, which is the number of a "
            "value of --where, but another text. To select them too, write "
            f"{format_conditions({column: (*texts, *others)})}. If they differ, as versions do, "
            f"repeat the command that reads the files with --string-columns {column}, and with "
            f"--ignore-columns {column} if it is no feature"
        )


def _split_spelling(key: bytes) -> list[str]:
    """Return the values that --where lists if key is typed without quotes."""
    return list(map(fold_spelling, key.split(b",")))
