"""Reads ranges from whichever replicas answer."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Iterator, Sequence

from dualgap.errors import MissingBlobError, UnavailableError
from dualgap.runtime.concurrency import Steps, gather_results, get_loop_time, run_in_slices
from dualgap.runtime.tasks import CompletionQueue, TaskSet
from dualgap.storage.blob_messages import (
    MAX_REPLY_SIZE,
    UNKNOWN_LENGTH,
    BlobRange,
    FindBlobs,
    ReadExtents,
    VerifyBlob,
)
from dualgap.storage.digests import Buffer, Digest
from dualgap.storage.placement import ServerInfo, ServerSet, rank_servers, select_servers
from dualgap.storage.range_stream import stream_ranges
from dualgap.storage.server_health import HedgeTimer, ServerHealth

MAX_CONCURRENT_BATCHES = 8
MAX_BATCH_RANGE_COUNT = 1024
MIN_BYTES_PER_SECOND = 16 << 20
LOCATE_TIMEOUT = 5.0
TIMER_RESOLUTION = 0.001
SLOW_READ_SECONDS = 1.0
# Extends a read's timeout while replies arrive. On a slow link, it waits behind the other reads.
SLOW_READ_TIMEOUT_FACTOR = 60
# Querying every server is expensive, so a read that is only slow waits this many hedge delays.
LOCATE_DELAY_FACTOR = 20


def split_into_batches(ranges: Sequence[BlobRange]) -> Iterator[list[BlobRange]]:
    """Yield batches that fit in one reply, or that consist of one larger range.

    Ranges of unknown length share a batch, which takes several replies if they are large.
    """
    batch: list[BlobRange] = []
    size = 0
    for item in ranges:
        length = 0 if item.length == UNKNOWN_LENGTH else item.length
        if batch and (size + length > MAX_REPLY_SIZE or len(batch) == MAX_BATCH_RANGE_COUNT):
            yield batch
            batch, size = [], 0
        batch.append(item)
        size += length
    if batch:
        yield batch


class HedgedRead:
    """One read of many ranges, with one batch at a time in flight per server.

    The ranges that a server fails to deliver, or on which it makes no progress for a hedge delay,
    are read recursively with that server's address added to `excluded`.

    It times out after an interval of timeout seconds in which it gets no reply, and no slow
    transfer progresses.

    With read_counts, which it updates, it prefers the replica whose address has the lowest count.
    """

    def __init__(
        self,
        health: ServerHealth,
        timer: HedgeTimer,
        server_set: ServerSet,
        timeout: float,
        read_counts: Counter[str] | None = None,
    ) -> None:
        self._read_counts = read_counts
        self._health = health
        self._timer = timer
        self._server_set = server_set
        self._timeout, self._max_seconds = timeout, SLOW_READ_TIMEOUT_FACTOR * timeout
        self._reply_count = 0
        self._start_time = get_loop_time()
        self._contents: dict[Digest, Buffer] = {}
        self._candidates: dict[Digest, list[ServerInfo]] = {}
        self._absent_blobs: set[Digest] = set()
        self._replica_ids: dict[Digest, set[str]] = {}

    async def read_available_ranges(self, ranges: Sequence[BlobRange]) -> list[Buffer | None]:
        await self._read_until_timeout(ranges)
        return [self._contents.get(item.digest) for item in ranges]

    async def _read_until_timeout(self, ranges: Sequence[BlobRange]) -> str:
        """Return the cause for the ranges that remain unread."""
        check: asyncio.TimerHandle

        def check_progress(previous: tuple[int, ...]) -> None:
            nonlocal check
            progress, now = self._get_progress(), loop.time()
            if progress == previous or now >= self._start_time + self._max_seconds:
                deadline.reschedule(now)
            else:
                check = loop.call_later(self._timeout, check_progress, progress)

        loop = asyncio.get_running_loop()
        try:
            async with asyncio.timeout(None) as deadline:
                check = loop.call_later(self._timeout, check_progress, self._get_progress())
                try:
                    await self._read_from_replicas(ranges, excluded=(), is_hedge=False)
                finally:
                    check.cancel()
        except TimeoutError:
            return f"timeout={self._timeout:g} s expired"
        return "no reachable server has an intact copy"

    def _get_progress(self) -> tuple[int, ...]:
        """The replies to other fast reads do not count: this read cannot be queued behind them."""
        return self._reply_count, *self._health.get_slow_transfer_progress()

    async def read_ranges(self, ranges: Sequence[BlobRange]) -> list[Buffer]:
        cause = await self._read_until_timeout(ranges)
        for item in self._select_unread(ranges):
            if item.blob in self._absent_blobs:
                raise MissingBlobError(f"no server stores blob {item.blob}")
            servers = self._server_set.servers
            if silent := [one.node_id for one in servers if not self._health.is_responsive(one)]:
                cause += f"; start the servers that do not answer ({', '.join(silent)})"
            elif replica_ids := ", ".join(sorted(self._replica_ids.get(item.blob, ()))):
                cause += f"; check the disk of {replica_ids} for read errors"
            raise UnavailableError(f"cannot read blob {item.blob}: {cause}")
        return [self._contents[item.digest] for item in ranges]

    def _select_unread(self, ranges: Sequence[BlobRange]) -> list[BlobRange]:
        return [item for item in ranges if item.digest not in self._contents]

    def _choose_address(self, blob: Digest, excluded: tuple[str, ...]) -> str | None:
        if blob not in self._candidates:
            # The extra candidate is where a write goes when it skips a preferred server.
            ranked = rank_servers(self._server_set.servers, blob)
            count, counts = self._server_set.replica_count, self._read_counts
            self._candidates[blob] = servers = select_servers(ranked, count + 1)
            if counts is not None and servers:
                servers[:count] = sorted(servers[:count], key=lambda server: counts[server.address])
                counts[servers[0].address] += 1
        servers = [server for server in self._candidates[blob] if server.address not in excluded]
        return max(servers, key=self._health.is_responsive).address if servers else None

    async def _read_from_replicas(
        self, ranges: Sequence[BlobRange], excluded: tuple[str, ...], is_hedge: bool
    ) -> None:
        """is_hedge means that an excluded server may still deliver the ranges."""
        groups: dict[str | None, list[BlobRange]] = {}

        def group_ranges() -> Steps[None]:
            for item in self._select_unread(ranges):
                is_ranked = item.blob in self._candidates
                groups.setdefault(self._choose_address(item.blob, excluded), []).append(item)
                yield 1 if is_ranked else 1 + len(self._server_set.servers) // 4

        await run_in_slices(group_ranges())
        semaphore = asyncio.Semaphore(MAX_CONCURRENT_BATCHES)

        async def read_group(address: str | None, group: list[BlobRange]) -> None:
            if address is None:
                await self._read_from_any_server(group, excluded, is_hedge)
                return
            for batch in split_into_batches(group):
                async with semaphore:
                    if self._choose_address(batch[0].blob, excluded) == address:
                        await self._read_batch(address, batch, excluded, is_hedge)
                    else:  # The server became suspected while this batch was queued.
                        await self._read_from_replicas(batch, excluded, is_hedge)

        # Workers read different ranges of the same blobs. In the order of the blobs, all of them
        # would call the same few servers at once.
        ordered = sorted(groups.items(), key=lambda item: item[1][0].digest)
        await gather_results(read_group(address, group) for address, group in ordered)

    async def _read_batch(
        self, address: str, batch: list[BlobRange], excluded: tuple[str, ...], is_hedge: bool
    ) -> None:
        progress_time = get_loop_time()
        excluded = (*excluded, address)
        known_size = sum(item.length for item in batch if item.length != UNKNOWN_LENGTH)
        transfer_duration = min(known_size, MAX_REPLY_SIZE) / MIN_BYTES_PER_SECOND

        def get_hedge_timeout() -> float:
            return progress_time + transfer_duration + self._timer.delay - get_loop_time()

        async def send_request(request: ReadExtents) -> list[memoryview | None]:
            nonlocal progress_time
            reply = await self._health.call_server(address, request, self._max_seconds)
            if any(reply):
                self._reply_count += 1
                self._timer.record_latency(get_loop_time() - progress_time)
                if get_loop_time() - self._start_time >= SLOW_READ_SECONDS:
                    self._health.slow_reply_count += 1
            progress_time = get_loop_time()
            return reply

        async def read_primary() -> None:
            with contextlib.suppress(UnavailableError):
                corrupt_ranges = await stream_ranges(send_request, batch, self._contents)
                for blob in dict.fromkeys(item.blob for item in corrupt_ranges):
                    self._health.notify_server(address, VerifyBlob(blob))

        with TaskSet() as tasks:
            reads: CompletionQueue[None] = CompletionQueue(tasks)
            primary = reads.start_task(read_primary())
            while (timeout := get_hedge_timeout()) > TIMER_RESOLUTION:
                if await reads.poll_task(timeout):
                    primary.result()
                    await self._read_from_replicas(batch, excluded, is_hedge)
                    return
            reads.start_task(self._read_from_replicas(batch, excluded, is_hedge=True))
            while reads.pending_count and self._select_unread(batch):
                (await reads.pop_task()).result()
            if not primary.done():
                self._health.suspect_server(address)

    async def _read_from_any_server(
        self, ranges: list[BlobRange], excluded: tuple[str, ...], is_hedge: bool
    ) -> None:
        """Query every server for the blobs of ranges, and read those that are found."""
        if is_hedge:
            await asyncio.sleep(min(LOCATE_DELAY_FACTOR * self._timer.delay, self._timeout / 4))
        blobs = list(dict.fromkeys(item.blob for item in ranges))
        request = FindBlobs(blobs, includes_recoverable=True)  # A read error is not an absence.
        servers = self._server_set.servers
        absent_counts = dict.fromkeys(request.digests, 0)

        async def query_server(server: ServerInfo) -> None:
            with contextlib.suppress(UnavailableError):
                found = set(await self._health.call_server(server.address, request, LOCATE_TIMEOUT))
                for blob in request.digests:
                    if blob in found:
                        self._candidates[blob].append(server)
                        self._replica_ids.setdefault(blob, set()).add(server.node_id)
                    else:
                        absent_counts[blob] += 1

        located: list[BlobRange] = []
        with TaskSet() as tasks:
            queries: CompletionQueue[None] = CompletionQueue(tasks)
            for server in servers:
                queries.start_task(query_server(server))
            while queries.pending_count and len(located) < len(ranges):
                (await queries.pop_task()).result()
                located = [item for item in ranges if self._choose_address(item.blob, excluded)]
        self._absent_blobs.update(
            blob for blob, count in absent_counts.items() if count == len(servers) > 0
        )
        await self._read_from_replicas(located, excluded, is_hedge)
