"""A promotion into a protected model publishes only the version whose label was checked."""

import asyncio
from unittest import mock

import pytest

from dualgap.coordinator.operations import Operations
from dualgap.errors import ConflictError, UnavailableError
from dualgap.model.objective import Objective
from dualgap.protocol import api, transitions
from dualgap.protocol.records import Root, Version
from dualgap.schema.specification import FeatureSpecification, TargetColumns
from dualgap.storage.weights import WeightIndex


def add_version(root, model, label_column, number):
    weights = f"{label_column}/{number}"
    version = Version(model, 0, "job", 1, "", 0.1, 1.0, 1, 0.0, certified=True, weights=weights)
    return transitions.add_version(root, model, version, 0.0)


def test_source_that_changes_during_the_check_is_checked_again():
    root = add_version(add_version(Root(), "served", "click", 1), "staging", "click", 2)
    term = mock.Mock()
    term.writer.root = transitions.configure_model(root, "served", is_protected=True)

    async def read_index(digest, *_):
        term.writer.root = add_version(term.writer.root, "staging", "sale", 3)
        specification = FeatureSpecification(target_columns=TargetColumns(digest[:-2], None))
        return WeightIndex(1, 0.0, (), Objective("logistic", 0, 1, True), specification, 1, 1, None)

    async def commit_change(transition, write_sequence):
        return transition(term.writer.root)

    term.blobs.get_record, term.writer.commit_change = read_index, commit_change
    request = api.PromoteVersion("served", "staging", "certified")
    with pytest.raises(UnavailableError, match="changed during the promotion"):
        asyncio.run(Operations(term).promote_version(request))
    with pytest.raises(ConflictError, match="label_column='sale'"):
        asyncio.run(Operations(term).promote_version(request))
