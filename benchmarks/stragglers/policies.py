"""The launcher of a local cluster with a simpler straggler policy, named by POLICY_VARIABLE.

wait: every worker completes its pass. fixed: every worker stops at the first measured budget.
Neither moves blocks away from slow workers; both still reassign the blocks of absent ones.
"""

import math
import os
import runpy
from unittest.mock import patch

from dualgap.cluster.local import LAUNCHER_MODULE
from dualgap.coordinator import attempt_runner, worker_pool
from dualgap.protocol.attempt import Attempt
from dualgap.protocol.pacing import Pacing

POLICY_VARIABLE = "STRAGGLER_POLICY"
record_passes = Pacing.record_passes


def record_first_passes(pacing: Pacing, seconds: dict[str, float], block_count: float) -> None:
    if pacing._seconds_per_block is None:
        record_passes(pacing, seconds, block_count)


NO_REBALANCING = [
    patch.object(Pacing, "update_speeds", lambda *_: []),
    patch.object(attempt_runner, "compute_revised_budget", lambda *_: math.inf),
    patch("dualgap.coordinator.backup_evaluation.MAX_BACKUP_SHARE", 0.0),
    patch.object(worker_pool, "compute_load_timeout_factor", lambda _: math.inf),
]
POLICIES = {
    "adaptive": [],
    "wait": [
        *NO_REBALANCING,
        patch.object(Pacing, "get_budget_seconds", lambda *_: math.inf),
        patch.object(Attempt, "is_worker_late", lambda *_: False),
    ],
    "fixed": [
        *NO_REBALANCING,
        patch.object(Pacing, "record_passes", record_first_passes),
        patch("dualgap.protocol.pacing.MIN_BUDGET_SHARE", 1.0),
    ],
}

if __name__ == "__main__":
    for change in POLICIES[os.environ[POLICY_VARIABLE]]:
        change.start()
    runpy.run_module(LAUNCHER_MODULE, run_name="__main__")
