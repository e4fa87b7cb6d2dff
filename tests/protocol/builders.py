"""Minimal records for protocol tests."""

import numpy as np
import scipy.optimize

from dualgap.solver.certificate.row_sums import SUM_COUNT
from dualgap.solver.parameters import WorkerReport
from dualgap.storage.blob_client import BlobRange
from dualgap.training.attempt import list_states
from dualgap.training.manifest import DualGroup
from dualgap.training.messages import WorkerResult

ATTEMPT_ID = (2, 5)
BASE = "base"


def create_group(state, block_ids):
    chain = () if state is None else (BlobRange("blob", 0, 1, state),)
    return DualGroup("worker", chain, tuple(block_ids))


def create_report(groups=(), attempt_id=ATTEMPT_ID, base=BASE, block_values=None):
    """block_values maps a block id to the value of each of its objective sums."""
    block_values = block_values or {}
    return WorkerResult(
        attempt_id=attempt_id,
        base=base,
        starting_states=list_states(groups),
        staged_group=None,
        report=WorkerReport(1, 1, (sum(block_values.values()),) * SUM_COUNT),
        evaluated_block_ids=tuple(block_values),
    )


def run_steps(steps, between_steps=lambda: None):
    try:
        while True:
            next(steps)
            between_steps()
    except StopIteration as stop:
        return stop.value


def compute_constant_loss(loss, labels, offsets, weights, fit_intercept):
    def compute_loss(intercept):
        margins = (2 * labels - 1) * (offsets + intercept)
        losses = np.logaddexp(0, -margins) if loss == "logistic" else np.maximum(0, 1 - margins)
        return np.average(losses, weights=weights)

    return scipy.optimize.minimize_scalar(compute_loss).fun if fit_intercept else compute_loss(0)
