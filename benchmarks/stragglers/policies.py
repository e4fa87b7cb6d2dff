"""The launcher of a local cluster with a simpler straggler policy, named by POLICY_VARIABLE.

wait: every worker completes its pass on an equal share. The blocks of absent workers still move.
"""

import math
import os
import runpy
from unittest.mock import patch

from dualgap.cluster.local import LAUNCHER_MODULE
from dualgap.scheduling import timing
from dualgap.scheduling.throughput import Throughput

POLICY_VARIABLE = "STRAGGLER_POLICY"
POLICIES = {
    "adaptive": [],
    "wait": [
        patch.object(Throughput, "compute_shares", lambda _, ids: dict.fromkeys(ids, 1.0)),
        patch.object(timing, "compute_time_limit", lambda *_: math.inf),
        patch.object(timing, "compute_final_limit", lambda *_: math.inf),
        patch.object(timing, "ROUNDS_PER_DEADLINE", 30),
    ],
}

if __name__ == "__main__":
    for change in POLICIES[os.environ[POLICY_VARIABLE]]:
        change.start()
    runpy.run_module(LAUNCHER_MODULE, run_name="__main__")
