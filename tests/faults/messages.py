"""Recognizes messages on the wire, only to choose the moment and the target of a fault.

Each test requires its pattern to match, so a changed wire format cannot disable a fault.
"""

import base64
import re

from dualgap.transport.frames import HEADER, MAGIC

ANNOUNCEMENT = b"RunAttempt"
MODEL_PULL = b"PullModel"
UPDATE_SLICE = b"PushUpdate"
SHARD_SUM = b"SumUpdates"
SHARD_STEP = b"ApplyStep"
BLOB_WRITE = b"PutBlob"
WITNESS_RECORD_UPDATE = b"StoreWitnessRecord"
IMPORT_COMMIT = b"AddPartitions"
DATASET_DELETION = b"DeleteDataset"
DOWNLOAD = rb"/weights\S* HTTP"
ROOT_SWAP = rb'"request_put": ?\{"key": ?"' + re.escape(base64.b64encode(b"dualgap/root"))
ROUND_MESSAGES = b"|".join(
    [
        ANNOUNCEMENT,
        MODEL_PULL,
        UPDATE_SLICE,
        SHARD_SUM,
        SHARD_STEP,
        BLOB_WRITE,
        WITNESS_RECORD_UPDATE,
    ]
)


def create_deletion_pattern(blob_write: bytes) -> bytes:
    """Return a pattern for the requests that delete the blob that blob_write stores."""
    return b"(?s)DeleteBlobs.*" + re.search(b"[0-9a-f]{32}", blob_write)[0]


def list_complete_messages(chunk: bytes) -> list[bytes]:
    """Return the single-frame messages with which chunk starts."""
    messages = []
    while len(chunk) >= HEADER.size and chunk.startswith(MAGIC):
        *_, size, offset = HEADER.unpack_from(chunk)
        if offset or len(chunk) < HEADER.size + size:
            break
        messages.append(chunk[: HEADER.size + size])
        chunk = chunk[HEADER.size + size :]
    return messages
