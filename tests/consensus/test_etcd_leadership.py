"""An etcd leader whose heartbeats arrive, but whose log entries do not."""

import asyncio
import contextlib
import functools
import signal

from dualgap.cluster.etcd_leadership import monitor_leadership
from dualgap.consensus.etcd_gateway import EtcdGateway
from dualgap.errors import UnavailableError
from dualgap.runtime.concurrency import gather_results, get_loop_time
from tests.consensus.etcd_cluster import EtcdCluster, retry_operation
from tests.storage.fakes import use_virtual_time

PROXY_HOST = "127.0.0.2"
MAX_PACKET_SIZE = 1000


class MemberProxy:
    """Forwards the members' ports. A peer connection of faulty_member stalls at a large packet."""

    def __init__(self, cluster):
        self.faulty_member = None
        self._cluster = cluster

    async def forward_connection(self, port, reader, writer):
        async def copy_stream(source, target):
            while data := await source.read(1 << 16):
                headers.extend(data[: MAX_PACKET_SIZE - len(headers)])
                if len(data) > MAX_PACKET_SIZE and self._is_faulty(port, headers):
                    await asyncio.Event().wait()
                target.write(data)
            raise ConnectionResetError

        headers = bytearray()
        with contextlib.closing(writer), contextlib.suppress(OSError):
            member_reader, member_writer = await asyncio.open_connection("127.0.0.1", port)
            with contextlib.closing(member_writer):
                await gather_results(
                    [copy_stream(reader, member_writer), copy_stream(member_reader, writer)]
                )

    def _is_faulty(self, port, headers):
        """The member that opens a peer connection sends its id in the HTTP headers."""
        if self.faulty_member is None or port not in self._cluster.peer_ports:
            return False
        index, member_id = self.faulty_member
        return port == self._cluster.peer_ports[index] or b"From: %x" % member_id in headers


def test_majority_commits_while_the_leader_loses_large_packets(tmp_path):
    async def run_test():
        cluster, gateway = EtcdCluster(tmp_path, advertised_host=PROXY_HOST), EtcdGateway(None)
        proxy = MemberProxy(cluster)
        async with contextlib.AsyncExitStack() as stack:
            stack.push_async_callback(gateway.close)
            for port in cluster.ports + cluster.peer_ports:
                handler = functools.partial(proxy.forward_connection, port)
                stack.callback((await asyncio.start_server(handler, PROXY_HOST, port)).close)
            await stack.enter_async_context(cluster)
            await cluster.read_from_all_members("key")
            while proxy.faulty_member is None:
                for index, endpoint in enumerate(cluster.endpoints):
                    status = await gateway.call_member(endpoint, "maintenance/status", {}, 10.0)
                    if status.get("leader") == status["header"]["member_id"]:
                        proxy.faulty_member = index, int(status["leader"])
            # The supervisors would discard their data after 45 s without a quorum.
            async with asyncio.timeout(30):
                await retry_operation(cluster.store.put_value, "key", bytes(4 * MAX_PACKET_SIZE))

    asyncio.run(run_test())


class SlowLeaderGateway:
    """A transaction takes commit_seconds, and the commit index rises every progress_seconds."""

    def __init__(self, commit_seconds, progress_seconds):
        self._commit_seconds, self._progress_seconds = commit_seconds, progress_seconds

    async def call_member(self, endpoint, method, body, timeout):
        if method == "kv/txn":
            await asyncio.sleep(min(timeout, self._commit_seconds))
            if timeout < self._commit_seconds:
                raise UnavailableError(f"no reply within timeout={timeout} s")
        index = get_loop_time() // self._progress_seconds
        return {"header": {"member_id": "1"}, "leader": "1", "raftTerm": "2", "raftIndex": index}


async def count_pauses(gateway, seconds):
    signals = []
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(monitor_leadership(gateway, "endpoint", signals.append), seconds)
    assert signals == [signal.SIGSTOP, signal.SIGCONT] * (len(signals) // 2)
    return len(signals) // 2


@use_virtual_time
async def test_overloaded_leader_that_commits_is_not_paused():
    assert await count_pauses(SlowLeaderGateway(10.0, 0.9), 600) == 0


@use_virtual_time
async def test_leader_with_very_slow_commits_is_rarely_paused():
    assert 1 <= await count_pauses(SlowLeaderGateway(3.0, 3.0), 60) <= 2
