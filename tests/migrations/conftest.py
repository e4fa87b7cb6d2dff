"""Imports files as an earlier release did."""

from pathlib import Path

import pytest
import xxhash
from msgspec import structs

from dualgap.client.datasets import imports
from dualgap.protocol.api import AddPartitions
from dualgap.protocol.records import FilePath
from dualgap.schema.specification import FeatureSpecification


@pytest.fixture
def import_like_second_release(shared_client, unique_name, monkeypatch):
    class ReleasedRequest:
        def __new__(cls, dataset, specification, partitions, write_sequence, *_):
            fields = {"unterminated_length": None, "row_identity": None, "stated_feature_count": 0}
            partitions = tuple(structs.replace(part, **fields) for part in partitions)
            if specification.vector_column:  # The content digest did not cover it.
                (part,) = partitions
                digest = xxhash.xxh3_128_hexdigest(Path(part.name).read_bytes())
                identity = digest + part.identity[len(digest) :]
                partitions = (structs.replace(part, identity=identity),)
            partitions = tuple(
                structs.replace(part, paths=(FilePath(part.name),)) for part in partitions
            )
            specification = FeatureSpecification(*structs.astuple(specification)[:3])
            return AddPartitions(dataset, specification, partitions, write_sequence)

    def import_file(*arguments):
        with monkeypatch.context() as patch:
            patch.setattr(imports, "AddPartitions", ReleasedRequest)
            shared_client.import_files(unique_name, *arguments)

    return import_file
