"""One term of a leader: membership, the requests that only a leader serves, and background work."""

import asyncio
import contextlib
import functools
from collections.abc import Awaitable, Callable
from contextlib import AbstractAsyncContextManager
from typing import Any

from dualgap.coordinator.dataset_queue import DatasetQueue
from dualgap.coordinator.jobs.job_queue import JobQueue
from dualgap.coordinator.jobs.preloader import Preloader
from dualgap.coordinator.jobs.server_links import LinkMonitor
from dualgap.coordinator.jobs.spare_copies import SpareFetcher
from dualgap.coordinator.maintenance.file_workers import FileWorkers
from dualgap.coordinator.maintenance.garbage_collector import GarbageCollector
from dualgap.coordinator.maintenance.lost_job_records import remove_lost_job_records
from dualgap.coordinator.maintenance.metadata_monitor import MetadataMonitor
from dualgap.coordinator.maintenance.snapshot_leases import SnapshotLeases
from dualgap.coordinator.operations import Operations
from dualgap.coordinator.state.term import TICK_SECONDS, Term
from dualgap.coordinator.submission_queue import SubmissionQueue
from dualgap.errors import DualgapError, UnavailableError
from dualgap.membership.heartbeats import AnnounceLeader, Heartbeat, HeartbeatReply
from dualgap.membership.liveness import Member
from dualgap.migrations.identity_migration import IdentityMigration
from dualgap.migrations.weight_migration import migrate_weights
from dualgap.node.duplicate_nodes import require_stopped_process
from dualgap.node.leader_link import WORKER_DISCOVERY_SECONDS
from dualgap.protocol import api, snapshots
from dualgap.runtime.concurrency import gather_results, get_loop_time, map_concurrently
from dualgap.scheduling.throughput import SLOW_SHARE
from dualgap.storage.blob_messages import AreBlobsReachable
from dualgap.storage.maintenance import MaintenanceReport
from dualgap.transport.calls import Access, Request

_CHANGE_HANDLERS: dict[type[Request[Any]], Callable[[Operations, Any], Awaitable[Any]]] = {
    api.AddPartitions: Operations.add_partitions,
    api.DeleteDataset: Operations.delete_dataset,
    api.SubmitJob: Operations.submit_job,
    api.CancelJob: Operations.cancel_job,
    api.PromoteVersion: Operations.promote_version,
    api.AddVersion: Operations.add_version,
    api.PinVersion: Operations.pin_version,
    api.ConfigureModel: Operations.configure_model,
    api.DeleteModel: Operations.delete_model,
    api.DrainNode: Operations.drain_node,
    snapshots.RestoreRoot: Operations.restore_root,
}
LEADER_REQUESTS: dict[type[Request[Any]], Access] = {
    **dict.fromkeys([api.GetStatus, api.GetJob], Access.READER),
    **dict.fromkeys([api.OpenImport, api.AnnounceBlocks, api.CloseImport], Access.OPERATOR),
    **dict.fromkeys([api.HashOldPartitions, api.ListCachedBlocks], Access.OPERATOR),
    AreBlobsReachable: Access.OPERATOR,
    **dict.fromkeys([snapshots.TakeSnapshot, snapshots.CheckRestore], Access.OPERATOR),
    snapshots.DescribeLostBlob: Access.OPERATOR,
    **dict.fromkeys(_CHANGE_HANDLERS, Access.OPERATOR),
}
MAINTENANCE_SECONDS = 1.0
# The TLS handshakes of all announcements at once would delay the renewal of the lease.
MAX_ANNOUNCEMENT_COUNT, ANNOUNCEMENT_TIMEOUT = 64, 1.0
# A deletion also removes the lost job records that a scan reports within this time.
LOST_RECORD_REMOVAL_SECONDS = 60.0


