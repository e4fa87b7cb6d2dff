"""Downloads a version's model file over HTTP, as any serving system does."""

import http.client
import urllib.error
import urllib.request
from contextlib import suppress
from functools import partial
from urllib.parse import quote

import msgspec

from dualgap.client.connection import Connection
from dualgap.concurrency import run_blocking
from dualgap.errors import CollectedError, DualgapError, FormatVersionError, UnavailableError
from dualgap.node.retries import retry_unavailable
from dualgap.protocol.api import GetVersion
from dualgap.protocol.records import Version
from dualgap.storage.digests import compute_digest
from dualgap.transport.calls import CLUSTER_PARAMETER
from dualgap.transport.tls import TlsContext

# A server is silent while it assembles a large model, and so is a paused one. The timeout starts
# short, to leave a paused server quickly, and doubles with each attempt that reaches it.
SOCKET_TIMEOUTS = (2.0, 4.0, 8.0, 16.0, 32.0, 64.0, 128.0)


async def download_version(
    connection: Connection, model: str, selector: str
) -> tuple[Version, bytes]:
    """Return a version and its verified model.npz.

    Each attempt resolves selector again. That finds a live coordinator, follows "latest" past a
    version that retention has removed, and raises the error of a version that does not exist.
    """

    async def attempt_download(socket_timeout: float) -> tuple[Version, bytes]:
        version = await connection.send_read(GetVersion(model, selector))
        tls = connection.network.tls
        url = (
            f"{'https' if tls else 'http'}://{connection.address}"
            f"/v1/models/{quote(model, safe='')}/versions/{version.version}/weights"
            f"?{CLUSTER_PARAMETER}={connection.network.cluster_tag}"
        )
        content = await run_blocking(_fetch_verified, url, tls, socket_timeout)
        if content is None:
            error_type = CollectedError if selector.isdigit() else UnavailableError
            raise error_type(f"version {version.version} of model {model!r} is no longer retained")
        return version, content

    for socket_timeout in SOCKET_TIMEOUTS:
        with suppress(TimeoutError):
            attempt = partial(attempt_download, socket_timeout)
            return await retry_unavailable(attempt, connection.retry_timeout)
    raise UnavailableError(f"no server sent model {model!r} within timeout={socket_timeout} s")


def _decode_http_error(response: urllib.error.HTTPError) -> DualgapError:
    """Every error but a format error is worth a retry, which may reach another server."""
    try:
        body = msgspec.json.decode(response.read(), type=dict[str, str])
    except (msgspec.DecodeError, OSError, http.client.HTTPException):
        body = {}
    if body.get("type") == FormatVersionError.__name__:
        return FormatVersionError(body["error"])
    return UnavailableError(f"GET {response.url} failed: {body.get('error', response)}")


def _fetch_verified(url: str, tls: TlsContext | None, timeout: float) -> bytes | None:
    """Return None if retention has removed the weights."""
    # Unlike the default opener, this one uses no proxy and cannot be redirected to another scheme.
    opener = urllib.request.OpenerDirector()
    for handler in (
        urllib.request.HTTPSHandler(context=tls.client) if tls else urllib.request.HTTPHandler(),
        urllib.request.HTTPRedirectHandler(),
        urllib.request.HTTPErrorProcessor(),
        urllib.request.HTTPDefaultErrorHandler(),
        urllib.request.UnknownHandler(),
    ):
        opener.add_handler(handler)
    try:
        with opener.open(url, timeout=timeout) as response:
            content: bytes = response.read()
    except urllib.error.HTTPError as error:
        with error:
            if error.code == CollectedError.http_status:
                return None
            raise _decode_http_error(error) from error
    except (OSError, http.client.HTTPException) as error:
        if isinstance(getattr(error, "reason", error), TimeoutError):
            raise TimeoutError from error
        raise UnavailableError(f"GET {url} failed: {error!r}") from error
    actual, expected = f'"{compute_digest(content)}"', response.headers["ETag"]
    if actual != expected:
        raise UnavailableError(f"{response.url} has digest {actual}, expected {expected}")
    return content
