"""How the opening accounts for interrupted passes.

A step's solution is the average of the workers' final local points, with the weights S_kj / S_j.
A worker that stops at progress_k has added only that part of the withheld step (see create_anchor),
so the solution must omit the share

    skipped_j = sum_k (1 - progress_k) * S_kj / S_j

of it. That part of v_j stays unresolved, and the next restart divides it among all workers.
Shares are integers, so their sum is exact in any order, and audits can replay the step.
"""

import numpy as np

from dualgap.kernels import compile_kernel
from dualgap.solver.anchor import Anchor
from dualgap.solver.arrays import Codes, Floats, Integers
from dualgap.solver.safety_factors import compute_safety_factor

# The precision of a scale code.
_SHARE_UNIT = 2.0**-14


@compile_kernel()
def compute_skipped_shares(codes: Codes, local_codes: Codes, progress: float) -> Integers:
    """Return one worker's term of skipped_j for each of its columns in a shard."""
    shares = np.zeros(len(codes), np.int64)
    for index in range(len(codes) if progress < 1.0 else 0):
        factor = compute_safety_factor(codes[index], local_codes[index], 0.0)
        shares[index] = np.rint((1.0 - progress) / (factor * _SHARE_UNIT))
    return shares


def compute_reached_center(anchor: Anchor, skipped_shares: Integers | None) -> Floats:
    """Return the center of the problem that the passes solved. anchor is from create_anchor."""
    if skipped_shares is None:
        return anchor.solution
    return anchor.solution + _SHARE_UNIT * skipped_shares * (anchor.center - anchor.solution)
