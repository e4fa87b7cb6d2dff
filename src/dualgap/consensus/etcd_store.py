"""A MetadataStore on an etcd cluster, with failover between its members."""

import asyncio
import ssl
from base64 import b64decode, b64encode
from collections import Counter
from collections.abc import Sequence

from dualgap.consensus.etcd_gateway import EtcdGateway, Message
from dualgap.consensus.metadata import OPERATION_TIMEOUT, REPLICA_COUNT
from dualgap.errors import ForeignClusterError, UnavailableError
from dualgap.runtime.concurrency import gather_results, get_loop_time
from dualgap.runtime.tasks import CompletionQueue, TaskSet
from dualgap.storage.server_health import HedgeTimer

KEY_PREFIX = b"dualgap/"
MIN_HEDGE_DELAY = 0.15


def _encode_bytes(value: bytes) -> str:
    return b64encode(value).decode()


def _encode_key(key: str, suffix: bytes = b"") -> str:
    return _encode_bytes(KEY_PREFIX + key.encode() + suffix)


def _decode_range(reply: Message) -> dict[str, bytes]:
    return {
        b64decode(item["key"]).removeprefix(KEY_PREFIX).decode(): b64decode(item.get("value", ""))
        for item in reply.get("kvs", ())
    }


def _decode_store_id(reply: Message) -> str:
    return f"{int(reply['header']['cluster_id']):016x}"


def _decode_transaction_read(reply: Message, key: str) -> bytes | None:
    return _decode_range(reply["responses"][0]["response_range"]).get(key)


def create_read_transaction(key: str) -> Message:
    """Return a transaction that reads key through the Raft log.

    A member that was paused can serve a stale range request or read-only transaction. The delete
    never runs, since no version is negative, but etcd treats the transaction as a write.
    """
    target = {"key": _encode_key(key)}
    return {
        "compare": [{**target, "target": "VERSION", "result": "LESS", "version": 0}],
        "success": [{"request_delete_range": target}],
        "failure": [{"request_range": target}],
    }


