"""The client receives what the listings of workers have in common only once."""

import asyncio
from types import SimpleNamespace

import msgspec

from dualgap.client.datasets.worker_listings import list_cluster_files
from dualgap.ingest.import_planning import SourceFile
from dualgap.operations.import_requests import FileListing, ListedFile
from dualgap.worker.file_listing import split_listing
from tests.storage.fakes import use_virtual_time


def create_file(name, byte_count=1):
    return ListedFile(SourceFile(name, byte_count, f"{byte_count:032}"), name, ())


SHARED_FILES = [create_file(f"logs/hour-{index}/part-0.parquet") for index in range(10_000)]


async def list_files(node_ids, get_files):
    """Return the node ids that have each file, and the number of received bytes."""
    byte_counts = []

    async def call(address, request, timeout):
        await asyncio.sleep(0.01)
        listing = FileListing(tuple(get_files(address, request)), {"logs": ("logs",)}, ())
        reply = split_listing(listing).select_chunks(request.requested_digests)
        byte_counts.append(len(msgspec.msgpack.encode(reply)))
        return reply

    async def get_status():
        state = {"role": "worker", "is_live": True, "import_uri_digest": ""}
        nodes = [SimpleNamespace(node_id=name, address=name, **state) for name in node_ids]
        return SimpleNamespace(nodes=nodes)

    network = SimpleNamespace(call=call)
    connection = SimpleNamespace(network=network, retry_timeout=5.0, get_status=get_status)
    files = (await list_cluster_files(connection, ("logs",), None)).files
    holders = {file: "".join(x.node_id for x in group.workers) for file, group in files.items()}
    return holders, sum(byte_counts)


@use_virtual_time
async def test_shared_files_are_received_once_although_each_worker_has_another():
    def get_files(node_id, _):
        return [
            *SHARED_FILES[:5000],
            create_file("logs/growing", ord(node_id)),
            *SHARED_FILES[5000:],
        ]

    node_ids = "abcdefghij"
    _, single_byte_count = await list_files("a", get_files)
    holders, byte_count = await list_files(node_ids, get_files)
    own_files = {create_file("logs/growing", ord(name)): name for name in node_ids}
    assert holders == dict.fromkeys(SHARED_FILES, node_ids) | own_files
    assert byte_count < 2 * single_byte_count


@use_virtual_time
async def test_no_file_is_omitted_if_a_worker_restarts_with_other_files():
    def get_files(node_id, request):
        if request.requested_digests:
            restarted_ids.add("a")
        return SHARED_FILES[1:3] if node_id in restarted_ids else SHARED_FILES[:2]

    restarted_ids = set()
    holders, _ = await list_files("ab", get_files)
    assert holders == dict(zip(SHARED_FILES, ["b", "ab", "a"], strict=False))
