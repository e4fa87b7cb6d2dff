"""The supervisor of a member that reaches all others except etcd's leader."""

import asyncio
import contextlib
from unittest import mock

from dualgap.cluster import etcd_supervisor
from dualgap.cluster.etcd_process import EtcdSettings
from dualgap.errors import UnavailableError


class BrokenLinkGateway:
    """Member 0 has no quorum, and gets no answer from member 1, the leader of the others."""

    def __init__(self, settings):
        self.methods, self.poll_count = [], 0
        self._blocked_urls = (*settings.metadata_endpoints[:2], settings.peer_urls[1])
        self._members = [
            {"id": index, "ID": str(index), "peerURLs": [url], "clientURLs": [url]}
            for index, url in enumerate(settings.peer_urls)
        ]

    async def call_member(self, endpoint, method, body, timeout):
        if endpoint in self._blocked_urls:
            raise UnavailableError(f"{endpoint} does not answer")
        self.methods.append(method)
        header = {"revision": "1", "cluster_id": "1"}
        return {"header": header, "leader": "1", "members": self._members}

    async def read_members(self, peer_url, timeout):
        self.poll_count += peer_url in self._blocked_urls
        return (await self.call_member(peer_url, "members", {}, timeout))["members"]

    async def read_cluster_version(self, peer_url, timeout):
        return "3.0.0"

    async def close(self):
        pass


def test_broken_link_to_the_leader_removes_no_member(tmp_path, monkeypatch):
    endpoints = tuple(f"http://127.0.0.1:{port}" for port in range(10, 60, 10))
    settings = EtcdSettings("metadata", tmp_path, "127.0.0.1:10", "127.0.0.1:10", endpoints, 1)
    log_path = settings.etcd_directory / "member/wal/0.wal"
    log_path.parent.mkdir(parents=True)
    log_path.touch()
    gateway, process = BrokenLinkGateway(settings), mock.Mock(pid=1, poll=lambda: None)
    run_etcd = mock.Mock(return_value=contextlib.nullcontext(process))
    monkeypatch.setattr(etcd_supervisor, "EtcdGateway", lambda _: gateway)
    monkeypatch.setattr(etcd_supervisor, "run_etcd", run_etcd)
    monkeypatch.setattr(
        etcd_supervisor._Supervisor, "_serve_application", lambda *_: contextlib.nullcontext()
    )
    for name in "POLL_INTERVAL", "HEALTH_CHECK_INTERVAL", "SILENCE_TIMEOUT":
        monkeypatch.setattr(etcd_supervisor, name, 0.001)
    for name in "UNHEALTHY_TIMEOUT", "ELECTION_TIMEOUT":
        monkeypatch.setattr(etcd_supervisor, name, 0.01)

    async def run_test():
        task = asyncio.create_task(etcd_supervisor.supervise_etcd(settings, "", lambda: None))
        while gateway.poll_count < 100:
            assert not task.done()
            await asyncio.sleep(0.01)
        task.cancel()

    asyncio.run(run_test())
    assert "cluster/member/remove" not in gateway.methods
    assert run_etcd.call_count == 1
    assert log_path.exists()
