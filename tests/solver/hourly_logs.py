"""Click logs with one partition for each hour, and jobs that have a block of each on a worker."""

import numpy as np
from scipy.special import expit

from benchmarks.in_process import InProcessJob
from dualgap.model.objective import Objective
from dualgap.rows.sparse_rows import Rows
from dualgap.rows.summary import merge_summaries, summarize_rows
from dualgap.solver.problem import create_problem

# The first field is the hour of day. The last id of each other field occurs only in a sale.
CARDINALITIES = np.array([24, 10, 100, 300, *[3000] * 8])
FIELD_STARTS, FEATURE_COUNT = CARDINALITIES.cumsum() - CARDINALITIES, int(CARDINALITIES.sum())
WEIGHTS = np.random.default_rng(0).normal(0, 0.3, FEATURE_COUNT)


def generate_hour(hour, row_count, sale_fraction=0.0, has_values=False):
    """The rows of a sale have two new ids, and five times the odds of a click."""
    random = np.random.default_rng([1, hour])
    ids = (CARDINALITIES ** random.random((row_count, len(CARDINALITIES)))).astype(np.int32) - 1
    is_sale = random.random(row_count) < sale_fraction
    margins = -3 + WEIGHTS[hour % 24] + WEIGHTS[ids + FIELD_STARTS][:, 1:].sum(axis=1)
    labels = random.random(row_count) < expit(margins + np.log(5) * is_sale)
    ids[:, 0], ids[is_sale, 1:3] = hour % 24, CARDINALITIES[1:3] - 1
    features = (ids + FIELD_STARTS).astype(np.int32)
    binary, valued = np.split(features, [4 if has_values else len(CARDINALITIES)], axis=1)
    offsets = np.arange(row_count + 1)
    return Rows(
        *(offsets * binary.shape[1], binary.ravel()),
        *(offsets * valued.shape[1], valued.ravel(), np.full(valued.size, 0.75)),
        *(labels.astype(np.float64), np.ones(row_count)),
    )


def create_hourly_job(hours, packed_blocks, loss="logistic", l1=0.0, l2=10.0, **options):
    """The penalties are in sum-loss units. options are those of InProcessJob."""
    summary = merge_summaries(map(summarize_rows, hours.values()))
    objective = Objective(loss, l1 / summary.row_count, l2 / summary.row_count, True)
    previous = options["previous"].problem if "previous" in options else None
    problem = create_problem(objective, "anchored", 1e-4, summary, FEATURE_COUNT, 1, previous)
    return InProcessJob(problem, hours, [list(hours)], packed_blocks=packed_blocks, **options)
