"""Conditions as users type them, and as release 0.4.0 stored them."""

import shlex

import msgspec
import numpy as np
import pytest

from dualgap.rows.row_filter import RowFilter, match_filters
from dualgap.rows.sparse_rows import Attribute
from dualgap.schema.conditions import format_conditions, parse_conditions


def test_stored_filter_keeps_its_rows_and_the_encoding_that_block_keys_hash():
    content = msgspec.msgpack.encode([0, [[0, [b"true"]]], None])
    row_filter = msgspec.msgpack.decode(content, type=RowFilter)
    assert msgspec.msgpack.encode(row_filter.list_key_fields()) == content
    attribute = Attribute((b"1", b"true"), np.arange(2))
    assert match_filters(lambda _: attribute, 2, [row_filter])[0].tolist() == [False, True]


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("", ("",)),
        (",a", ("", "a")),
        ("a, b ,", ("", "a", "b")),
        ('"a, b" , c', ("a, b", "c")),
        ('5",7",""', ("", '5"', '7"')),
        ('"say ""x"""," a=b"', (" a=b", 'say "x"')),
    ],
)
def test_value_may_be_quoted(text, expected):
    conditions = parse_conditions(f"key={text}")
    assert conditions == {"key": expected}
    assert parse_conditions(shlex.split(format_conditions(conditions))[1]) == conditions
