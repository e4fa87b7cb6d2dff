"""Finds the copies of each blob that would survive a power loss, by reading the servers' disks."""

from dualgap.storage.digests import compute_digest
from dualgap.storage.pack_format import scan_pack
from dualgap.storage.records import decode_record
from tests.simulation.disk import File, MemoryDisk
from tests.simulation.violations import Violation


class ReplicaIndex:
    """damaged_files holds the files that a fault has erased or corrupted.

    lost_disks belong to duplicates of servers, and count as erased from the start.
    """

    def __init__(self, cluster):
        self.damaged_files = []
        self.lost_disks = []
        self._servers = cluster.list_machines("server")
        self._replica_count = cluster.scenario.replica_count
        self._majority_count = cluster.scenario.replica_count // 2 + 1
        self._contents = {}
        self._records = {}
        self._scans = {}

    def get_content(self, digest):
        """Return a blob that is durable on some server now, or was at an earlier check."""
        if digest not in self._contents:
            for machine in self._servers:
                self._list_durable_blobs(machine)
        if digest not in self._contents:
            raise Violation("durability", f"referenced blob {digest} is durable on no server")
        return self._contents[digest]

    def get_record(self, digest, record_type):
        if digest not in self._records:
            self._records[digest] = decode_record(self.get_content(digest), record_type)
        return self._records[digest]

    def count_copies(self, digests, excluded=None):
        stored = [self._list_durable_blobs(item) for item in self._servers if item is not excluded]
        return {digest: sum(digest in blobs for blobs in stored) for digest in digests}

    def check_durability(self, references):
        """Require a majority of copies of each blob, or one if a fault has destroyed another."""
        for digest, count in self.count_copies(references).items():
            if count < self._majority_count and not (count and self._was_damaged(digest)):
                raise Violation(
                    "durability", f"{references[digest]} {digest} is durable on {count} servers"
                )

    def check_new_references(self, references, drained_nodes, known_addresses):
        """Require a majority of copies on the servers that remain after the drains.

        Draining servers stay in use while too few others are among the leaders' known_addresses.
        """
        remaining = [server for server in self._servers if server.node_id not in drained_nodes]
        known_count = sum(server.address in known_addresses for server in remaining)
        if known_count < self._replica_count or len(remaining) == len(self._servers):
            return
        stored = list(map(self._list_durable_blobs, remaining))
        for digest, description in references.items():
            count = sum(digest in blobs for blobs in stored)
            if count < self._majority_count and not self._was_damaged(digest):
                message = f"new {description} {digest} is on {count} servers that are not draining"
                raise Violation("durability", message)

    def record_damage(self, file):
        """Keep the content before the fault, and the file itself for its later appends."""
        self.damaged_files += [File(file.content), file]

    def is_repair_complete(self, machine, references, gc_watermark):
        """Tell whether every damaged blob that is or may become referenced can lose machine."""
        digests = set(references)
        for server in self._servers:
            if (entries := get_index_entries(server)) is None:
                return False
            digests.update(
                digest for digest, entry in entries.items() if entry.write_sequence >= gc_watermark
            )
        counts = self.count_copies(filter(self._was_damaged, digests), excluded=machine)
        return all(count >= self._majority_count for count in counts.values())

    def _was_damaged(self, digest):
        header_field = bytes.fromhex(digest)
        lost_files = [file for disk in self.lost_disks for file in disk.files.values()]
        return any(header_field in file.content for file in self.damaged_files + lost_files)

    def _list_durable_blobs(self, machine):
        digests = set().union(*map(self._scan_file, machine.disks[0].files.values()))
        # A deleted blob stays in its pack file until compaction, but can no longer be read.
        entries = get_index_entries(machine)
        return digests if entries is None else digests.intersection(entries)

    def _scan_file(self, file):
        """Return the intact blobs in the durable content of file. Appends are scanned once."""
        content = file.durable_content or b""
        scanned, digests = self._scans.get(file) or (b"", set())
        if content is scanned:
            return digests
        if not content.startswith(scanned):
            scanned, digests = b"", set()
        suffix, end_offset, disk = content[len(scanned) :], 0, MemoryDisk()
        disk.restore_snapshot({"suffix": suffix})
        for digest, entry in scan_pack(disk, "suffix", len(suffix)):
            end_offset = entry.offset + entry.length
            blob = suffix[entry.offset : end_offset]
            if compute_digest(blob) == digest:
                self._contents[digest] = blob
                digests.add(digest)
        self._scans[file] = content[: len(scanned) + end_offset], digests
        return digests


def get_index_entries(machine):
    """Return the blob index of a running server, or None until it has been loaded."""
    service = machine.node and machine.node._blob_service
    return service._store.entries if service and service._index_loaded.is_set() else None
