"""Applies a model to files, which are read with the model's feature specification."""

from collections.abc import Iterator, Sequence
from functools import partial
from importlib import import_module

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from dualgap.files.listing import iterate_unmoved_files, list_partition_states
from dualgap.files.locations import AnyLocation, list_locations
from dualgap.formats.readers import open_source, read_source
from dualgap.formats.source import Source
from dualgap.migrations.hashing.legacy_keys import validate_column_spellings
from dualgap.model.linear_model import Model
from dualgap.runtime.fork_locks import delay_forks_during_first_call
from dualgap.runtime.parallel import count_cores
from dualgap.schema.specification import ReadOptions


def predict_files(
    paths: AnyLocation | Sequence[AnyLocation], model: Model, options: ReadOptions | None = None
) -> Iterator[NDArray[np.float64]]:
    """Yield one prediction per row, in order. Labels and row weights are optional and unused."""
    for source in open_sources(paths, model, options):
        for rows in read_source(source, count_cores()):
            yield model.predict(rows)


def open_sources(
    paths: AnyLocation | Sequence[AnyLocation], model: Model, options: ReadOptions | None
) -> Iterator[Source]:
    """Open the files for reading without labels, with the feature specification of model."""
    _import_lazy_modules()
    options = options or ReadOptions()
    specification = model.metadata.specification
    files = list_partition_states(list_locations(paths), keep_duplicates=True)
    # Opening every file first refuses a mismatch before there is any output.
    sources = [open_source(path, options, specification, needs_labels=False) for path, _ in files]
    for source, _ in zip(sources, iterate_unmoved_files(files), strict=True):
        source.validate_columns = partial(
            validate_column_spellings, model=model, options=source.request.options
        )
        yield source


@delay_forks_during_first_call
def _import_lazy_modules() -> None:
    """Import what the readers' libraries would import on first use, without any wait for input."""
    for name in "encodings.cp437", "encodings.utf_16", "numpy.ma", "pyarrow.fs":
        import_module(name)
    pa.array([""]).to_numpy(zero_copy_only=False)  # Imports pandas if it is installed.