class EtcdStore:
    """Sends to the member that answered last, and to the next one after each hedge delay.

    A write can therefore be applied twice, or late. That is harmless for swap_value with values
    that never repeat; put_value and delete_value are only used for node discovery.

    Each loser closes its connection, so the next hedge needs a TLS handshake. The delay grows with
    the latency and after timeouts, because those handshakes would keep slow members overloaded.
    Each call still tries a majority, and after a timeout the next call starts with the others.
    """

    def __init__(self, endpoints: Sequence[str], tls: ssl.SSLContext | None) -> None:
        self.replica_count = REPLICA_COUNT
        self._endpoints = [endpoint.rstrip("/") for endpoint in endpoints]
        self._gateway = EtcdGateway(tls)
        self._preferred_index = 0
        self._hedge_timer = HedgeTimer(MIN_HEDGE_DELAY)
        self._majority_count = len(endpoints) // 2 + 1
        self._max_hedge_delay = OPERATION_TIMEOUT / self._majority_count
        self._store_id: str | None = None

    async def read_store_id(self) -> str:
        """Return the etcd cluster id of most endpoints. Later calls ignore members with another.

        etcd derives it from the first members' peer URLs, so it survives the loss of all data.
        """
        votes: Counter[str] = Counter()
        cause = "the endpoints belong to different etcd clusters"
        body = {"key": _encode_key(""), "serializable": True}
        with TaskSet() as tasks:
            calls: CompletionQueue[Message] = CompletionQueue(tasks)
            for endpoint in self._endpoints:
                calls.start_task(self._call_member(endpoint, "kv/range", body, OPERATION_TIMEOUT))
            while calls.pending_count:
                try:
                    store_id = _decode_store_id((await calls.pop_task()).result())
                except UnavailableError as error:
                    cause = str(error)
                    continue
                votes[store_id] += 1
                if 2 * votes[store_id] > len(self._endpoints):
                    self._store_id = store_id
                    return store_id
        raise await self._create_outage_error(f"no majority of etcd members answered: {cause}")

    async def read_value(self, key: str) -> bytes | None:
        reply, _ = await self._call_cluster("kv/txn", create_read_transaction(key))
        return _decode_transaction_read(reply, key)

    async def read_recent_value(self, key: str) -> bytes | None:
        reply, _ = await self._call_cluster("kv/range", {"key": _encode_key(key)})
        return _decode_range(reply).get(key)

    async def swap_value(self, key: str, expected: bytes | None, value: bytes) -> bytes | None:
        target = {"key": _encode_key(key)}
        condition: Message = (
            {"target": "VERSION", "version": 0}
            if expected is None
            else {"target": "VALUE", "value": _encode_bytes(expected)}
        )
        transaction = {
            "compare": [{**target, **condition, "result": "EQUAL"}],
            "success": [{"request_put": {**target, "value": _encode_bytes(value)}}],
            "failure": [{"request_range": target}],
        }
        reply, attempt_count = await self._call_cluster("kv/txn", transaction)
        current = value if reply.get("succeeded") else _decode_transaction_read(reply, key)
        if current != value and attempt_count > 1:
            raise UnavailableError(f"the swap of key={key} may have been applied and overwritten")
        return current

    async def put_value(self, key: str, value: bytes) -> None:
        await self._call_cluster("kv/put", {"key": _encode_key(key), "value": _encode_bytes(value)})

    async def list_values(self, prefix: str) -> dict[str, bytes]:
        bounds = {"key": _encode_key(prefix), "range_end": _encode_key(prefix, b"\xff")}
        reply, _ = await self._call_cluster("kv/range", {**bounds, "serializable": True})
        return _decode_range(reply)

    async def delete_value(self, key: str) -> None:
        await self._call_cluster("kv/deleterange", {"key": _encode_key(key)})

    async def probe_members(self) -> dict[str, bool]:
        """A member is live if it reaches a quorum. While none does, it only has to answer."""

        async def probe_member(endpoint: str, is_serializable: bool) -> tuple[str, bool]:
            body = {"key": _encode_key(""), "serializable": is_serializable}
            try:
                await self._call_member(endpoint, "kv/range", body, OPERATION_TIMEOUT)
            except UnavailableError:
                return endpoint, False
            return endpoint, True

        for is_serializable in False, True:
            probes = (probe_member(endpoint, is_serializable) for endpoint in self._endpoints)
            if any((members := dict(await gather_results(probes))).values()):
                break
        return members

    async def close(self) -> None:
        await self._gateway.close()

    async def _call_member(
        self, endpoint: str, method: str, body: Message, timeout: float
    ) -> Message:
        reply = await self._gateway.call_member(endpoint, method, body, timeout)
        if self._store_id is not None and _decode_store_id(reply) != self._store_id:
            raise ForeignClusterError(f"etcd at {endpoint} belongs to another etcd cluster")
        return reply

    async def _call_cluster(self, method: str, body: Message) -> tuple[Message, int]:
        """Return the first successful reply, and the number of attempts that were started.

        Members are retried cyclically, because etcd silently drops a proposal that a follower
        forwarded to a failed leader.
        """
        deadline = get_loop_time() + OPERATION_TIMEOUT
        first_index = self._preferred_index
        attempts: dict[asyncio.Task[Message], tuple[int, float]] = {}  # Member index, start time.
        failure_count = 0
        cause = "no member replied"
        with TaskSet() as tasks:
            calls: CompletionQueue[Message] = CompletionQueue(tasks)
            while (timeout := deadline - get_loop_time()) > 0:
                index = (first_index + len(attempts)) % len(self._endpoints)
                call = self._call_member(self._endpoints[index], method, body, timeout)
                attempts[calls.start_task(call)] = index, get_loop_time()
                hedge_delay = min(self._max_hedge_delay, self._hedge_timer.delay)
                while task := await calls.poll_task(hedge_delay):
                    try:
                        reply = task.result()
                    except UnavailableError as error:
                        cause = str(error)
                        failure_count += 1
                        if failure_count < len(self._endpoints):
                            break  # The first failures cause a failover without delay.
                    else:
                        self._preferred_index, start_time = attempts[task]
                        self._hedge_timer.record_latency(get_loop_time() - start_time)
                        return reply, len(attempts)
        self._hedge_timer.record_latency(self._max_hedge_delay / 2)
        if self._preferred_index == first_index:  # Otherwise a concurrent call has changed it.
            self._preferred_index = (first_index + self._majority_count) % len(self._endpoints)
        cause = f"etcd is unavailable after timeout={OPERATION_TIMEOUT} s: {cause}"
        raise await self._create_outage_error(cause)

    async def _create_outage_error(self, cause: str) -> UnavailableError:
        return UnavailableError(f"{cause}; {await self._gateway.describe_outage(self._endpoints)}")
