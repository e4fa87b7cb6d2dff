"""Keeps the known nodes and the workers with files in the root, which outlasts the metadata."""

from msgspec.structs import replace

from dualgap.coordinator.state.term import Term
from dualgap.errors import DualgapError
from dualgap.protocol.records import Root
from dualgap.storage.digests import Digest


class FileWorkers:
    def __init__(self, term: Term) -> None:
        self._term = term
        self._workers_by_dataset: dict[Digest, set[str]] = {}
        root = term.writer.root
        term.registry.add_absent_nodes("worker", root.file_workers, has_import_directory=True)
        term.registry.add_absent_nodes("worker", root.workers)
        term.registry.add_absent_nodes("coordinator", root.coordinators)

    async def commit_workers(self) -> None:
        """Update the root's lists of workers, coordinators and drains from the known nodes."""

        def set_workers(root: Root) -> Root:
            members = self._term.registry.list_known_nodes()
            node_ids = sorted(key for key in members if members[key].identity.has_import_directory)
            updated = replace(
                root,
                file_workers=tuple(node_ids),
                drained_nodes=self._term.registry.select_unexpired_drains(root.drained_nodes),
                coordinators=self._term.registry.list_persistent_ids("coordinator"),
                workers=self._term.registry.list_persistent_ids("worker"),
            )
            return root if updated == root else updated

        writer = self._term.writer
        if set_workers(writer.root) is not writer.root:
            await writer.commit_change(set_workers)

    async def has_imported_rows(self, node_id: str) -> bool:
        """Whether a dataset has rows from the worker. One that cannot be read may have some."""
        root, cached = self._term.writer.root, self._workers_by_dataset
        for name, digest in root.datasets.items():
            if digest not in cached:
                try:
                    dataset = await self._term.reader.read_dataset(root, name)
                except DualgapError:
                    return node_id in root.file_workers
                cached[digest] = {
                    worker for part in dataset.partitions for worker in part.workers or ()
                }
        self._workers_by_dataset = {digest: cached[digest] for digest in root.datasets.values()}
        return any(node_id in workers for workers in self._workers_by_dataset.values())
