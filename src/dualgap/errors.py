"""Errors that users see. Each class keeps its type when it crosses a remote call."""


class DualgapError(Exception):
    """Base class. exit_status is the CLI's exit status and http_status the HTTP API's."""

    exit_status = 1
    http_status = 500


class InvalidInputError(DualgapError, ValueError):
    """A file, option or request is invalid. Nothing stored has changed."""

    exit_status = 2
    http_status = 400


class InvalidRowError(InvalidInputError):
    """Row row_index of a batch is invalid. A reader translates the index to a file position."""

    def __init__(self, cause: str, row_index: int = 0) -> None:
        super().__init__(cause)
        self.row_index = row_index


class BatchSizeError(Exception):
    """A cross has too many features in a batch. Its reader divides it into part_count parts."""

    def __init__(self, part_count: int) -> None:
        super().__init__(part_count)
        self.part_count = part_count


class NotFoundError(InvalidInputError):
    """The named model, version, job, dataset, node or blob does not exist."""

    http_status = 404


class MissingBlobError(NotFoundError):
    """None of the servers that the reader knows has a blob."""


class ConflictError(InvalidInputError):
    """The request contradicts stored state, such as a second job on one model."""

    http_status = 409


class StaleRequestError(ConflictError):
    """Another change of the same name was committed first. No copy of the request takes effect."""


class ForgottenRequestError(ConflictError):
    """Like StaleRequestError, but that change may have been a copy of this request."""


class CollectedError(InvalidInputError):
    """The version existed, but retention has removed its weights."""

    http_status = 410


class PermissionDeniedError(InvalidInputError):
    """The caller's credential does not permit the request."""

    http_status = 403


class FormatVersionError(InvalidInputError):
    """Stored data or a peer has a version that this release cannot read."""


class NotCertifiedError(DualgapError):
    """A job ended without reaching its target gap."""

    exit_status = 3


class UnavailableError(DualgapError):
    """A node or a quorum did not answer. The outcome is unknown, and a retry is safe."""

    exit_status = 4
    http_status = 503


class CallTimeoutError(UnavailableError):
    """A node neither answered nor refused a call, so it may be paused or cut off."""


class ConnectError(UnavailableError):
    """A connection was refused or timed out, so nothing was transferred on it."""


class RetryTimeoutError(UnavailableError):
    """A client has retried for its retry_timeout, so no enclosing operation retries again."""


class RequestPendingError(UnavailableError):
    """A submission waits in a healthy cluster, so its repetition has a new retry_timeout."""


class ForeignClusterError(UnavailableError):
    """The node at an address belongs to another cluster than the caller, and did nothing."""


class ProtocolVersionError(UnavailableError):
    """The node at an address has another protocol version than the caller, and did nothing."""


class OutdatedProgramError(ProtocolVersionError):
    """The caller's protocol version is the lower one."""


class DiskFailureError(UnavailableError):
    """A server answered with an I/O error other than a full disk."""


class DiskFullError(UnavailableError):
    """A server has no space for a write."""


class ExpiredWriteSequenceError(UnavailableError):
    """A change was not committed, and never will be, because its blobs must be written again."""


class MemoryFullError(UnavailableError):
    """A node has no memory for more blocks or shards. Another node may have."""


class UnknownFeatureSetError(UnavailableError):
    """A server lacks a worker's feature set, and did nothing. The worker must announce it again."""


class InternalError(UnavailableError):
    """A handler raised an unexpected exception. Another node may succeed, but a retry may not."""

    exit_status = 1
    http_status = 500


class LostRecordError(InvalidInputError, UnavailableError):
    """No server has an intact copy of a committed record. A retry needs a restored disk."""

    exit_status = 2
    http_status = 410


class UnknownRequestError(InvalidInputError, UnavailableError):
    """A node does not serve a request. It may have another role than expected."""


# These concern a node or its links. Any other error of a call may concern only the caller's job.
NODE_FAULT_TYPES = CallTimeoutError, ConnectError, DiskFailureError
