"""Runs one scenario: start the cluster, inject faults under a workload, then require recovery."""

import asyncio
import contextlib
import logging
import warnings
from collections import Counter
from unittest import mock

from dualgap.protocol import api
from dualgap.runtime.concurrency import gather_results
from tests.simulation.client import CheckedClient
from tests.simulation.cluster import Cluster
from tests.simulation.faults import FaultInjector
from tests.simulation.history import History
from tests.simulation.replicas import get_index_entries
from tests.simulation.violations import Violation
from tests.simulation.workload import Workload

# Virtual seconds. The longest timeout that a lost message can leave a node waiting for is 60 s.
RECOVERY_TIMEOUT = 90.0
POLL_SECONDS = 0.1


class LogHandler(logging.Handler):
    """Turns a logged exception into a violation, and prints every record if is_verbose."""

    def __init__(self, scheduler, is_verbose):
        super().__init__()
        self._scheduler = scheduler
        self._is_verbose = is_verbose

    def emit(self, record):
        scheduler = self._scheduler
        line = f"{asyncio.get_running_loop().name} {record.getMessage()}"
        if self._is_verbose:
            print(f"{scheduler.time:8.4f} {line}")

        def raise_violation():
            raise Violation("exception", f"{line}: {record.exc_info[1]!r}") from record.exc_info[1]

        if record.exc_info:
            scheduler.schedule_event(scheduler.control_loop, 0.0, raise_violation)


class Simulation:
    def __init__(self, scenario):
        self.cluster = cluster = Cluster(scenario)
        self.history = History(cluster)
        self.client = CheckedClient(cluster, self.history)
        self._workload = Workload(cluster, self.history, self.client)
        self.injector = FaultInjector(cluster, self.history, self.client)

    def run_scenario(self, inject_faults=None, is_verbose=False):
        """Raise Violation if a check fails. inject_faults replaces the scenario's faults."""
        scheduler, logger = self.cluster.scheduler, logging.getLogger("dualgap")
        with contextlib.ExitStack() as stack:
            for name, value in self.cluster.scenario.constants.items():
                stack.enter_context(mock.patch(f"dualgap.{name}", value))
            handlers = [LogHandler(scheduler, is_verbose)]
            stack.enter_context(mock.patch.multiple(logger, handlers=handlers, propagate=False))
            stack.callback(logger.setLevel, logger.level)
            logger.setLevel(logging.DEBUG if is_verbose else logging.ERROR)
            stack.enter_context(warnings.catch_warnings())
            warnings.filterwarnings("ignore", "coroutine .* was never awaited")
            try:
                scheduler.run_coroutine(
                    self._run_phases(inject_faults or self.injector.inject_faults)
                )
            except BaseExceptionGroup as group:
                raise _get_first_error(group) from None

    def count_events(self):
        """Return what the simulation exercised."""
        state = self.history.states[-1]
        counts = Counter(
            virtual_seconds=round(self.cluster.scheduler.time),
            commits=state.root.sequence,
            leader_changes=max(0, state.root.epoch - 1),
            audited_versions=len(self.history.rounds.models),
            checked_replies=self.client.reply_count,
            warm_starts=sum(job.warm_start_version is not None for job in state.jobs),
        )
        counts.update(
            selections=sum(job.options.has_selection for job in state.jobs),
            validated_candidates=sum(job.candidate_index for job in state.jobs),
            waiting_jobs=sum(job.queued_seconds > 0 for job in state.jobs),
        )
        counts.update(f"jobs_{job.state}" for job in state.jobs)
        counts.update(f"fault_{kind}" for kind in self.injector.fault_counts.elements())
        return counts

    async def _run_phases(self, inject_faults):
        cluster, client = self.cluster, self.client
        for machine in cluster.machines.values():
            machine.end_outage()
        await require_progress("the first election", wait_until(cluster.list_leaders))
        client.network.cluster_tag = cluster.list_leaders()[0].node.context.network.cluster_tag
        async with asyncio.TaskGroup() as tasks:
            polls = map(self._workload.poll_coordinator, client.addresses)
            readers = [tasks.create_task(poll) for poll in polls]
            readers.append(tasks.create_task(self._workload.probe_deposed_leaders()))
            activities = tasks.create_task(self._workload.run_activities())
            await require_progress("the fault schedule", inject_faults())
            await require_progress("the workload", activities)
            await require_progress("replica repair", wait_until(self._is_fully_replicated))
            reads = (client.send_request(api.ListJobs(), address) for address in client.addresses)
            await require_progress("a read on every coordinator", gather_results(reads))
            for reader in readers:
                reader.cancel()
        if cluster.scenario.deletes_everything:
            await require_progress("the deletions", self._workload.delete_everything())
            await require_progress("garbage collection", wait_until(self._has_erased_rows))

    def _has_erased_rows(self):
        """Tell whether no running server or worker has a segment that any state has referenced."""
        segments = {
            digest
            for state in self.history.states[1:]
            for digest, description in state.references.items()
            if description in ("segment", "duals")
        }
        stored = [get_index_entries(item) or () for item in self.cluster.list_machines("server")]
        for worker in self.cluster.list_machines("worker"):
            stored.append([name.partition(".")[0] for name in worker.disks[0].list_files()])
        return all(map(segments.isdisjoint, stored))

    def _is_fully_replicated(self):
        counts = self.history.replicas.count_copies(self.history.get_newest_state().references)
        return min(counts.values()) >= self.cluster.scenario.replica_count


async def wait_until(predicate):
    while not predicate():
        await asyncio.sleep(POLL_SECONDS)


async def require_progress(description, awaitable):
    try:
        async with asyncio.timeout(RECOVERY_TIMEOUT):
            await awaitable
    except TimeoutError:
        message = f"{description} did not finish within {RECOVERY_TIMEOUT:g} s"
        raise Violation("progress", message) from None


def _get_first_error(error):
    return _get_first_error(error.exceptions[0]) if isinstance(error, BaseExceptionGroup) else error
