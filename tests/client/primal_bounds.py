"""Compares a version's primal with the objective of its weights."""

import math

from dualgap.checkpoints.committed_state import find_manifest


def read_manifest_and_plan(client, version):
    async def read_records():
        async with client._connection.track_servers():
            return await find_manifest(client._connection.blobs, version.manifest)

    return client._run_coroutine(read_records())


def require_tight_primal(
    client, version, objective, tolerance=1e-9, curvature=0.25, max_gap_fraction=0.01
):
    """They are equal, unless a calibration has changed the intercept after the last evaluation.

    The primal is then a bound, which exceeds the objective in the third order of that change.
    curvature is at least the mean second derivative of the loss at the version's weights.
    """
    step = read_manifest_and_plan(client, version)[0].step
    change = abs(step.intercept_change) if step else 0.0
    max_excess = 2 * (math.sinh(change) - change) * math.exp(change) * curvature
    max_excess = min(max_excess, max_gap_fraction * version.target_gap)
    excess = version.primal - objective
    assert -tolerance <= excess <= tolerance + max_excess, f"{excess=}, {max_excess=}, {change=}"
