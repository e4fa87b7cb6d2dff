"""Imports a DataFrame or an Arrow stream through a Parquet file, which parser processes read."""

import dataclasses
import tempfile
from collections.abc import Callable, Iterator, Mapping, Sequence, Sized
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
from msgspec.structs import replace

from dualgap.client.datasets.dataset_reader import find_dataset
from dualgap.client.datasets.imports import ImportOptions, import_sources
from dualgap.client.datasets.local_sources import LocalFiles
from dualgap.client.datasets.sources import Listing
from dualgap.client.session.connection import Connection
from dualgap.errors import InvalidInputError
from dualgap.formats.tables.cells import CONVERSION_ERRORS
from dualgap.formats.tables.frame_batches import read_frame
from dualgap.protocol.import_decision import ImportResult
from dualgap.protocol.records import FilePath, Partition
from dualgap.schema.specification import FeatureSpecification, ReadOptions

ROW_GROUP_ROW_COUNT = 2**17
DEFAULT_NAME = "table"


@contextmanager
def save_frame(
    table: Any, name: str | None, get_specification: Callable[[], FeatureSpecification]
) -> Iterator[Path]:
    """Yield a temporary file with the rows of table. Errors have name instead of its path."""
    name = name or DEFAULT_NAME
    if not (isinstance(table, Mapping) or hasattr(table, "__arrow_c_stream__")):
        raise InvalidInputError(
            f"table has the type {type(table).__name__}; expected a DataFrame, a dict of columns, "
            "an Arrow table or stream, or a Delta Lake or Iceberg table or its path"
        )
    with tempfile.TemporaryDirectory(prefix="dualgap-") as directory:
        path = Path(directory, "table.parquet")
        try:
            _write_stream(read_frame(table, get_specification), path)
            if not (isinstance(table, Sized) or pq.read_metadata(path).num_rows):
                raise InvalidInputError(
                    "the stream has no rows. If an earlier call has consumed it, pass a new one"
                )
        except CONVERSION_ERRORS as error:
            raise InvalidInputError(f"{name} is invalid: {error}") from error
        try:
            yield path
        except InvalidInputError as error:
            raise type(error)(str(error).replace(str(path), name)) from None


def _write_stream(reader: Any, path: Path) -> None:
    """Hold at most one row group and one batch."""
    with pq.ParquetWriter(
        path, reader.schema, compression="none", use_dictionary=False, write_statistics=False
    ) as writer:
        batches, row_count = [], 0
        for batch in reader:
            batches.append(batch)
            if (row_count := row_count + len(batch)) >= ROW_GROUP_ROW_COUNT:
                writer.write_table(pa.Table.from_batches(batches), ROW_GROUP_ROW_COUNT)
                batches, row_count = [], 0
        if row_count:
            writer.write_table(pa.Table.from_batches(batches))


async def read_specification(connection: Connection, dataset: str) -> FeatureSpecification:
    record = await find_dataset(connection, dataset)
    return record.specification if record else FeatureSpecification()


async def import_frame(
    connection: Connection,
    dataset: str,
    path: Path,
    name: str | None,
    read_options: ReadOptions,
    options: ImportOptions,
) -> ImportResult:
    """Without a name, its partition has no paths, like that of a matrix."""
    files = LocalFiles(read_options)

    async def list_sources(
        specification: FeatureSpecification | None, _keys: frozenset[int], _: Sequence[Partition]
    ) -> Listing:
        specification = specification or read_options.dataset_specification
        await files.describe_files(
            [path], replace(read_options, dataset_specification=specification)
        )
        (source,) = files.create_listing(connection.blobs).sources
        description = replace(source.description, name=name or DEFAULT_NAME)
        paths = (FilePath(name, content_digest=description.content_digest),) if name else ()
        return Listing(
            [dataclasses.replace(source, description=description, paths=paths, file_keys=())]
        )

    try:
        return await import_sources(connection, dataset, list_sources, options)
    finally:
        await files.close()
