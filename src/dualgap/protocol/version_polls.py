"""The read with which a ModelReader polls, and the weights that it may download in advance."""

import msgspec

from dualgap.protocol.records import Version
from dualgap.storage.digests import Digest
from dualgap.transport.calls import Request


class VersionPoll(msgspec.Struct, frozen=True):
    """pending_weights is the WeightIndex of a warm start's head, which its running pass may
    certify with another intercept. It is no version, and must not be served.

    is_pull_complete means that the workers have their model, so a download does not delay them.
    """

    version: Version
    pending_weights: Digest | None = None
    is_pull_complete: bool = False


class PollVersion(Request[VersionPoll], frozen=True):
    """A linearizable read, with the fields of GetVersion."""

    model: str
    selector: str
