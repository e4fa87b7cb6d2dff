"""One recorded run: a cluster, 100 readers in a separate process, and a client that writes."""

import contextlib
import itertools
import subprocess
import sys
import time
from collections.abc import Collection, Iterator, Sequence
from pathlib import Path
from typing import Any

from tests.faults.checker import check_history
from tests.faults.checks.reads import RETAINED_VERSION_COUNT
from tests.faults.checks.report import Report
from tests.faults.client import PROGRESS_TIMEOUT, RecordedClient, require_success, wait_until
from tests.faults.clusters import BOUND_TO_PARENT, Cluster
from tests.faults.history import Event, HistoryWriter, load_history
from tests.faults.reference import list_partitions

REPOSITORY_DIRECTORY = Path(__file__).parents[2]
DATASET = "clicks"
# Unreferenced blobs are kept for 15 s, and a scan starts about every 3 s.
COLLECTION_SECONDS = 22
CERTIFIABLE_OPTIONS = {"l2": "10/n", "gap": 1e-4}
MAX_CERTIFIABLE_ROUNDS = 20
# The small penalty keeps the updates large, so that a lost or repeated one changes the audit.
# Rounding keeps the gap above 1.5e-12, and a job with a target below 6e-13 ends as unreachable.
ENDLESS_OPTIONS = {"l2": "0.001/n", "gap": 1e-12, "max_rounds": 1_000_000}
# With the smaller penalty, textbook CoCoA+ would publish no version for 200 rounds instead of 60.
COCOA_OPTIONS = {"method": "cocoa+", "l2": "0.01/n"}