class Leader:
    def __init__(self, term: Term, metadata_monitor: MetadataMonitor) -> None:
        self._term = term
        self._metadata_monitor = metadata_monitor
        self._membership = term.membership
        self._jobs = JobQueue(term)
        self._snapshots = SnapshotLeases(term)
        self._collector = GarbageCollector(term, self._snapshots.list_retained_blobs)
        self._preloader = Preloader(term, term.worker_history)
        self._operations = Operations(term)
        self._identities = IdentityMigration(term, self._operations.run_exclusively)
        self._file_workers = FileWorkers(term)
        self._dataset_queue = DatasetQueue()
        self._submission_queue = SubmissionQueue()
        self._removal_deadline = 0.0
        self._server_set = term.blobs.server_set
        self._server_set_id = term.create_id()
        self._update_server_set()

    async def run_term(self) -> None:
        """Raise UnavailableError when the term must end."""
        await gather_results(
            [
                self._announce_term(),
                self._run_clock(),
                self._run_maintenance(),
                self._jobs.run(),
                LinkMonitor(self._term, self._is_round_overdue).run(),
                SpareFetcher(self._term, self._is_busy).run(),
                self._collector.run(),
                self._migrate_weights(),
            ]
        )

    def list_worker_addresses(self) -> list[str]:
        return [node.address for node in self._membership.list_available_nodes("worker").values()]

    async def handle_heartbeat(self, heartbeat: Heartbeat) -> HeartbeatReply:
        node_id, throughput = heartbeat.identity.node_id, self._term.worker_history.throughput
        member = self._membership.members.get(node_id)
        if member is None and heartbeat.speed is not None:
            throughput.set_speed(node_id, heartbeat.speed)
        if member is not None and member.identity != heartbeat.identity:
            await require_stopped_process(self._term.context, member.identity, heartbeat.identity)
        is_first_heartbeat = member is None or member.sent_byte_count is None
        self._membership.record_heartbeat(heartbeat)
        has_joined = is_first_heartbeat and self._membership.has_recent_heartbeat(node_id)
        if has_joined and heartbeat.identity.role == "server":
            self._update_server_set()
            await self._term.writer.register.add_members([node_id], self._server_set)
        has_server_set = heartbeat.server_set_id == self._server_set_id
        return HeartbeatReply(
            self._membership.get_heartbeat_seconds(),
            self._term.list_running_jobs(),
            self._server_set_id,
            None if has_server_set else self._server_set,
            self._term.writer.register.cluster_id,
            throughput.get_speed(node_id),
            any(runner.workers.needs_worker(node_id) for runner in self._jobs.list_runners()),
            heartbeat.identity.role == "coordinator" and self._membership.is_pull_complete(),
        )

    async def handle_request(self, request: Request[Any]) -> Any:
        """Serve one of LEADER_REQUESTS."""
        writer = self._term.writer
        if isinstance(request, api.GetStatus):
            return await self._get_status()
        if isinstance(request, api.AnnounceBlocks):
            return self._preloader.queue_blocks(request)
        if isinstance(request, api.DrainNode):
            await self._wait_for_node(request.node_id)
        await self._term.confirm_leadership()
        match request:
            case api.GetJob():
                return await self._jobs.get_job(request)
            case api.HashOldPartitions():
                return await self._identities.hash_partitions(request.datasets)
            case api.ListCachedBlocks():
                return self._term.list_cached_keys()
            case AreBlobsReachable():
                return self._are_blobs_reachable()
            case api.OpenImport():
                self._update_server_set()
                self._snapshots.renew_lease(request.lease_id)
                write_sequence = writer.renew_import_lease(request.lease_id, request.write_sequence)
                return api.ImportLease(write_sequence, self._server_set, self._term.context.address)
            case api.CloseImport():
                self._snapshots.release_lease(request.lease_id)
                return writer.release_import_lease(request.lease_id)
            case snapshots.TakeSnapshot():
                return await self._snapshots.take_snapshot(request.lease_id)
            case snapshots.DescribeLostBlob():
                return await self._snapshots.describe_loss({request.digest})
            case snapshots.CheckRestore():
                return snapshots.check_restore(writer.root, request.source)
            case api.DeleteModel() | api.DeleteDataset():
                self._removal_deadline = get_loop_time() + LOST_RECORD_REMOVAL_SECONDS
            case api.AddPartitions():
                await self._file_workers.commit_workers()
        assert isinstance(request, api.Change)
        operations = self._operations
        handler = functools.partial(_CHANGE_HANDLERS[type(request)], operations)
        queue: AbstractAsyncContextManager[None] = self._dataset_queue.admit_request(request)
        if isinstance(request, api.SubmitJob):
            if not await self._identities.hash_partitions(request.options.datasets):
                raise UnavailableError("the leader is still reading the rows of an earlier release")
            await operations.prepare_submission(request)
            queue = self._submission_queue.admit_submission(request.options)
        async with queue:
            return await operations.run_exclusively(lambda: operations.apply_once(request, handler))

    def _are_blobs_reachable(self) -> bool:
        report = self._collector.report
        return report is not None and not report.missing_count

    async def _migrate_weights(self) -> None:
        while True:
            await migrate_weights(self._term)
            await self._operations.restores.wait_for_notification(None)

    async def _wait_for_node(self, node_id: str) -> None:
        """A worker that the previous leader did not register is unknown until its heartbeat."""
        deadline = get_loop_time() + WORKER_DISCOVERY_SECONDS - self._membership.time
        while get_loop_time() < deadline and node_id not in self._term.registry.list_known_nodes():
            await asyncio.sleep(TICK_SECONDS)

    async def _announce_term(self) -> None:
        context = self._term.context

        async def notify_node(address: str) -> None:
            with contextlib.suppress(DualgapError):
                request = AnnounceLeader(context.address)
                await context.network.call(address, request, ANNOUNCEMENT_TIMEOUT)

        members = self._term.registry.list_known_nodes().values()
        nodes = sorted((item.identity for item in members), key=lambda node: node.role == "worker")
        addresses = filter(None, (node.address for node in nodes))
        await map_concurrently(notify_node, addresses, MAX_ANNOUNCEMENT_COUNT)

    def _is_busy(self) -> bool:
        return bool(self._jobs.list_runners()) or self._preloader.is_active()

    def _is_round_overdue(self) -> bool:
        return any(self._membership.time > item.overdue_time for item in self._jobs.list_runners())

    async def _run_clock(self) -> None:
        while not self._term.writer.is_fenced:
            start_time = get_loop_time()
            await asyncio.sleep(TICK_SECONDS)
            # Time in which this process did not run must not count against other nodes.
            self._membership.time += min(get_loop_time() - start_time, 2 * TICK_SECONDS)
            self._update_server_set()
        raise UnavailableError("another leader has committed, or a commit has an unknown outcome")

    def _update_server_set(self) -> None:
        self._membership.drained_nodes = self._term.writer.root.drained_nodes
        server_set = self._membership.get_server_set(self._term.context.metadata.replica_count)
        if server_set != self._server_set:
            self._server_set, self._server_set_id = server_set, self._term.create_id()
            self._term.blobs.server_set = server_set

    async def _run_maintenance(self) -> None:
        while True:
            await asyncio.sleep(MAINTENANCE_SECONDS)
            self._operations.row_selector.expire_rows()
            with contextlib.suppress(UnavailableError):
                await self._term.registry.expire_lost_servers()  # Archiving may depend on it.
                await self._operations.run_exclusively(self._operations.archive_jobs)
                if self._membership.drained_nodes:  # A later leader may have ended the drain.
                    await self._term.confirm_leadership()
                await self._term.registry.expire_nodes(
                    self._are_blobs_reachable(), self._file_workers.has_imported_rows
                )
                self._update_server_set()  # The commit must not list an expired server.
                await self._file_workers.commit_workers()
                if (report := self._collector.report) is not None and report.missing_count:
                    await self._term.writer.replace_lost_root()
                    await self._operations.run_exclusively(self._remove_lost_job_records)

    async def _remove_lost_job_records(self) -> None:
        """A lost record may become readable again, so only a deletion or a drain removes it."""
        servers = self._server_set.list_removable_servers()
        if get_loop_time() < self._removal_deadline or any(item.is_live for item in servers):
            await remove_lost_job_records(self._term)

    async def _get_status(self) -> api.ClusterStatus:
        self._update_server_set()
        report = await self._collector.confirm_report()
        members = self._term.registry.list_known_nodes()
        jobs = self._jobs.list_active_jobs()
        return api.ClusterStatus(
            leader=self._term.context.node_id,
            nodes=tuple(self._get_node_status(members[node_id]) for node_id in sorted(members)),
            server_set=self._server_set,
            under_replicated_blob_count=report.under_replicated_count if report else None,
            missing_blob_count=report.missing_count if report else None,
            stored_byte_count=self._get_stored_byte_count(report) if report else None,
            active_jobs=jobs,
            metadata_nodes=self._metadata_monitor.nodes,
            job_elapsed_seconds={
                job.options.job_id: self._term.get_elapsed_seconds(job) for job in jobs
            },
            job_progress={job.options.job_id: self._jobs.get_progress(job) for job in jobs},
        )

    def _get_stored_byte_count(self, report: MaintenanceReport) -> int | None:
        servers = self._server_set.servers
        has_all_servers = report.has_all_listings and all(server.is_live for server in servers)
        is_known = has_all_servers or not report.under_replicated_count
        return report.stored_byte_count if is_known else None

    def _get_node_status(self, member: Member) -> api.NodeStatus:
        identity, node_id = member.identity, member.identity.node_id
        pools = [runner.workers for runner in self._jobs.list_runners()]
        return api.NodeStatus(
            node_id=identity.node_id,
            role=identity.role,
            address=identity.address,
            zone=identity.zone,
            is_live=member.sent_byte_count is not None and self._membership.is_live(member),
            is_suspended=self._membership.is_suspended(member),
            is_draining=identity.node_id in self._membership.drained_nodes,
            free_byte_count=member.load.free_byte_count,
            sent_byte_count=member.sent_byte_count or 0,
            received_byte_count=member.received_byte_count,
            block_count=sum(len(pool.scheduler.owned_blocks.get(node_id, ())) for pool in pools),
            is_slow=any(pool.shares.get(node_id, 1.0) < SLOW_SHARE for pool in pools),
            is_writable=member.load.is_writable,
            import_uri_digest=identity.import_uri_digest,
        )
