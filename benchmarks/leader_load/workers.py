"""Many workers in one process. They send messages of the real size, but hold no rows."""

import asyncio
import gc
import random
import time

import numpy as np
import uvloop

from dualgap.cluster.node_process import raise_open_file_limit
from dualgap.node.context import NodeContext
from dualgap.node.leader_link import LeaderLink
from dualgap.protocol.attempt import list_states
from dualgap.protocol.heartbeats import NodeLoad
from dualgap.protocol.manifest import DualGroup
from dualgap.protocol.messages import (
    FeatureListReference,
    LoadBlocks,
    LoadReport,
    PushUpdate,
    Ready,
    RunAttempt,
)
from dualgap.solver.evaluation import LOSS_SUM, REPAIRED_RESIDUAL, ROW_RESIDUAL, SUM_COUNT
from dualgap.solver.feature_lists import count_shard_words, encode_feature_list
from dualgap.solver.parameters import WorkerReport
from dualgap.storage.blob_client import BlobClient, BlobRange
from dualgap.storage.metadata import MetadataStore
from dualgap.storage.metadata_factory import open_metadata_store
from dualgap.transport.calls import Router
from dualgap.transport.listener import bind_socket, open_listener
from dualgap.transport.tcp import TcpNetwork
from dualgap.worker.job import MAX_CHAIN_LENGTH

BLOCK_ROW_COUNT, BLOCK_NONZERO_COUNT = 2000, 80_000
PHASES = ("load", "pull", "decode", "pass", "encode", "push")
TRAFFIC = dict.fromkeys(("model_bytes", "update_bytes", "dual_bytes", "touched_features"), 1)


class FakeWorker:
    """Each pass, and each load of new blocks, takes between 0.8 and 1 times pass_seconds."""

    def __init__(self, index: int, metadata: MetadataStore, pass_seconds: float) -> None:
        self._socket = bind_socket("127.0.0.1:0")
        address = f"127.0.0.1:{self._socket.getsockname()[1]}"
        self._network, self._router, self._node_id = TcpNetwork(), Router(), f"fake-{index}"
        context = NodeContext(
            self._node_id, address, "", "0", self._network, self._router, metadata
        )
        self.link = LeaderLink(context, "worker", NodeLoad)
        self._index = index
        self._pass_seconds = pass_seconds

    async def run(self, blobs: BlobClient) -> None:
        self._router.add_handler(LoadBlocks, self._load_blocks)
        self._router.add_handler(RunAttempt, lambda request: self._run_attempt(request, blobs))
        async with open_listener(self._socket, self._network, self._router):
            await self.link.run()

    async def _wait_for_pass(self) -> None:
        await asyncio.sleep(self._pass_seconds * random.uniform(0.8, 1))

    async def _load_blocks(self, request: LoadBlocks) -> LoadReport:
        words = np.zeros(count_shard_words(request.problem), np.int64)
        self._features = FeatureListReference(self._node_id, "", encode_feature_list(words))
        if any(group.worker_id != self._node_id for group in request.groups):
            await self._wait_for_pass()
        return LoadReport(0, 0.0)

    async def _open_attempt(self, request: RunAttempt) -> None:
        """A shard learns of an attempt from its first update. The leader does not include it."""
        address, shard = request.shards[self._index % len(request.shards)]
        update = PushUpdate(self._features, request.attempt_id, shard, request.parameters, b"")
        await self._network.call(address, update, request.timeout)

    async def _run_attempt(self, request: RunAttempt, blobs: BlobClient) -> Ready:
        content = f"{self._node_id}/{time.time()}".encode()
        digest, *_ = await asyncio.gather(
            blobs.put_blob(content, request.stamp, request.timeout),
            self._open_attempt(request),
            self._wait_for_pass(),
        )
        chain = (*request.groups[0].chain, BlobRange(digest, 0, len(content), digest))
        chain = chain[-1:] if len(chain) > MAX_CHAIN_LENGTH else chain
        block_ids = tuple(sorted(sum((group.block_ids for group in request.groups), ())))
        evaluated_ids = () if request.parameters.is_sweep else block_ids
        # A loss sum far above the dual sum keeps the job from being certified.
        block_sums = np.zeros((len(evaluated_ids), SUM_COUNT))
        block_sums[:, [LOSS_SUM, ROW_RESIDUAL, REPAIRED_RESIDUAL]] = BLOCK_ROW_COUNT / request.round
        return Ready(
            request.attempt_id,
            request.base,
            list_states(request.groups),
            DualGroup(self._node_id, chain, block_ids),
            WorkerReport(1, 1, 0.0, 1.0, 1.0, 1),
            block_ids,
            block_sums.tobytes(),
            1.0,
            dict.fromkeys(PHASES, 0.0) | {"pass": self._pass_seconds},
            TRAFFIC,
        )


def run_workers(indices: range, endpoints: tuple[str, ...], pass_seconds: float) -> None:
    async def serve_workers() -> None:
        metadata = open_metadata_store(endpoints, None)
        workers = [FakeWorker(index, metadata, pass_seconds) for index in indices]
        # One shared client avoids a connection for each pair of worker and server.
        await asyncio.gather(*(worker.run(workers[0].link.blobs) for worker in workers))

    raise_open_file_limit()
    gc.disable()  # A collection would delay the heartbeats of all workers at once.
    uvloop.run(serve_workers())
