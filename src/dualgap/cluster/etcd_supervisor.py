"""Runs one etcd member, and keeps it from voting with an old or empty disk.

A member cannot tell whether its disk is current, so each start is one of three cases:

1. The other members have a quorum: discard the disk, and rejoin as a learner under a new id.
2. They have none and a disk exists, as after a power loss: start from it. If that disk is old,
   etcd can roll back, which the witness record detects and repairs.
3. They have none and the disk is empty: wait, unless all members are new.

The fourth and fifth members may have been added after a restored backup. With one restored member
they would be a quorum of the discarded history, so in case 2 they wait until one of the first three
lists them.

Disks of different ages can make etcd crash, never elect a leader, or serve different contents. So a
member discards its data if all members run and none has a quorum, or if its store has diverged. If
all discard it, they form a new cluster, which is a rollback to the empty store.
"""

import asyncio
import contextlib
import itertools
import logging
import shutil
from collections.abc import AsyncIterator, Callable, Sequence

from aiohttp import web

from dualgap.cluster.etcd_leadership import monitor_leadership
from dualgap.cluster.etcd_process import (
    READY_PORT_OFFSET,
    EtcdSettings,
    parse_minor_version,
    run_etcd,
    validate_command,
)
from dualgap.cluster.etcd_views import (
    MemberView,
    Views,
    are_views_equal,
    can_initialize_with,
    is_member_listed,
    is_new_cluster,
    is_quorum_lost,
    is_quorum_possible,
)
from dualgap.cluster.settings import NodeSettings
from dualgap.consensus.etcd_gateway import EtcdGateway, EtcdStatusError, Message
from dualgap.consensus.etcd_store import create_read_transaction
from dualgap.consensus.metadata import MIN_VOTER_COUNT
from dualgap.errors import InvalidInputError, UnavailableError
from dualgap.runtime.concurrency import gather_results, get_loop_time
from dualgap.runtime.tasks import TaskSet
from dualgap.transport.http import add_ready_route, create_application
from dualgap.transport.tls import load_tls

logger = logging.getLogger(__name__)

CALL_TIMEOUT = 2.0
POLL_INTERVAL = 0.1
HEALTH_CHECK_INTERVAL = 1.0
RESTART_DELAY = 0.5
# A member that has discarded its data stays empty until the next poll of every other member.
INITIALIZATION_DELAY = CALL_TIMEOUT + RESTART_DELAY
# A majority of running members elects a leader within 2 s, or within 4 s after a split vote.
ELECTION_TIMEOUT = 6.0
UNHEALTHY_TIMEOUT = 15.0
SILENCE_TIMEOUT = 10.0
# How long all members may run without a quorum. If their member lists are equal, the likely cause
# is a slow disk, which needs no recovery.
CONFLICT_OUTAGE_TIMEOUT, OUTAGE_TIMEOUT = 12.0, 45.0
# etcd exits with this status only when the other members report that it was removed.
REMOVED_EXIT_STATUS = 0


async def supervise_etcd(
    node: NodeSettings, node_id: str, report_started: Callable[[], None]
) -> None:
    """Run the member until cancelled, and restart it whenever it exits or stops serving."""
    settings = EtcdSettings(**vars(node))
    if validate_command(settings) == 4:
        logger.warning("etcd_not_maintained version=3.4")
    await _Supervisor(settings).run(report_started)


def _measure_duration(start_time: float) -> float:
    """Return the duration of one poll, with a limit that excludes a pause of this process."""
    return min(get_loop_time() - start_time, 2 * CALL_TIMEOUT + HEALTH_CHECK_INTERVAL)