class Scenario:
    def __init__(self, cluster: Cluster, data_directory: Path, directory: Path, model: str) -> None:
        self.cluster = cluster
        self.model = model
        self.datasets = {DATASET: data_directory}
        self._writer = HistoryWriter(directory)
        self.client = self._connect_client(list(cluster.urls.values()))
        self._job_counter = itertools.count(1)

    @contextlib.contextmanager
    def run_readers(self, *options: str) -> Iterator[None]:
        command = [*BOUND_TO_PARENT, sys.executable, "-m", "tests.faults", "record", *options]
        command += [*self.client.cluster_arguments, "--model", self.model]
        command += ["--history", str(self.client.writer.directory)]
        with subprocess.Popen(command, cwd=REPOSITORY_DIRECTORY, stdout=subprocess.PIPE) as process:
            try:
                assert process.stdout.readline() == b"recording\n"
                yield
                process.terminate()
                assert process.wait(PROGRESS_TIMEOUT) == 0
            finally:
                process.kill()

    def check_history(self, use_optimum: bool = True) -> Report:
        history = load_history(self.client.writer.directory)
        return check_history(history, self.datasets, use_optimum, MAX_CERTIFIABLE_ROUNDS)

    def import_dataset(self) -> None:
        require_success(self.client.import_files(DATASET, list_partitions(self.datasets[DATASET])))

    def create_job_id(self) -> str:
        return f"{self.model}-{next(self._job_counter)}"

    def submit_job(self, dataset: str = DATASET, **options: object) -> str:
        job_id = self.create_job_id()
        require_success(self.client.submit_job(job_id, self.model, dataset, **options))
        return job_id

    def certify_model(self, dataset: str = DATASET, **options: object) -> dict[str, Any]:
        return self.wait_for_certificate(self.submit_job(dataset, **CERTIFIABLE_OPTIONS | options))

    def wait_for_certificate(self, job_id: str) -> dict[str, Any]:
        job = self.client.wait_for_job(job_id)
        assert job["state"] == "certified", job["reason"]
        require_success(self.client.download_model(self.model, job["version"]))
        return job

    @contextlib.contextmanager
    def run_endless_job(self, **options: object) -> Iterator[str]:
        """Train during the context, and audit afterwards.

        The dual aggregate accumulates all updates of a job, so one audit covers all its rounds.
        """
        job_id = self.submit_job(**ENDLESS_OPTIONS | options)
        self.wait_for_all_workers()
        yield job_id
        self.wait_for_rounds()
        assert require_success(self.client.cancel_job(job_id))["state"] == "cancelled"
        self.audit_head()

    def audit_head(self) -> None:
        require_success(self.client.audit_version(self.model, self.get_head()["version"]))

    def get_head(self) -> dict[str, Any]:
        event = self.client.read_version(self.model)
        return {"version": 0} if event.status == 404 else require_success(event)

    def get_max_committed_version(self) -> int:
        """The model that was committed last can still become the next version."""
        return self.get_head()["version"] + 1

    def wait_for_rounds(self, round_count: int = 3) -> None:
        number = self.get_max_committed_version() + round_count
        wait_until(lambda: self.get_head()["version"] >= number, f"version {number}")

    def wait_for_all_workers(self) -> None:
        """Wait for a new version that includes every worker."""
        number, count = self.get_max_committed_version(), len(self.cluster.list_nodes("worker"))

        def is_complete() -> bool:
            head = self.get_head()
            return head["version"] > number and head["included_workers"] == count

        wait_until(is_complete, f"a version with included_workers={count}")

    def get_leader(self) -> str:
        return self.client.get_status()["leader"]

    def create_client(self, first_coordinator: str) -> RecordedClient:
        urls = sorted(self.client.urls, key=self.cluster.urls[first_coordinator].__ne__)
        return self._connect_client(urls)

    def _connect_client(self, urls: Sequence[str]) -> RecordedClient:
        return RecordedClient(urls, self._writer, tls_directory=self.cluster.operator_credential)

    def wait_for_other_leader(self, previous: str) -> None:
        """Also direct later requests to another coordinator, because previous may not answer."""
        urls = [url for node_id, url in self.cluster.urls.items() if node_id != previous]
        get_status = self._connect_client(urls).get_status
        leaders = wait_until(lambda: {get_status()["leader"]} - {previous}, "another leader")
        self.client = self.create_client(leaders.pop())

    def wait_for_refusal(self, coordinator: str) -> None:
        """Require that a coordinator without a quorum refuses a read."""
        path = f"/v1/models/{self.model}/versions/latest"
        request = {"model": self.model, "selector": "latest"}
        status = wait_until(
            lambda: self.create_client(coordinator).send_once("read", "GET", path, request).status,
            f"a response of {coordinator}",
        )
        assert status == 503

    def get_nodes(self) -> dict[str, dict[str, Any]]:
        return {node["node_id"]: node for node in self.client.get_status()["nodes"]}

    def wait_for_live_nodes(self) -> None:
        expected = set(self.cluster.list_nodes("coordinator", "server", "worker"))
        wait_until(
            lambda: {key for key, node in self.get_nodes().items() if node["is_live"]} >= expected,
            "heartbeats of all nodes",
        )

    def wait_for_repair(self) -> None:
        """Do what the manual says: wait until no blob is reported as under-replicated."""

        def get_repaired_status() -> dict[str, Any] | None:
            status = self.client.get_status()
            return status if status["under_replicated_blob_count"] == 0 else None

        assert wait_until(get_repaired_status, "three replicas")["missing_blob_count"] == 0

    def wait_for_complete_round(self, absent_nodes: Collection[str]) -> None:
        """Wait until absent_nodes own no block and a later version has a gap, which needs all."""
        wait_until(
            lambda: (
                not any(
                    node["block_count"]
                    for key, node in self.get_nodes().items()
                    if key in absent_nodes
                )
            ),
            f"the eviction of {absent_nodes}",
        )
        first_number = self.get_max_committed_version() + 1

        def has_gap() -> bool:
            number = self.get_head()["version"] - 1
            if number < first_number:
                return False
            event = self.client.read_version(self.model, number)
            if event.status == 410:  # Further rounds were committed between the two reads.
                assert self.get_head()["version"] >= number + RETAINED_VERSION_COUNT
                return False
            return require_success(event)["gap"] is not None

        wait_until(has_gap, "a version that the surviving workers evaluated completely")
        self.client.get_status()  # The checker needs a sample of this state.

    @contextlib.contextmanager
    def record_fault(self, kind: str, node_ids: Collection[str]) -> Iterator[None]:
        """Record that the body of the context injects a fault."""
        start_time = time.monotonic()
        yield
        request = {"nodes": list(node_ids)}
        self.client.writer.write_event(Event(kind, "test", start_time, time.monotonic(), request))
