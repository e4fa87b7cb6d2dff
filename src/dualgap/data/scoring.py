"""Applies a model to files, which are read with the model's feature specification."""

from collections.abc import Iterator, Sequence
from functools import partial
from itertools import islice

import numpy as np
from numpy.typing import NDArray

from dualgap.data.legacy_keys import validate_column_spellings
from dualgap.data.locations import AnyLocation, list_locations
from dualgap.data.model_file import Model
from dualgap.data.parallel import count_cores
from dualgap.data.readers import list_partition_files, open_source, read_source
from dualgap.data.specification import ReadOptions
from dualgap.data.trained_keys import has_trained_cells
from dualgap.fork_locks import delay_forks_during_first_call


def predict_files(
    paths: AnyLocation | Sequence[AnyLocation], model: Model, options: ReadOptions | None = None
) -> Iterator[NDArray[np.float64]]:
    """Yield one prediction per row, in order. Labels and row weights are optional and unused."""
    batches = _predict_batches(paths, model, options or ReadOptions())
    yield from _read_first_batch(batches)
    yield from batches


@delay_forks_during_first_call
def _read_first_batch(batches: Iterator[NDArray[np.float64]]) -> list[NDArray[np.float64]]:
    return list(islice(batches, 1))


def _predict_batches(
    paths: AnyLocation | Sequence[AnyLocation], model: Model, options: ReadOptions
) -> Iterator[NDArray[np.float64]]:
    specification = model.metadata.specification
    # Opening every file first refuses a mismatch before there is any output.
    sources = [
        open_source(
            path,
            options,
            specification,
            needs_labels=False,
            has_trained_cells=partial(has_trained_cells, model=model),
        )
        for path in list_partition_files(list_locations(paths), keep_duplicates=True)
    ]
    for source in sources:
        source.validate_columns = partial(
            validate_column_spellings, model=model, options=source.request.options
        )
        for rows in read_source(source, count_cores()):
            yield model.predict(rows)
