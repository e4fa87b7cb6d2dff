"""Calls to etcd's JSON gateway."""

import ssl
from collections.abc import Sequence
from typing import Any, TypeVar

import aiohttp
import msgspec

from dualgap.errors import UnavailableError
from dualgap.runtime.concurrency import gather_results

Message = dict[str, Any]
Reply = TypeVar("Reply")

# Without TLS, supervised members accept only this Host header. No browser can resolve the name,
# so no web page can send a request to them.
GATEWAY_HOST = "dualgap.invalid"
PROBE_TIMEOUT = 0.2


class EtcdStatusError(UnavailableError):
    """The member has answered with a status other than 200."""


class EtcdGateway:
    """In replies, 64-bit integers are strings and fields with a zero value are omitted."""

    def __init__(self, tls: ssl.SSLContext | None) -> None:
        self._tls = tls
        self._session: aiohttp.ClientSession | None = None

    async def call_member(
        self, endpoint: str, method: str, body: Message, timeout: float
    ) -> Message:
        """Post body to endpoint/v3/method. Every failure raises UnavailableError."""
        return await self._send_request(f"{endpoint}/v3/{method}", body, Message, timeout)

    async def read_members(self, peer_url: str, timeout: float) -> list[Message]:
        """Unlike the gateway, a peer URL also answers before its member has reached a quorum."""
        return await self._send_request(f"{peer_url}/members", None, list[Message], timeout)

    async def read_cluster_version(self, peer_url: str, timeout: float) -> str:
        reply = await self._send_request(f"{peer_url}/version", None, Message, timeout)
        return str(reply.get("etcdcluster"))

    async def describe_outage(self, endpoints: Sequence[str]) -> str:
        """Name the members to start. One that has never had a quorum does not reply either."""

        async def describe_member(endpoint: str) -> str:
            try:
                await self._send_request(f"{endpoint}/version", None, Message, PROBE_TIMEOUT)
            except UnavailableError as error:
                if isinstance(error.__cause__, TimeoutError):
                    return f"the metadata node at {endpoint} is paused, cut off or starting"
                return f"start the metadata node at {endpoint}"
            return ""

        causes = await gather_results(map(describe_member, endpoints))
        return "; ".join(filter(None, causes)) or "the metadata nodes are running"

    async def _send_request(
        self, url: str, body: Message | None, reply_type: type[Reply], timeout: float
    ) -> Reply:
        if self._session is None:
            connector = aiohttp.TCPConnector(ssl=self._tls or True, limit=0)
            self._session = aiohttp.ClientSession(
                connector=connector, headers={"Host": GATEWAY_HOST}
            )
        try:
            async with self._session.request(
                "GET" if body is None else "POST",
                url,
                data=None if body is None else msgspec.json.encode(body),
                timeout=aiohttp.ClientTimeout(total=timeout),
                allow_redirects=False,
            ) as response:
                content = await response.read()
            if response.status != 200:
                raise EtcdStatusError(
                    f"etcd at {url} returned status={response.status}: "
                    f"{content[:200].decode(errors='replace')}"
                )
            return msgspec.json.decode(content, type=reply_type)
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            cause = str(error) or f"no reply within timeout={timeout:.1f} s"
            raise UnavailableError(f"etcd at {url} failed: {cause}") from error

    async def close(self) -> None:
        if self._session is not None:
            await self._session.close()
            self._session = None
