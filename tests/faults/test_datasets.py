"""Several clients change one dataset at once, while coordinators fail."""

import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import PurePath

import pytest

from dualgap import Client
from dualgap.errors import NotFoundError, UnavailableError
from tests.faults.checks.datasets import is_linearizable
from tests.faults.client import wait_until
from tests.faults.history import Event
from tests.faults.random_faults import inject_fault

CLIENT_COUNT = 3
FILE_NAMES = [f"part-{index}.svm" for index in range(5)]
# Bounds the checker's search.
CHANGES_PER_DATASET = 15


def list_names(*groups):
    return [PurePath(partition.name).name for group in groups for partition in group]


def send_call(client, directory, dataset, operation, files=(), count=None):
    """Return the names that a read has seen, or that a change has added or deleted."""
    if operation == "read":
        return list_names(client.get_dataset(dataset).partitions)
    if not files:
        return sorted(list_names(client.delete_partitions(dataset, keep_last=count).deleted))
    paths = [directory / name for name in files]
    result = client.import_files(dataset, paths, replace=operation == "replace")
    return sorted(list_names(result.added, result.deleted))


def choose_change(generator):
    operation = generator.choice(["import", "import", "replace", "keep_last", "delete"])
    if operation in ("import", "replace"):
        return {"operation": operation, "files": sorted(generator.sample(FILE_NAMES, 3))}
    return {"operation": operation} | ({"count": 2} if operation == "keep_last" else {})


def test_concurrent_changes_of_a_dataset_are_linearizable(open_proxied_scenario, tmp_path):
    for index, name in enumerate(FILE_NAMES):
        (tmp_path / name).write_text(f"1 {index}:1\n0 9:1\n")
    stop_event, counter, statuses = threading.Event(), itertools.count(), []

    def record_call(client, request):
        start_time = time.monotonic()
        try:
            status, response = 0, send_call(client, tmp_path, **request)
        except (NotFoundError, UnavailableError) as error:
            status, response = error.exit_status, str(error)
        scenario.client.writer.write_event(
            Event("dataset_call", "client", start_time, time.monotonic(), request, status, response)
        )
        return status

    def run_client(index):
        """A client has only one coordinator, so that it abandons requests during a fault."""
        generator = random.Random(index)
        with Client(scenario.client.urls[index], retry_timeout=2) as client:
            while not stop_event.is_set():
                dataset = {"dataset": f"shared-{next(counter) // CHANGES_PER_DATASET}"}
                statuses.append(record_call(client, dataset | choose_change(generator)))
                record_call(client, dataset | {"operation": "read"})

    def wait_for_changes(status, count):
        count += statuses.count(status)
        wait_until(lambda: statuses.count(status) >= count or any(item.done() for item in futures))

    with open_proxied_scenario() as scenario, ThreadPoolExecutor(CLIENT_COUNT) as executor:
        futures = [executor.submit(run_client, index) for index in range(CLIENT_COUNT)]
        try:
            for kind, is_leader in ("pause", False), ("pause", True), ("kill", True):
                wait_for_changes(0, 20)
                leader = scenario.get_leader()
                node_id = leader if is_leader else min(scenario.cluster.urls.keys() - {leader})
                with inject_fault(scenario, kind, node_id, "server"):
                    wait_for_changes(4, 1)
                    wait_for_changes(0, 10)
            wait_for_changes(0, 20)
        finally:
            stop_event.set()
        for future in futures:
            future.result()
        scenario.certify_model()
        scenario.audit_head()


@pytest.mark.parametrize(("names", "is_valid"), [(["b"], False), ([], True)])
def test_checker_notices_an_import_of_only_some_files(names, is_valid):
    calls = [
        (0, 1, {"operation": "import", "files": ["a"]}, 0, ["a"]),
        (2, 5, {"operation": "import", "files": ["a", "b"]}, 0, ["b"]),
        (3, 4, {"operation": "delete"}, 4, "unavailable"),
        (6, 7, {"operation": "read"}, 0, names),
    ]
    assert is_linearizable([Event("dataset_call", "client", *call) for call in calls]) == is_valid
