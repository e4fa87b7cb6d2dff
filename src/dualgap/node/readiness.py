"""Decides whether a node has resumed its duties, so that the next one may be restarted."""

from dualgap.consensus.metadata import count_voters
from dualgap.consensus.root_record import StoreWitnessRecord
from dualgap.consensus.stored_record import read_root_record
from dualgap.errors import UnavailableError
from dualgap.node.context import NodeContext
from dualgap.protocol.api import CountResponses, Role
from dualgap.storage.blob_messages import CheckDisk
from dualgap.storage.placement import ServerSet
from dualgap.transport.calls import Request

READINESS_TIMEOUT = 5.0


class CheckReadiness(Request[None], frozen=True):
    """Raises UnavailableError with the cause unless the node is ready."""


async def require_ready_role(context: NodeContext, role: Role, server_set: ServerSet) -> None:
    """A coordinator must answer a read. A server must store blobs, and vote if it is needed."""
    network = context.network
    if role == "coordinator":
        await network.call(context.address, CountResponses(), READINESS_TIMEOUT)
    if role != "server":
        return
    await network.call(context.address, CheckDisk(), READINESS_TIMEOUT)
    record = await read_root_record(context.metadata)
    usable_count = len({server.address for server in server_set.servers if server.accepts_blobs})
    has_few_witnesses = 0 < len(record.witnesses) < count_voters(usable_count)
    if not record.is_unanimous and (record.outgoing_witnesses or has_few_witnesses):
        raise UnavailableError("the leader is changing the witnesses")
    if any(
        context.node_id == item.node_id or context.address == item.address
        for item in record.witnesses
    ):
        await network.call(context.address, StoreWitnessRecord(record), READINESS_TIMEOUT)
