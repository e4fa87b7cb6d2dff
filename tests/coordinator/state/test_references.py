"""A commit needs new copies only of the blobs that the previous root does not reference."""

import asyncio

from msgspec.structs import replace

from dualgap.coordinator.state.references import ManifestReferences, ReferenceGraph
from dualgap.protocol.records import BlockList, Dataset, Job, JobOptions, Root
from dualgap.schema.specification import FeatureSpecification
from dualgap.storage.records import EncodedRecord
from tests.coordinator.support import ENCODED


class RecordStore(dict):
    def put_record(self, record):
        content, digest = EncodedRecord.create(record)
        self[digest] = content
        return digest

    async def get_available_blobs(self, digests, timeout):
        return [self[digest] for digest in digests]


def test_rows_that_a_job_dataset_inherits_from_a_plan_are_not_new():
    store = RecordStore()
    inherited, added = (
        replace(ENCODED.partition, block_list=store.put_record(record))
        for record in (ENCODED.block_list, BlockList(()))
    )
    plan = store.put_record(Dataset(FeatureSpecification(), (inherited,)))
    head = store.put_record(ManifestReferences(plan, (), (), 1))
    job = Job(JobOptions("job", "model", ("rows",)), head, 0.0, 1, None)
    dataset = store.put_record(Dataset(FeatureSpecification(), (inherited, added)))
    base, root = Root(jobs=(job,)), Root(jobs=(replace(job, datasets={"rows": dataset}),))
    graph = ReferenceGraph(store)
    assert asyncio.run(graph.find_new_blobs(base, root, {})) == ([dataset, added.block_list], True)
    assert asyncio.run(graph.find_new_blobs(root, root, {})) == ([], True)
