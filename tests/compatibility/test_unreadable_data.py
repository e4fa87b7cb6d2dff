"""Stored data that another build wrote in an incompatible layout."""

import asyncio

import msgspec
import pytest
from msgspec.structs import replace

from dualgap import Client
from dualgap.cluster.settings import format_sqlite_endpoint
from dualgap.consensus.metadata_factory import open_metadata_store
from dualgap.consensus.root_register import RootPointer, RootRegister
from dualgap.errors import FormatVersionError
from dualgap.migrations.solver_state.records import Manifest
from dualgap.protocol.records import Root
from dualgap.storage.blob_client import BlobClient
from dualgap.storage.records import decode_record, encode_record
from dualgap.transport.tcp import TcpNetwork
from tests.compatibility.stored_clusters import RELEASE_DIRECTORY, start_copy
from tests.coordinator.web.helpers import send_request
from tests.helpers import wait_until

TIMEOUT = 60.0
MODEL = "hinge"


async def commit_earlier_shard_format(directory, server_set):
    """Give MODEL a version with shard format 2, and undo the migration of all other versions."""
    network, metadata = TcpNetwork(), open_metadata_store([format_sqlite_endpoint(directory)], None)
    blobs = BlobClient(network)
    blobs.server_set = server_set
    register = RootRegister(metadata, blobs, "")
    pointer = await register.read_pointer()
    root, write_sequence = (
        await blobs.get_record(pointer.digest, Root, TIMEOUT),
        pointer.sequence + 1,
    )
    version = root.models[MODEL].versions[-1]
    manifest = await blobs.get_record(version.manifest, dict, TIMEOUT)
    state = msgspec.msgpack.decode(await blobs.get_blob(manifest["shards"][0][0], TIMEOUT))
    content = msgspec.msgpack.encode({**state, "format_version": 2})
    manifest["shards"][0][0] = await blobs.put_blob(content, write_sequence, TIMEOUT)
    version = replace(version, manifest=await blobs.put_record(manifest, write_sequence, TIMEOUT))
    versions = {MODEL: version, "lasso": root.models["lasso"].versions[0]}
    models = {
        name: replace(root.models[name], versions=(replace(version, weights=None),))
        for name, version in versions.items()
    }
    root = replace(root, sequence=write_sequence, models=models, jobs=())
    digest = await blobs.put_record(root, write_sequence, TIMEOUT)
    await register.swap_pointer(pointer, RootPointer(write_sequence, digest))
    await network.close()
    await metadata.close()


def test_earlier_shard_format_is_refused_and_delays_no_other_version(tmp_path):
    with (
        start_copy(RELEASE_DIRECTORY, tmp_path) as cluster,
        Client(cluster.urls, retry_timeout=TIMEOUT) as client,
    ):
        server_set = client.get_status().server_set
        cluster.kill_nodes(["coordinator-0"])
        asyncio.run(commit_earlier_shard_format(cluster.directory, server_set))
        cluster.restart_nodes(["coordinator-0"])
        cluster.wait_until_ready()
        wait_until(lambda: client.get_version("lasso", "latest").weights)
        url = f"{cluster.url}/v1/models/{MODEL}/versions/latest/weights"
        response = send_request("GET", send_request("GET", url).headers["Location"])
        assert response.parse_json(400)["type"] == "FormatVersionError"
        with pytest.raises(FormatVersionError, match=r"shard 0 .*format_version=2.* train"):
            client.download_model(MODEL, "latest")


def test_incompatible_record_is_a_format_error():
    with pytest.raises(FormatVersionError, match="Manifest"):
        decode_record(encode_record(Root()), Manifest)
