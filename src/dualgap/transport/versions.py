"""The protocol version, which is the third byte of every frame, and the refusal of other ones.

Raise PROTOCOL_VERSION in each release that changes a message or its meaning. A node answers a frame
of another version with an error frame of its own version, from which the caller derives its error.
That error is final only in a heartbeat or for a client. Otherwise the peer counts as unavailable,
so that one node of a later release cannot end the leader or its jobs.
"""

from dualgap.errors import DualgapError, OutdatedProgramError, ProtocolVersionError

PROTOCOL_VERSION = 4
# The versions of the releases up to 0.3.0, and of 0.4.0. A node answers their callers in their
# version, and refuses each request except those of a ModelReader.
READER_PROTOCOL_VERSIONS = 2, 3
# These requests change nothing. They, their replies and the records of storage/weights.py must stay
# readable by those releases, which tests/compatibility/test_old_readers.py runs.
READER_REQUESTS = frozenset(
    ["GetClusterTag", "GetVersion", "ListVersions", "GetServerSet", "FindBlobs", "ReadExtents"]
) | {"PollVersion", "GetWeightChanges"}  # Since release 0.4.0.
# What the nodes of those releases send to a coordinator that they do not need.
PROBE_REQUESTS = frozenset(["GetIdentity", "CountReachableNodes", "GetKnownRecord"])


def create_outdated_program_error(program_version: int, cluster_version: int) -> DualgapError:
    return OutdatedProgramError(
        f"this program must be upgraded: it has protocol_version={program_version}, and the "
        f"cluster has protocol_version={cluster_version}"
    )


def create_peer_error(address: str, peer_version: int) -> DualgapError:
    """Return the error of a call that the node at address has answered with peer_version."""
    if peer_version > PROTOCOL_VERSION:
        return create_outdated_program_error(PROTOCOL_VERSION, peer_version)
    return ProtocolVersionError(
        f"the cluster must be upgraded: the node at {address} has protocol_version={peer_version}, "
        f"and this program has protocol_version={PROTOCOL_VERSION}"
    )
