"""model.parquet, which lists the nonzero weights in the order of their features."""

from typing import BinaryIO

import msgspec

from dualgap.model.linear_model import Model, ModelMetadata, validate_format_version
from dualgap.model.sparse_weights import convert_batches
from dualgap.model.weight_parts import BATCH_SIZE
from dualgap.runtime.fork_locks import delay_forks_during_first_call

MAGIC = b"PAR1"


@delay_forks_during_first_call
def write_model(stream: BinaryIO, model: Model) -> None:
    import pyarrow.parquet

    description = {
        "format_version": model.metadata.format_version,
        "intercept": model.intercept,
        "feature_count": model.feature_count,
        "metadata": model.metadata,
    }
    schema = pyarrow.schema(
        {"index": pyarrow.int64(), "weight": pyarrow.float64()},
        metadata={key: msgspec.json.encode(value) for key, value in description.items()},
    )
    options = {"use_dictionary": False, "write_page_checksum": True}
    with pyarrow.parquet.ParquetWriter(stream, schema, **options) as writer:
        for batch in model.sparse_weights.iterate_batches():
            writer.write_table(pyarrow.table(list(batch), schema=schema))


@delay_forks_during_first_call
def read_model(stream: BinaryIO) -> Model:
    import pyarrow.parquet

    file = pyarrow.parquet.ParquetFile(stream, page_checksum_verification=True, pre_buffer=False)
    description = file.schema_arrow.metadata or {}
    if b"format_version" not in description:
        raise ValueError("its Parquet metadata has no format_version")
    validate_format_version(int(description[b"format_version"]))
    batches = file.iter_batches(BATCH_SIZE, columns=["index", "weight"], use_threads=False)
    weights = convert_batches(
        int(description[b"feature_count"]),
        ((batch["index"].to_numpy(), batch["weight"].to_numpy()) for batch in batches),
    )
    metadata = msgspec.json.decode(description[b"metadata"], type=ModelMetadata)
    return Model(weights, float(description[b"intercept"]), metadata)
