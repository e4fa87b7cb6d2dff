"""The time left of a job whose first gaps are about as large as its objective."""

import pytest

from dualgap.protocol.records import Job, JobOptions, RoundRecord, Version
from dualgap.protocol.views import estimate_job_seconds_left

ROUND_SECONDS, TARGET_GAP, MIN_OBJECTIVE = 30.0, 1e-4, 0.1034
# These are of logistic loss with L1 on 4e9 rows, whose dual bound stayed at 1.5e-5.
FIRST_OBJECTIVES = [0.11370, 0.10432, 0.10374, 0.10363, 0.10356, 0.10351, 0.10350, 0.10348]


def estimate_seconds(bounds):
    """bounds has the primal and the dual bound of each round."""
    options = JobOptions("job", "model", ("rows",), gap=TARGET_GAP)
    job = Job(options, "", 0.0, 1, None, "running", round_count=len(bounds))
    rounds = []
    for number, (primal, dual) in enumerate(bounds, 1):
        fields = "model", number, "job", number, "", TARGET_GAP, 1.0, 1, 0.0
        version = Version(*fields, gap=primal - dual, primal=primal, dual=dual)
        phases = {"workers": ROUND_SECONDS}
        rounds.append(RoundRecord(number, 0.0, 0, 1.0, 1, phases, {}, (), 0, version))
    return estimate_job_seconds_left(job, rounds, ROUND_SECONDS * len(bounds))


def test_falling_objective_without_a_dual_bound_gives_no_time_left():
    assert estimate_seconds([(primal, 1.5e-5) for primal in FIRST_OBJECTIVES]) is None


def test_time_left_has_the_rate_of_the_rounds_with_a_dual_bound():
    bounds = [(primal, 1.5e-5) for primal in FIRST_OBJECTIVES]
    bounds += [(MIN_OBJECTIVE, MIN_OBJECTIVE - gap) for gap in (256e-4, 64e-4, 16e-4)]
    assert estimate_seconds(bounds) == pytest.approx(2 * ROUND_SECONDS)
