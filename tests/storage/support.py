"""Blobs, stores and disk faults for the tests of storage."""

import asyncio
import contextlib
import errno
import random

from dualgap.storage.blob_messages import PutBlob
from dualgap.storage.digests import compute_digest
from dualgap.storage.pack_store import PackStore, SequencedBlob
from tests.storage.fakes import MemoryCluster

FIRST_PACK, SECOND_PACK = "000000000000.pack", "000000000001.pack"
CONTENTS = [b"content-%03d" % index for index in range(40)]
DIGESTS = [compute_digest(content) for content in CONTENTS]


@contextlib.contextmanager
def inject_errors(
    disk, method_name, is_failing=lambda *_: True, error_number=errno.EIO, suffix=".pack"
):
    method = getattr(disk, method_name)

    def call_method(*arguments):
        if arguments[0].endswith(suffix) and is_failing(*arguments):
            raise OSError(error_number, "injected error")
        return method(*arguments)

    setattr(disk, method_name, call_method)
    try:
        yield
    finally:
        delattr(disk, method_name)


async def create_single_server(content):
    cluster = MemoryCluster(1, 1)
    client = cluster.create_client()
    return cluster, client, await client.put_blob(content, 1, 5.0)


async def put_contents(client):
    await asyncio.gather(*(client.put_blob(content, 1, 5.0) for content in CONTENTS))
    await asyncio.sleep(0.1)


async def put_on_all_servers(cluster, content):
    digest = compute_digest(content)
    for address in cluster.servers:
        await cluster.call(address, PutBlob(digest, 1, False, memoryview(content)), 5.0)
    return digest


def create_content(size, seed=0):
    return random.Random(seed).randbytes(size)


def create_blob(seed, size=100, write_sequence=1):
    content = random.Random(seed).randbytes(size)
    return SequencedBlob(compute_digest(content), write_sequence, content)


def open_store(disk):
    store = PackStore(disk)
    store.load_index()
    return store


async def assert_blobs_stored(disk, blobs):
    assert sorted(await open_store(disk).read_blobs(blob.digest for blob in blobs)) == sorted(blobs)
