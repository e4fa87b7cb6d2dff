"""Log files, a cluster whose workers have their own import directories, and its stored rows."""

import gzip
import shutil
import subprocess
from contextlib import contextmanager
from itertools import chain

import pytest
from msgspec import structs

from dualgap import Client, LocalCluster
from dualgap.client.session.connection import Connection
from dualgap.cluster.ports import PortReservations
from dualgap.cluster.settings import format_sqlite_endpoint
from dualgap.protocol.records import BlockList
from dualgap.storage.stored_blocks import (
    BlockReader,
    decode_stored_blocks,
)
from tests.helpers import DUALGAP_COMMAND, wait_until

NODE_IDS = "a", "b", "c"
READ_TIMEOUT = 60.0


def format_rows(row_count):
    """The rows differ from those of every other row_count, which therefore identifies them."""
    return "".join(f"{index % 2} {index}:{row_count}\n" for index in range(row_count)).encode()


LINES = format_rows(1000).splitlines(keepends=True)


def write_content(path, content):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(gzip.compress(content) if path.suffix == ".gz" else content)
    return path


def write_rows(path, row_count):
    return write_content(path, format_rows(row_count))


def write_lines(path, row_count):
    """Write the first row_count rows of one log."""
    return write_content(path, b"".join(LINES[:row_count]))


def download_rows(client, partition):
    async def read_blocks():
        await client._connection.get_status()
        blobs = client._connection.blobs
        block_list = await blobs.get_record(partition.block_list, BlockList, READ_TIMEOUT)
        return await BlockReader(blobs).read_blocks(
            [item.location for item in block_list.blocks], READ_TIMEOUT
        )

    return decode_stored_blocks(client._run_coroutine(read_blocks()))


def read_stored_rows(client, partition):
    """Download the blocks of partition, and return its rows as a tuple of LIBSVM lines."""

    def format_row(index):
        binary, valued = (
            slice(*offsets[index : index + 2])
            for offsets in (rows.binary_offsets, rows.valued_offsets)
        )
        entries = [(feature, 1) for feature in rows.binary_indices[binary]]
        entries += zip(rows.valued_indices[valued], rows.values[valued], strict=True)
        cells = (f"{feature}:{value:.15g}" for feature, value in sorted(entries))
        return " ".join([f"{rows.labels[index]:g}", *cells])

    if not partition.summary.row_count:
        return ()
    rows = download_rows(client, partition)
    return tuple(map(format_row, range(rows.row_count)))


@contextmanager
def report_history(history):
    try:
        yield
    except Exception as error:
        error.add_note("\n".join(history))
        raise


@contextmanager
def omit_workers(*node_ids, get_status=Connection.get_status):
    """Clients see the status that the cluster has once these workers are drained and stopped.

    A nested call replaces the outer one.
    """

    async def get_status_without_workers(connection):
        status = await get_status(connection)
        nodes = tuple(node for node in status.nodes if node.node_id not in node_ids)
        return structs.replace(status, nodes=nodes)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Connection, "get_status", get_status_without_workers)
        yield


class WorkerDisks:
    def __init__(self, cluster, client, directory):
        self.cluster, self.client, self.directory = cluster, client, directory
        self.dataset = ""
        self.addresses, self.processes = {}, {}
        self._reservations = PortReservations()

    def __truediv__(self, name):
        return self.directory / name

    def reset_disks(self, dataset):
        self.dataset = dataset
        for node_id in NODE_IDS:
            self.replace_disk(node_id)

    def replace_disk(self, node_id):
        shutil.rmtree(self / node_id, ignore_errors=True)
        (self / node_id / "logs").mkdir(parents=True)

    def start_worker(self, node_id, disk=None, address=None, uri=None):
        address = address or f"127.0.0.1:{self._reservations.reserve_unused_port()}"
        options = {
            "--node-id": node_id,
            "--data-directory": self / f"data-{node_id}",
            "--import-directory": uri or self / (disk or node_id),
            "--listen": address,
            "--metadata-endpoints": format_sqlite_endpoint(self.cluster.directory),
        }
        command = [*DUALGAP_COMMAND, "worker", *chain(*options.items())]
        self.addresses[node_id], self.processes[node_id] = address, subprocess.Popen(command)
        wait_until(lambda: (node_id, address) in self._list_live_nodes())

    def stop_worker(self, node_id):
        self.processes[node_id].kill()
        self.processes.pop(node_id).wait()
        wait_until(lambda: (node_id, self.addresses[node_id]) not in self._list_live_nodes())

    def import_files(self, paths="logs", replace=True, **options):
        """Return the sorted row counts of the dataset's partitions."""
        self.client.import_files(self.dataset, paths, on_workers=True, replace=replace, **options)
        return self.list_row_counts()

    def list_row_counts(self):
        partitions = self.client.get_dataset(self.dataset).partitions
        return sorted(part.summary.row_count for part in partitions if part.summary.row_count)

    def _list_live_nodes(self):
        nodes = self.client.get_status().nodes
        return [(node.node_id, node.address) for node in nodes if node.is_live]


@contextmanager
def start_worker_disks(directory):
    with (
        LocalCluster.start(directory / "cluster", 1) as cluster,
        Client(cluster.urls, retry_timeout=60) as client,
    ):
        disks = WorkerDisks(cluster, client, directory)
        disks.reset_disks("logs")
        try:
            for node_id in NODE_IDS:
                disks.start_worker(node_id)
            yield disks
        finally:
            for process in disks.processes.values():
                process.kill()
                process.wait()
