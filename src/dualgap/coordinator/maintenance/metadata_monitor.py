"""Probes the metadata nodes, which send no heartbeats."""

import asyncio

from dualgap.consensus.metadata import MetadataStore
from dualgap.protocol.api import MetadataNodeStatus

PROBE_INTERVAL = 1.0


class MetadataMonitor:
    """nodes is the last result. Followers probe too, so that a new leader already has one."""

    def __init__(self, metadata: MetadataStore) -> None:
        self.nodes: tuple[MetadataNodeStatus, ...] = ()
        self._metadata = metadata

    async def run(self) -> None:
        while members := await self._metadata.probe_members():
            self.nodes = tuple(MetadataNodeStatus(*member) for member in members.items())
            await asyncio.sleep(PROBE_INTERVAL)
