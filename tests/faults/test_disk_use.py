"""Disk use levels off at the default retention."""

import time

from tests.faults.client import wait_until
from tests.faults.injection import measure_directory_size
from tests.faults.scenario import COLLECTION_SECONDS

REPLICA_COUNT = 3
# Only the round histories of the last 500 jobs may accumulate.
ROUND_RECORD_SIZE = 1024
# The retained versions differ in the length of their chains of dual changes.
MAX_GROWTH_FACTOR = 1.25
# A server compacts a file once half of it is garbage, except for the file that it appends to.
OPEN_FILE_SIZE = 5 << 20


def test_disk_use_levels_off_over_twenty_jobs(open_launched_scenario, click_directory):
    with open_launched_scenario(worker_count=3) as scenario:
        cluster = scenario.cluster

        def measure_disk_use(*roles):
            directories = map(cluster.data_directories.get, cluster.list_nodes(*roles))
            return sum(map(measure_directory_size, directories))

        def get_stored_size():
            return scenario.client.get_status()["stored_byte_count"]

        def wait_for_stored_size(limit):
            wait_until(
                lambda: 0 < (get_stored_size() or 0) <= limit, f"at most {limit} stored bytes"
            )

        def run_jobs(indices):
            """Return the round count. Penalties differ, because equal blobs are stored once."""
            jobs = (scenario.certify_model(l2=f"{100 + index}/n") for index in indices)
            return sum(job["rounds"] for job in jobs)

        def is_compacted(stored_size):
            return measure_disk_use("server") <= 2 * stored_size + REPLICA_COUNT * OPEN_FILE_SIZE

        run_jobs(range(10))
        time.sleep(COLLECTION_SECONDS)
        # The baseline must not contain garbage. Rows are stored in far less than their .npz size.
        wait_for_stored_size(REPLICA_COUNT * measure_directory_size(click_directory) / 3)
        stored_size = wait_until(get_stored_size, "a storage scan")
        round_count = run_jobs(range(10, 20))
        limit = MAX_GROWTH_FACTOR * stored_size + REPLICA_COUNT * ROUND_RECORD_SIZE * round_count
        wait_for_stored_size(limit)
        wait_until(lambda: is_compacted(limit), "the compaction of the servers' files")
        # Blocks move between workers under load, so each may come to cache all rows once.
        assert measure_disk_use("worker", "coordinator") <= stored_size
        scenario.audit_head()
