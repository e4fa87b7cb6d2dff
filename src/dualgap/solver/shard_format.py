"""The stored record of a shard's state, and its format versions."""

import msgspec

from dualgap.errors import FormatVersionError
from dualgap.solver.arrays import Buffer
from dualgap.solver.parameters import Metric, ShardSummary
from dualgap.solver.problem import Problem

# Version 1 always retains every position. Versions 1 and 2 derived other weights from the same
# state in a job with outliers and l1 > 0.
FORMAT_VERSION = 3


class _StoredVersion(msgspec.Struct, frozen=True):
    format_version: int


class StoredState(_StoredVersion, frozen=True):
    """The part of a state that changes in every step. metric is None during the sweep."""

    step_index: int
    metric: Metric | None
    summary: ShardSummary
    limbs: list[bytes]
    vectors: list[bytes]
    streaks: bytes
    drifts: bytes
    skipped_shares: bytes = b""
    has_history: bool = False


def decode_stored_state(problem: Problem, shard_index: int, content: Buffer) -> StoredState:
    format_version = msgspec.msgpack.decode(content, type=_StoredVersion).format_version
    if format_version not in (1, 2, FORMAT_VERSION):
        raise FormatVersionError(
            f"shard {shard_index} has format version {format_version}; expected {FORMAT_VERSION}"
        )
    if format_version < FORMAT_VERSION and problem.has_outliers and problem.l1:
        raise FormatVersionError(
            f"shard {shard_index} has format version {format_version}, which is unsupported with "
            "sentinel values and l1 > 0; train the model again without a warm start"
        )
    return msgspec.msgpack.decode(content, type=StoredState)
