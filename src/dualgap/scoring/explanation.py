"""Lists the largest weights that occur in files, with the columns and values that have them.

One pass suffices: an index among the largest of all rows is among the largest of every subset of
the rows that contains it, so its counts are never discarded.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from functools import partial
from typing import Any

import numpy as np

from dualgap.errors import InvalidInputError
from dualgap.files.locations import AnyLocation
from dualgap.formats.readers import MAX_THREAD_COUNT, read_batches
from dualgap.formats.source import Batch
from dualgap.formats.tables.feature_names import FeatureName, count_features
from dualgap.model.linear_model import Model
from dualgap.runtime.parallel import count_cores, run_in_order
from dualgap.schema.specification import ReadOptions
from dualgap.scoring.file_scoring import open_sources

DEFAULT_TOP_COUNT = 20
MAX_LISTED_COLLISION_COUNT = 10
CACHED_NAMES_PER_WEIGHT = 100


def explain_files(
    paths: AnyLocation | Sequence[AnyLocation],
    model: Model,
    options: ReadOptions | None = None,
    top: int = DEFAULT_TOP_COUNT,
) -> list[dict[str, Any]]:
    """Describe the top nonzero weights that the files use, in descending order of magnitude."""
    if top < 1:
        raise InvalidInputError(f"top is {top}; expected at least 1")
    specification, thread_count = model.metadata.specification, min(count_cores(), MAX_THREAD_COUNT)
    model.sparse_weights.prepare_scoring()
    row_counts = defaultdict[int, Counter[FeatureName]](Counter)
    name_cache: dict[int, FeatureName] = {}
    # It only rises, so a thread that reads an old value merely counts more features.
    min_magnitude = np.nextafter(0, 1)

    def count_batch(batch: Batch) -> Iterable[tuple[int, FeatureName, int]]:
        indices = np.concatenate([batch.rows.binary_indices, batch.rows.valued_indices])
        indices = indices[abs(model.sparse_weights.take(indices)) >= min_magnitude]
        indices, counts = np.unique(indices, return_counts=True)
        largest = np.argsort(-abs(model.sparse_weights.take(indices)), kind="stable")[:top]
        if batch.cells and len(largest):
            return list(count_features(*batch.cells, specification, indices[largest], name_cache))
        return [(int(indices[rank]), FeatureName(), int(counts[rank])) for rank in largest]

    for source in open_sources(paths, model, options):
        source.keeps_cells = True
        tasks = (partial(count_batch, batch) for batch in read_batches(source, thread_count))
        for features in run_in_order(tasks, thread_count):
            for index, name, row_count in features:
                row_counts[index][name] += row_count
            if len(name_cache) > CACHED_NAMES_PER_WEIGHT * top:
                name_cache.clear()
            ranking = _rank_weights(row_counts, model)
            for index, _ in ranking[top:]:
                del row_counts[index]
            if len(ranking) >= top:
                min_magnitude = np.abs(ranking[top - 1][1])
    return [
        _describe_weight(index + specification.index_base, weight, row_counts[index])
        for index, weight in _rank_weights(row_counts, model)
    ]


def _rank_weights(indices: Iterable[int], model: Model) -> list[tuple[int, float]]:
    features = np.fromiter(indices, np.int64)
    weights = model.sparse_weights.take(features)
    order = np.lexsort((features, -abs(weights)))
    return list(zip(features[order].tolist(), weights[order].tolist(), strict=True))


def _describe_weight(index: int, weight: float, row_counts: Counter[FeatureName]) -> dict[str, Any]:
    most_frequent, *others = (
        {
            "column": ",".join(name.columns) if name.columns else None,
            "value": ",".join(name.values) if name.values else None,
            "row_count": row_counts[name],
        }
        for name in sorted(row_counts, key=lambda name: (-row_counts[name], name))
    )
    return most_frequent | {
        "index": index,
        "weight": weight,
        "collision_count": len(others),
        "collisions": others[:MAX_LISTED_COLLISION_COUNT],
    }
