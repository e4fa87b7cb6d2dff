"""The recorded features of a selection are those of its rows, however the file is divided."""

import dataclasses
from functools import partial
from operator import eq, le

import numpy as np
import pytest

from dualgap.rows.feature_presence import (
    ATTRIBUTE_KIND,
    MAX_ENCODED_BYTE_COUNT,
    MAX_GROUP_COUNT,
    TIME_SELECTOR,
    FeaturePresence,
    encode_presence,
    list_present_features,
    merge_presence,
    tabulate_presence,
)
from dualgap.rows.packed.layout import MAX_ATTRIBUTE_VALUE_COUNT
from dualgap.rows.sparse_rows import EMPTY_ROWS, Attribute
from dualgap.schema.specification import ExtraColumns
from tests.known_issues import KnownIssueError, mark_known_issue

SHOP_SELECTOR = ATTRIBUTE_KIND, "shop"


def record_presence(flags, times, shops, part_count):
    values = tuple(b"%d" % index for index in range(shops.max() + 1))
    parts = []
    for indices in np.array_split(np.arange(len(times)), part_count):
        rows = dataclasses.replace(
            EMPTY_ROWS,
            labels=np.zeros(len(indices)),
            times=times[indices],
            attributes=(Attribute(values, shops[indices].astype(np.int32)),),
        )
        part_flags = {names: item[indices] for names, item in flags.items()}
        parts.append(tabulate_presence(part_flags, rows, ExtraColumns(attributes=("shop",))))
    return encode_presence(merge_presence(parts))


@pytest.mark.parametrize("seed", range(5))
def test_selection_has_exactly_the_features_of_its_rows(seed):
    generator = np.random.default_rng(seed)
    times, shops = np.sort(generator.integers(0, 6, 300)), generator.integers(0, 9, 300)
    flags = {(f"c{index}",): generator.random(300) < 0.6**index for index in range(14)}
    encoded = record_presence(flags, times, shops, 7)
    assert encoded == record_presence(flags, times, shops, 1)
    for start, shop in np.ndindex(6, 9):
        if (is_selected := (times >= start) & (shops == shop)).any():
            predicates = {
                TIME_SELECTOR: partial(le, start),
                SHOP_SELECTOR: partial(eq, b"%d" % shop),
            }
            expected = {names for names, item in flags.items() if item[is_selected].any()}
            assert list_present_features(encoded, predicates, set()) == expected


def test_attribute_with_many_values_excludes_a_feature():
    shops = np.arange(MAX_ATTRIBUTE_VALUE_COUNT)
    encoded = record_presence({("user",): shops >= 0, ("price",): shops > 0}, shops * 0, shops, 2)
    assert list_present_features(encoded, {SHOP_SELECTOR: partial(eq, b"0")}, set()) == {("user",)}


@mark_known_issue("untrained-column-gets-colliding-weights")
def test_selectors_with_many_combinations_exclude_a_feature():
    times, shops = np.divmod(np.arange(2 * MAX_GROUP_COUNT), MAX_GROUP_COUNT)
    flags = {("user",): shops >= 0, ("price",): (shops > 0) | (times == 0)}
    predicates = {TIME_SELECTOR: partial(le, 1), SHOP_SELECTOR: partial(eq, b"0")}
    features = list_present_features(record_presence(flags, times, shops, 2), predicates, set())
    assert ("user",) in features
    if ("price",) in features:
        raise KnownIssueError("the unexpired rows of shop=0 count as having a price")


def test_long_attribute_values_do_not_enlarge_the_record():
    generator, features = np.random.default_rng(0), (("user",), ("price",), ("unused",))
    table = {(generator.bytes(32),): bytes([1 + 2 * (index % 2)]) for index in range(4000)}
    encoded = encode_presence(FeaturePresence(features, {(): {(): b"\3"}, (SHOP_SELECTOR,): table}))
    assert len(encoded) <= MAX_ENCODED_BYTE_COUNT
    assert list_present_features(encoded, {SHOP_SELECTOR: bool}, set()) == set(features[:2])