class _Supervisor:
    def __init__(self, settings: EtcdSettings) -> None:
        self._settings = settings
        tls = load_tls(settings.tls_directory) if settings.tls_directory else None
        self._server_tls = tls.server if tls else None
        self._gateway = EtcdGateway(tls.client if tls else None)
        self._other_endpoints = dict(
            zip(settings.peer_urls, settings.metadata_endpoints, strict=True)
        )
        del self._other_endpoints[settings.peer_url]
        self._silent_times: dict[str, float] = {}  # Since when each peer has not answered.
        # The time for which all members have run without a quorum, across restarts of etcd.
        self._outage_duration = 0.0
        self._poll_time = get_loop_time()
        self._store_id: str | None = None

    async def run(self, report_started: Callable[[], None]) -> None:
        settings = self._settings
        application = create_application(settings.advertise)
        add_ready_route(application, self._require_ready)
        port = settings.ready_port or settings.resolve_listen_address()[1] + READY_PORT_OFFSET
        try:
            async with self._serve_application(application, {"--ready-port": port}):
                report_started()
                for start_index in itertools.count():
                    try:
                        await self._run_member(await self._prepare_start(start_index > 0))
                    except UnavailableError as error:
                        logger.warning("etcd_rejoin_failed error=%s", error)
        finally:
            await self._gateway.close()

    async def _require_ready(self) -> None:
        if not await self._read_revision(self._settings.endpoint):
            advice = await self._gateway.describe_outage(list(self._other_endpoints.values()))
            raise UnavailableError(f"this etcd member does not vote in a quorum yet; {advice}")

    async def _prepare_start(self, is_restart: bool) -> list[str]:
        """Wait until etcd may start, and return the peer URLs of the cluster if it rejoins.

        A log whose first entries crash etcd looks new, and would spread to each new cluster. So a
        restart initializes one only after it has seen every other member without data.
        """
        settings = self._settings
        has_log = any(settings.etcd_directory.glob("member/wal/*.wal"))
        is_initial = settings.peer_url in settings.initial_peer_urls
        may_initialize = not has_log and is_initial
        start_time = unlisted_start_time = get_loop_time()
        uncleared_urls = set(self._other_endpoints if is_restart else ())
        logger.info("etcd_waiting_for_members has_log=%s", has_log)
        async with self._occupy_ports(has_log):
            while True:
                views, peer_url = await self._poll_members()
                duration = get_loop_time() - start_time
                uncleared_urls = {url for url in uncleared_urls if views[url] != []}
                is_cleared = not uncleared_urls and duration >= is_restart * INITIALIZATION_DELAY
                if duration >= is_restart * RESTART_DELAY:
                    if peer_url and await self._is_leader_reachable(peer_url, views):
                        await self._require_compatible_version(peer_url)
                        return await self._rejoin_cluster(self._other_endpoints[peer_url])
                    initial_views = list(map(views.get, settings.initial_peer_urls))
                    is_listed = is_initial or is_member_listed(settings.peer_url, initial_views)
                    if is_listed or None in initial_views:
                        unlisted_start_time = get_loop_time()
                    elif has_log and get_loop_time() - unlisted_start_time > ELECTION_TIMEOUT:
                        self._discard_disk()
                        raise UnavailableError("no initial member lists this one: data discarded")
                    is_needed = not is_quorum_possible(views) or duration > ELECTION_TIMEOUT
                    if has_log and is_listed and is_needed:
                        return []
                    if (
                        may_initialize
                        and is_cleared
                        and all(map(can_initialize_with, views.values()))
                    ):
                        self._outage_duration = 0.0
                        return []
                await asyncio.sleep(POLL_INTERVAL)

    async def _run_member(self, existing_peer_urls: Sequence[str]) -> None:
        """Return when etcd exits, or when it cannot become part of a quorum."""
        with run_etcd(self._settings, existing_peer_urls) as process, TaskSet() as tasks:
            logger.info("etcd_started pid=%d is_learner=%s", process.pid, bool(existing_peer_urls))
            tasks.start_background_task(
                monitor_leadership(self._gateway, self._settings.endpoint, process.send_signal)
            )
            discard_reason = await self._monitor_member(process.poll)
            logger.warning("etcd_restarting exit_status=%s", process.poll())
        if discard_reason:
            logger.warning("etcd_data_discarded reason=%r", discard_reason)
            self._discard_disk()

    async def _monitor_member(self, get_exit_status: Callable[[], int | None]) -> str | None:
        """Return when etcd must restart, with the reason if its data must be discarded."""
        own_url = self._settings.peer_url
        endpoints = itertools.cycle(self._other_endpoints.values())
        unhealthy_duration = lost_duration = 0.0
        peer_revision = 0
        while (exit_status := get_exit_status()) is None and unhealthy_duration < UNHEALTHY_TIMEOUT:
            start_time, can_rejoin, is_lost = get_loop_time(), False, False
            if revision := await self._read_revision(self._settings.endpoint):
                # Both reads are linearizable, so in one history the later has no smaller revision.
                if revision < peer_revision:
                    return f"revision={revision} is below another member's {peer_revision}"
                self._silent_times, self._outage_duration = {}, 0.0
                peer_revision = await self._read_revision(next(endpoints))
                self._poll_time = get_loop_time()
            else:
                views, peer_url = await self._poll_members()
                if peer_url:
                    await self._promote_learner(self._other_endpoints[peer_url])
                    can_rejoin = await self._is_leader_reachable(peer_url, views)
                else:
                    own_view = await self._read_view(own_url)
                    is_lost = is_quorum_lost(own_url, own_view, views)
                    has_conflict = not are_views_equal([own_view, *views.values()])
                    timeout = CONFLICT_OUTAGE_TIMEOUT if has_conflict else OUTAGE_TIMEOUT
                    if self._outage_duration > timeout:
                        return f"all members have run without a quorum for {timeout:g} s"
            await asyncio.sleep(POLL_INTERVAL if can_rejoin else HEALTH_CHECK_INTERVAL)
            duration = _measure_duration(start_time)
            unhealthy_duration = unhealthy_duration + duration if can_rejoin else 0.0
            lost_duration = lost_duration + duration if is_lost else 0.0
            if lost_duration >= ELECTION_TIMEOUT:
                return "too few voters have data"
        if exit_status == REMOVED_EXIT_STATUS:
            return "this member was removed"
        # A negative status is a signal, which does not depend on the data.
        if exit_status and exit_status > 0 and self._outage_duration > ELECTION_TIMEOUT:
            return f"etcd exits with status={exit_status}, and no member has a quorum"
        return None

    def _occupy_ports(self, has_log: bool) -> contextlib.AbstractAsyncContextManager[None]:
        """Prove that etcd can listen, and let others tell a waiting member from a stopped one."""

        async def report_view(request: web.Request) -> web.Response:
            return web.json_response([], status=503 if has_log else 200)

        async def report_version(request: web.Request) -> web.Response:
            return web.json_response({})

        async def close_connection(request: web.Request, response: web.StreamResponse) -> None:
            """A connection whose TLS handshake ends after this server would never reach etcd."""
            response.headers["Connection"] = "close"

        application = web.Application()
        application.on_response_prepare.append(close_connection)
        application.add_routes(
            [web.get("/members", report_view), web.get("/version", report_version)]
        )
        ports = {
            "--listen": self._settings.resolve_listen_address()[1],
            "--peer-ports": self._settings.peer_port,
        }
        return self._serve_application(application, ports)

    @contextlib.asynccontextmanager
    async def _serve_application(
        self, application: web.Application, ports: dict[str, int]
    ) -> AsyncIterator[None]:
        """ports has the option that sets each port as its key."""
        runner = web.AppRunner(application, access_log=None, shutdown_timeout=POLL_INTERVAL)
        await runner.setup()
        host = self._settings.resolve_listen_address()[0]
        try:
            for option, port in ports.items():
                try:
                    await web.TCPSite(runner, host, port, ssl_context=self._server_tls).start()
                except (OSError, OverflowError) as error:
                    message = f"cannot listen on port {port} of {host} (see {option}): {error}"
                    raise InvalidInputError(message) from error
            yield
        finally:
            await runner.cleanup()

    async def _call_member(self, endpoint: str, method: str, body: Message) -> Message:
        return await self._gateway.call_member(endpoint, method, body, CALL_TIMEOUT)

    async def _read_view(self, peer_url: str) -> MemberView:
        return (await self._probe_member(peer_url))[0]

    async def _probe_member(self, peer_url: str) -> tuple[MemberView, bool]:
        """Return a member's view, and whether its etcd or its supervisor has answered."""
        try:
            view = await self._gateway.read_members(peer_url, CALL_TIMEOUT)
        except UnavailableError as error:
            return None, isinstance(error, EtcdStatusError)
        # etcd would add this member to any cluster, also to another one at a peer's address.
        listed_urls = {url for member in view for url in member["peerURLs"]}
        return (view, True) if listed_urls.issubset(self._settings.peer_urls) else (None, False)

    async def _poll_members(self) -> tuple[Views, str | None]:
        """Return the views and the peer URL of a member with a quorum, and update the timers."""
        results = await gather_results(map(self._probe_member, self._other_endpoints))
        views: Views = {}
        now = get_loop_time()
        for url, (view, is_running) in zip(self._other_endpoints, results, strict=True):
            views[url] = view
            if is_running:
                self._silent_times.pop(url, None)
            elif now - self._silent_times.setdefault(url, now) > SILENCE_TIMEOUT:
                self._outage_duration = 0.0
        if peer_url := await self._find_quorum_member(views):
            self._outage_duration = 0.0
        elif not self._silent_times:
            self._outage_duration += _measure_duration(self._poll_time)
        self._poll_time = get_loop_time()
        return views, peer_url

    async def _read_revision(self, endpoint: str) -> int:
        """Return the store's revision, which is positive, or 0 if the member has no quorum."""
        try:
            reply = await self._call_member(endpoint, "kv/txn", create_read_transaction("health"))
        except UnavailableError:
            return 0
        store_id = reply["header"]["cluster_id"]
        if endpoint == self._settings.endpoint:
            self._store_id = store_id
        return int(reply["header"]["revision"]) if self._store_id in (None, store_id) else 0

    async def _find_quorum_member(self, views: Views) -> str | None:
        """Old disks can form two quorums. The one with the larger revision remains."""
        urls = [url for url, view in views.items() if view and not is_new_cluster(view)]
        results = await gather_results(
            self._read_revision(self._other_endpoints[url]) for url in urls
        )
        return urls[results.index(max(results))] if any(results) else None

    async def _is_leader_reachable(self, peer_url: str, views: Views) -> bool:
        """Only the leader sends the log, so a rejoin without it would only remove voters."""
        try:
            endpoint = self._other_endpoints[peer_url]
            status = await self._call_member(endpoint, "maintenance/status", {})
        except UnavailableError:
            return False
        return any(
            str(member["id"]) == status.get("leader") and views.get(member["peerURLs"][0])
            for view in views.values()
            for member in view or ()
        )

    async def _require_compatible_version(self, peer_url: str) -> None:
        """etcd joins a cluster of its own minor version or the preceding one."""
        version = validate_command(self._settings)  # The program may have been replaced.
        text = await self._gateway.read_cluster_version(peer_url, CALL_TIMEOUT)
        # A new cluster reports 3.0.0 until it has learned the version of every member.
        cluster_version = parse_minor_version(text)
        if cluster_version and version - cluster_version not in (0, 1):
            raise InvalidInputError(
                f"etcd 3.{version} cannot join a cluster of version {text}: install etcd "
                f"3.{cluster_version} or 3.{cluster_version + 1}"
            )

    async def _list_members(self, endpoint: str) -> dict[str, Message]:
        members = (await self._call_member(endpoint, "cluster/member/list", {}))["members"]
        return {member["peerURLs"][0]: member for member in members}

    async def _rejoin_cluster(self, endpoint: str) -> list[str]:
        """First remove a long silent member: etcd would wait for its version without a timeout."""
        own_url, members = self._settings.peer_url, await self._list_members(endpoint)
        own_member = members.pop(own_url, None)
        for peer_url, silent_time in self._silent_times.items():
            is_removable = peer_url in members and (
                len(members) > MIN_VOTER_COUNT or members[peer_url].get("isLearner")
            )
            if is_removable and get_loop_time() - silent_time > SILENCE_TIMEOUT:
                await self._remove_member(endpoint, members.pop(peer_url))
        for peer_url, member in members.items():
            if member.get("isLearner"):
                raise UnavailableError(f"etcd admits one learner, and {peer_url} is one")
        if own_member:
            await self._remove_member(endpoint, own_member)
        self._discard_disk()
        request = {"peerURLs": [own_url], "isLearner": True}
        reply = await self._call_member(endpoint, "cluster/member/add", request)
        return [member["peerURLs"][0] for member in reply["members"]]

    async def _remove_member(self, endpoint: str, member: Message) -> None:
        await self._call_member(endpoint, "cluster/member/remove", {"ID": member["ID"]})
        logger.info("etcd_member_removed peer_url=%s", member["peerURLs"][0])

    def _discard_disk(self) -> None:
        """Delete etcd's directory, with a rename first so that a crash leaves no part of it."""
        discarded_directory = self._settings.etcd_directory.with_suffix(".discarded")
        shutil.rmtree(discarded_directory, ignore_errors=True)
        with contextlib.suppress(FileNotFoundError):
            shutil.rmtree(self._settings.etcd_directory.rename(discarded_directory))

    async def _promote_learner(self, endpoint: str) -> None:
        # etcd refuses the promotion until the learner has caught up.
        with contextlib.suppress(UnavailableError):
            member = (await self._list_members(endpoint)).get(self._settings.peer_url)
            if member and member.get("isLearner"):
                await self._call_member(endpoint, "cluster/member/promote", {"ID": member["ID"]})
                logger.info("etcd_learner_promoted member_id=%s", member["ID"])
