"""Tracks the imports that have had a conflict, so that new imports into their dataset can wait.

Otherwise a long plan never commits between frequent short ones. Safety does not depend on this.
"""

from dualgap.concurrency import get_loop_time
from dualgap.protocol.api import OpenImport

# The time for which a client that has stopped renewing its lease delays other imports.
EXPIRY_SECONDS = 10.0


class RetryingImports:
    def __init__(self) -> None:
        self._entries: dict[str, tuple[str, float]] = {}  # Dataset and expiry time, by lease id.

    def record_renewal(self, request: OpenImport) -> None:
        now = get_loop_time()
        self._entries = {key: entry for key, entry in self._entries.items() if entry[1] > now}
        if request.dataset and request.is_retrying:
            self._entries[request.lease_id] = request.dataset, now + EXPIRY_SECONDS

    def remove_lease(self, lease_id: str) -> None:
        self._entries.pop(lease_id, None)

    def has_import(self, dataset: str) -> bool:
        return any(name == dataset for name, _ in self._entries.values())
