"""A refresh whose new hour has a dictionary of its own, and weights far from their optimum."""

import pytest

from benchmarks.in_process import pack_blocks
from benchmarks.simulation import count_rounds
from dualgap.solver.kernels.threads import ONE_THREAD
from tests.solver.hourly_logs import create_hourly_job, generate_hour

HOUR_COUNT, HOUR_ROW_COUNT = 100, 5000


@pytest.mark.parametrize(
    ("l1", "has_values"), [(0.0, False), (0.0, True), (1.0, False)], ids=["l2", "values", "l1"]
)
def test_refresh_after_a_flash_sale_is_faster_than_the_cold_job_before_it(l1, has_values):
    hours = {hour: generate_hour(hour, HOUR_ROW_COUNT, 0, has_values) for hour in range(HOUR_COUNT)}
    blocks = pack_blocks(hours, ONE_THREAD)
    cold = create_hourly_job(hours, blocks, l1=l1)
    cold_count = count_rounds(cold, 30)
    sale = {HOUR_COUNT: generate_hour(HOUR_COUNT, HOUR_ROW_COUNT, 0.8, has_values)}
    blocks |= pack_blocks(sale, ONE_THREAD)
    warm = create_hourly_job(hours | sale, blocks, l1=l1, previous=cold)
    warm_count = count_rounds(warm, 30)
    assert warm_count < cold_count < 30
