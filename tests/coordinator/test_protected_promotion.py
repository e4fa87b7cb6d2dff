"""A promotion into a protected model publishes only the version whose label was checked."""

import asyncio
from unittest import mock

import pytest

from dualgap.coordinator.operations import Operations
from dualgap.errors import ConflictError, LostRecordError, MissingBlobError, UnavailableError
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


@pytest.mark.parametrize("lost_weights", [{"click/2"}, {"click/1", "click/2"}])
def test_label_is_that_of_the_newest_version_whose_weights_are_not_lost(lost_weights):
    root = add_version(add_version(Root(), "served", "click", 1), "served", "click", 2)
    root = add_version(add_version(root, "clicks", "click", 3), "sales", "sale", 4)
    term = mock.Mock()
    term.writer.root = transitions.configure_model(root, "served", is_protected=True)

    async def read_index(digest, *_):
        if digest in lost_weights:
            raise MissingBlobError(digest)
        specification = FeatureSpecification(target_columns=TargetColumns(digest[:-2], None))
        return WeightIndex(1, 0.0, (), Objective("logistic", 0, 1, True), specification, 1, 1, None)

    def promote_version(source):
        request = api.PromoteVersion("served", source, "certified")
        return asyncio.run(Operations(term).promote_version(request))

    term.blobs.get_record, term.context.get_wall_time.return_value = read_index, 0.0
    term.reader.reject_lost_weights = mock.AsyncMock(side_effect=LostRecordError("lost"))
    term.writer.commit_change = mock.AsyncMock(
        side_effect=lambda change, _: change(term.writer.root)
    )
    assert promote_version("clicks").weights == "click/3"
    if len(lost_weights) == 1:
        with pytest.raises(ConflictError, match="label_column='sale'"):
            promote_version("sales")
