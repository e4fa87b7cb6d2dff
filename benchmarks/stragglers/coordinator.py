"""Runs a coordinator with a simpler straggler policy, to compare the product's policy with it.

    python -m benchmarks.stragglers.coordinator wait|fixed [options of dualgap coordinator]

wait: every worker completes its pass. fixed: the solve budget stays at its first measured value.
Neither moves blocks away from slow workers; both still reassign the blocks of absent ones.
"""

import math
import sys
from unittest.mock import patch

from dualgap.cli.main import main
from dualgap.coordinator import worker_pool
from dualgap.protocol.attempt import Attempt
from dualgap.protocol.pacing import Pacing

record_passes = Pacing.record_passes


def record_first_passes(pacing: Pacing, seconds: dict[str, float], block_count: float) -> None:
    if pacing._seconds_per_block is None:
        record_passes(pacing, seconds, block_count)


POLICIES = {
    "wait": [
        patch.object(Pacing, "get_budget_seconds", lambda *_: math.inf),
        patch.object(Attempt, "is_worker_late", lambda *_: False),
    ],
    "fixed": [patch.object(Pacing, "record_passes", record_first_passes)],
}

if __name__ == "__main__":
    patch.object(Pacing, "update_speeds", lambda *_: []).start()
    patch.object(worker_pool, "compute_load_timeout_factor", lambda _: math.inf).start()
    for change in POLICIES[sys.argv[1]]:
        change.start()
    sys.exit(main(["coordinator", *sys.argv[2:]]))
