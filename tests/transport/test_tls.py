import asyncio
import random
import ssl

import aiohttp
import pytest
import uvloop

from dualgap.cluster.certificates import create_certificates
from dualgap.errors import ConflictError, InvalidInputError, PermissionDeniedError, UnavailableError
from dualgap.transport.calls import Access
from dualgap.transport.tls import AUTHORITY_FILE, KEY_FILE, TlsContext, load_tls
from tests.transport.echo_service import (
    TIMEOUT,
    AwaitRelease,
    Echo,
    Fail,
    open_network,
    open_service,
    run_on_uvloop,
)


@pytest.fixture
def directories(tmp_path):
    return create_certificates(tmp_path / "tls", ["coordinator.test"])


@pytest.fixture
def credentials(directories):
    return {access: load_tls(directory) for access, directory in directories.items()}


@pytest.mark.parametrize("run_loop", [uvloop.run, asyncio.run], ids=["uvloop", "asyncio"])
def test_concurrent_calls_of_all_sizes(credentials, run_loop):
    generator = random.Random(0)
    contents = [generator.randbytes(int(2 ** generator.uniform(0, 23))) for _ in range(100)]

    async def run_calls():
        tls = credentials[Access.NODE]
        async with open_service(tls=tls) as service, open_network(tls) as network:
            calls = [network.call(service.address, Echo(item), TIMEOUT) for item in contents]
            assert await asyncio.gather(*calls) == contents

    run_loop(run_calls())


@pytest.mark.parametrize("access", Access)
@run_on_uvloop
async def test_credential_permits_only_its_access_level(credentials, access):
    tls = credentials[access]
    async with open_service(tls=credentials[Access.NODE]) as service, open_network(tls) as network:
        service.released.set()
        requests = [Echo(b""), Fail("NotFoundError"), AwaitRelease()]
        calls = [network.call(service.address, request, TIMEOUT) for request in requests]
        results = await asyncio.gather(*calls, return_exceptions=True)
        denials = [isinstance(result, PermissionDeniedError) for result in results]
        assert denials == [access < required_access for required_access in Access]
        async with aiohttp.ClientSession(f"https://{service.address}") as session:
            assert (await session.get("/models/clicks", ssl=tls.client)).status == 200
            response = await session.post("/jobs", json={}, ssl=tls.client)
            assert response.status == (403 if access is Access.READER else 200)


@pytest.mark.parametrize("caller", ["plaintext", "anonymous", "another_cluster"])
@run_on_uvloop
async def test_caller_without_a_credential_reaches_no_handler(directories, tmp_path, caller):
    node_tls = load_tls(directories[Access.NODE])
    tls = {
        "plaintext": None,
        "anonymous": TlsContext(ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), node_tls.server),
        "another_cluster": load_tls(create_certificates(tmp_path / "other")[Access.NODE]),
    }[caller]
    if tls is not None:
        tls.client.load_verify_locations(directories[Access.NODE] / AUTHORITY_FILE)
    async with open_service(tls=node_tls) as service, open_network(tls) as network:
        with pytest.raises(UnavailableError, match="connect"):
            await network.call(service.address, Echo(b""), TIMEOUT)
        assert service.echoed_sizes == []


@run_on_uvloop
async def test_operator_credential_cannot_serve_as_a_node(credentials):
    async with (
        open_service(tls=credentials[Access.OPERATOR]) as service,
        open_network(credentials[Access.NODE]) as network,
    ):
        with pytest.raises(UnavailableError, match="CERTIFICATE_VERIFY_FAILED"):
            await network.call(service.address, Echo(b""), TIMEOUT)


@run_on_uvloop
async def test_node_certificate_passes_strict_host_name_verification(credentials):
    context = credentials[Access.READER].client
    context.check_hostname = True
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    async with (
        open_service(tls=credentials[Access.NODE]) as service,
        aiohttp.ClientSession() as session,
    ):
        url = f"https://{service.address}/models/clicks"
        response = await session.get(url, ssl=context, server_hostname="coordinator.test")
        assert response.status == 200


def test_keys_are_private_and_never_overwritten(directories):
    key_paths = [directory / KEY_FILE for directory in directories.values()]
    keys = [path.read_bytes() for path in key_paths]
    assert {path.stat().st_mode & 0o777 for path in key_paths} == {0o600}
    with pytest.raises(ConflictError):
        create_certificates(directories[Access.NODE])
    assert [path.read_bytes() for path in key_paths] == keys


def test_incomplete_directory_is_refused(directories):
    (directories[Access.READER] / KEY_FILE).unlink()
    with pytest.raises(InvalidInputError, match=KEY_FILE):
        load_tls(directories[Access.READER])


@run_on_uvloop
async def test_connection_opened_ahead_is_announced_and_reused(credentials):
    tls = credentials[Access.NODE]
    async with open_service(tls=tls) as service, open_network(tls) as network:
        await network.open_connection(service.address, TIMEOUT)
        async with asyncio.timeout(TIMEOUT):
            while not service.network.received_byte_count:
                await asyncio.sleep(0.01)
        assert await network.call(service.address, Echo(b"x"), TIMEOUT) == b"x"
        assert tls.server.session_stats()["accept"] == 1
