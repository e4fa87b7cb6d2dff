"""Refuses a second process with the id of a running node, such as one on a copied directory."""

from dualgap.errors import CallTimeoutError, ConflictError, ProtocolVersionError, UnavailableError
from dualgap.membership.heartbeats import GetIdentity, NodeIdentity
from dualgap.node.context import NodeContext

PROBE_TIMEOUT = 0.5


async def require_stopped_process(
    context: NodeContext, previous: NodeIdentity, successor: NodeIdentity
) -> None:
    """Return if successor may take over the node id of previous.

    Raises ConflictError, which ends successor, if another process still answers under that id.
    A silent process may be paused, and is refused in its turn when it resumes. That costs the
    cluster at most what an old disk does, so a server without replicas is not taken over.
    """
    try:
        running = await context.network.call(previous.address, GetIdentity(), PROBE_TIMEOUT)
    except (CallTimeoutError, ProtocolVersionError) as error:
        if previous.role == "server" and context.metadata.replica_count == 1:
            raise UnavailableError(
                f"node {previous.node_id} may still be running: {error}"
            ) from error
    except UnavailableError:
        pass
    else:
        if running.node_id == successor.node_id and running != successor:
            raise ConflictError(
                f"node {running.node_id} is already running at {running.address}: "
                "every node needs its own data directory and --node-id"
            )
