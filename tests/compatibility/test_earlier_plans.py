"""Jobs that a leader of release 0.2.0 planned never certify another objective."""

import asyncio
from unittest.mock import AsyncMock, Mock

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from dualgap.coordinator.jobs import job_runner
from dualgap.errors import NotCertifiedError
from dualgap.protocol.records import BlockReference, Dataset, JobOptions, Partition
from dualgap.rows.matrices import create_rows
from dualgap.rows.summary import summarize_rows
from dualgap.schema.specification import FeatureSpecification
from dualgap.storage.blob_client import BlobRange
from dualgap.training.manifest import Block, select_block
from dualgap.training.planning import create_plan


def test_block_from_an_earlier_leader_weights_its_negatives():
    reference = BlockReference(BlobRange("segment", 0, 1, "content"), 10, 40)
    content = msgspec.msgpack.encode([0, 7, reference, 0.25, 1.0, False])
    selection = select_block(msgspec.msgpack.decode(content, type=Block))
    assert (selection.weight_scales, selection.margin_shift) == ((4, 1), 0)


def test_active_job_with_wrong_class_labels_fails():
    summary = summarize_rows(create_rows(np.eye(2), [0.1, 0.9]))
    dataset = Dataset(FeatureSpecification(), (Partition("id", "name", "", summary, 2),))
    plan = create_plan(JobOptions("job", "model", ("rows",)), {"rows": dataset}, 1, None)
    plan = replace(plan, problem=replace(plan.problem, class_labels=(0.0, 1.0)))
    term = Mock(find_manifest=AsyncMock(return_value=(Mock(has_verified_sums=False), plan)))
    with pytest.raises(NotCertifiedError, match=r"its rows have \(0.1, 0.9\); train"):
        asyncio.run(job_runner.create_job_runner(term, Mock(), Mock()))
