"""Partitions that the real encoder writes into memory."""

import asyncio

import numpy as np

from dualgap.errors import MissingBlobError
from dualgap.ingest.copies import find_copies
from dualgap.ingest.import_planning import PartitionPlan, SourceDescription
from dualgap.ingest.segments import encode_segments
from dualgap.protocol.records import BlockList, Partition
from dualgap.rows.packed.dictionary import EMPTY_DICTIONARY
from dualgap.rows.row_identity import decode_sketch
from dualgap.rows.sparse_rows import Rows
from dualgap.rows.summary import merge_summaries
from dualgap.schema.specification import FeatureSpecification
from dualgap.storage.digests import compute_digest
from dualgap.storage.records import encode_record

SPECIFICATION = FeatureSpecification()


def create_keyed_rows(keys, labels=0):
    """Each row has one feature, whose index is its key."""
    count, no_indices = len(keys), np.empty(0, np.int32)
    entries = np.arange(count + 1), np.array(keys, np.int32), np.zeros(count + 1, np.int64)
    return Rows(*entries, no_indices, np.empty(0), np.zeros(count) + labels, np.ones(count))


class MemoryPartitions:
    def __init__(self):
        self.blobs, self.read_block_count = {}, 0

    def write_partition(
        self, name, keys, labels=0, unterminated_length=0, specification=SPECIFICATION, **fields
    ):
        source = SourceDescription(name, "", specification, len(keys), 0)
        plan = PartitionPlan(source, "", 1.0, 100, 0)
        segments = list(
            encode_segments([create_keyed_rows(keys, labels)], plan, EMPTY_DICTIONARY, 1)
        )
        block_list = BlockList(
            tuple(block for segment in segments for block in segment.blocks),
            tuple(digest for segment in segments for digest in segment.row_digests),
        )
        digest = compute_digest(encode_record(block_list))
        self.blobs[digest] = block_list
        self.blobs |= {compute_digest(item.content): item.content for item in segments}
        summary = merge_summaries(segment.summary for segment in segments)
        fields |= {
            "row_identity": decode_sketch(segments[-1].sketch).create_identity(specification),
            "unterminated_length": unterminated_length,
        }
        return Partition(f"{digest}-0-", name, digest, summary, summary.feature_count, **fields)

    def find_copies(self, stored, new):
        return asyncio.run(find_copies(self, SPECIFICATION, stored, new))

    async def get_record(self, digest, record_type, timeout):
        if digest not in self.blobs:
            raise MissingBlobError(digest)
        return self.blobs[digest]

    async def get_ranges(self, ranges, timeout):
        self.read_block_count += len(ranges)
        return [self.blobs[item.blob][item.offset :][: item.length] for item in ranges]
