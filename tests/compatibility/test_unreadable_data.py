"""Stored data that another build wrote in an incompatible layout."""

import asyncio

import msgspec
import pytest
from msgspec.structs import replace

from dualgap import Client, LocalCluster
from dualgap.cluster.settings import format_sqlite_endpoint
from dualgap.errors import FormatVersionError
from dualgap.protocol.manifest import Manifest
from dualgap.protocol.records import Root
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.metadata_factory import open_metadata_store
from dualgap.storage.records import decode_record, encode_record
from dualgap.storage.root_register import RootPointer, RootRegister
from dualgap.transport.tcp import TcpNetwork
from tests.coordinator.helpers import CERTIFIED_MODEL, send_request, train_certified_model

TIMEOUT = 60.0


async def commit_incompatible_shard(directory, server_set):
    """Remove all fields but the format version from the first shard of the latest version."""
    network, metadata = TcpNetwork(), open_metadata_store([format_sqlite_endpoint(directory)], None)
    blobs = BlobClient(network)
    blobs.server_set = server_set
    register = RootRegister(metadata, blobs, "")
    pointer = await register.read_pointer()
    root, stamp = await blobs.get_record(pointer.digest, Root, TIMEOUT), pointer.sequence + 1
    model = root.models[CERTIFIED_MODEL]
    manifest = await blobs.get_record(model.versions[-1].manifest, Manifest, TIMEOUT)
    (state_digest, *other_parts), *other_shards = manifest.shards
    state = msgspec.msgpack.decode(await blobs.get_blob(state_digest, TIMEOUT))
    state = msgspec.msgpack.encode({"format_version": state["format_version"]})
    shards = (await blobs.put_blob(state, stamp, TIMEOUT), *other_parts), *other_shards
    digest = await blobs.put_record(replace(manifest, shards=shards), stamp, TIMEOUT)
    model = replace(model, versions=(replace(model.versions[-1], manifest=digest),))
    root = replace(root, sequence=stamp, models={CERTIFIED_MODEL: model})
    digest = await blobs.put_record(root, stamp, TIMEOUT)
    await register.swap_pointer(pointer, RootPointer(stamp, digest))
    await network.close()
    await metadata.close()


def test_incompatible_shard_state_is_a_format_error():
    with LocalCluster.start(None, 1) as cluster, Client(cluster.urls, retry_timeout=60) as client:
        train_certified_model(client)
        server_set = client.get_status().server_set
        cluster.kill_nodes(["coordinator-0"])
        asyncio.run(commit_incompatible_shard(cluster.directory, server_set))
        cluster.restart_nodes(["coordinator-0"])
        cluster.wait_until_ready()
        url = f"{cluster.url}/v1/models/{CERTIFIED_MODEL}/versions/latest/weights"
        response = send_request("GET", send_request("GET", url).headers["Location"])
        assert response.parse_json(400)["type"] == "FormatVersionError"
        with pytest.raises(FormatVersionError, match=r"shard 0 .* this release"):
            client.download_model(CERTIFIED_MODEL)


def test_incompatible_record_is_a_format_error():
    with pytest.raises(FormatVersionError, match="Manifest"):
        decode_record(encode_record(Root()), Manifest)
