"""A fixed set of seeds, and the guarantee that a seed reproduces its run."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from tests.simulation.runner import Simulation
from tests.simulation.scenario import FAULT_KINDS, REPLICATED_FAULT_KINDS, generate_scenario

SEEDS = range(150)


@pytest.mark.parametrize("seed", SEEDS)
def test_promises_hold(seed):
    Simulation(generate_scenario(seed)).run_scenario()


@pytest.mark.parametrize("kind", FAULT_KINDS + REPLICATED_FAULT_KINDS)
def test_seeds_include_fault(kind):
    assert sum(generate_scenario(seed).has_fault(kind) for seed in SEEDS) >= 5


def test_requests_are_identical_in_another_process():
    """The other process has another string hash function, and runs the seeds in another order."""
    seed_count, expected_hash = 12, 0
    for seed in reversed(range(seed_count)):
        simulation = Simulation(generate_scenario(seed))
        simulation.run_scenario()
        expected_hash ^= simulation.cluster.bus.trace_hash.intdigest()
    output = subprocess.check_output(
        [sys.executable, "-m", "tests.simulation", "0", f"--count={seed_count}", "--processes=1"],
        cwd=Path(__file__).parents[2],
        env=os.environ | {"PYTHONHASHSEED": "1"},
        text=True,
    )
    assert int(re.search(r"trace_hash=(\w+)", output)[1], 16) == expected_hash
