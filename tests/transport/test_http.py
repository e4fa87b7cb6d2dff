import aiohttp
import pytest

from dualgap.transport.http import MAX_REQUEST_BODY_SIZE
from tests.transport.echo_service import open_service, run_on_uvloop

JSON_TYPE = {"Content-Type": "application/json"}
REQUESTS = {
    "read": ("GET", "/models/clicks", {}, 200),
    "write": ("POST", "/jobs", JSON_TYPE, 200),
    "unknown_path": ("GET", "/unknown", {}, 404),
    "localhost": ("GET", "/models/clicks", {"Host": "LocalHost:8000"}, 200),
    "ipv6_host": ("GET", "/models/clicks", {"Host": "[::1]:8000"}, 200),
    "advertised_host": ("GET", "/models/clicks", {"Host": "coordinator.test"}, 200),
    "same_origin": ("POST", "/jobs", {**JSON_TYPE, "Origin": "http://{address}"}, 200),
    "rebound_host": ("GET", "/models/clicks", {"Host": "page.test:8000"}, 403),
    "rebound_subdomain": ("GET", "/models/clicks", {"Host": "127.0.0.1.page.test"}, 403),
    "cross_origin": ("POST", "/jobs", {**JSON_TYPE, "Origin": "http://page.test"}, 403),
    "origin_on_another_port": ("POST", "/jobs", {**JSON_TYPE, "Origin": "http://127.0.0.1:1"}, 403),
    "opaque_origin": ("POST", "/jobs", {**JSON_TYPE, "Origin": "null"}, 403),
    "preflight": ("OPTIONS", "/jobs", {"Origin": "http://page.test"}, 403),
    "form_submission": ("POST", "/jobs", {"Content-Type": "text/plain"}, 415),
}


@pytest.mark.parametrize("name", REQUESTS)
@run_on_uvloop
async def test_only_requests_that_a_foreign_page_cannot_send_are_served(name):
    method, path, headers, expected_status = REQUESTS[name]
    async with open_service() as service, aiohttp.ClientSession() as session:
        headers = {key: value.format(address=service.address) for key, value in headers.items()}
        url = f"http://{service.address}{path}"
        response = await session.request(method, url, headers=headers, data=b"{}")
        assert response.status == expected_status
        assert ("error" in await response.json()) == (expected_status != 200)
        assert response.headers["X-Frame-Options"] == "DENY"
        assert "Access-Control-Allow-Origin" not in response.headers


@run_on_uvloop
async def test_error_becomes_json_with_its_status():
    async with open_service() as service, aiohttp.ClientSession() as session:
        response = await session.get(f"http://{service.address}/models/other")
        assert response.status == 404
        assert await response.json() == {"error": "unknown model", "type": "NotFoundError"}


@pytest.mark.filterwarnings("ignore:Sending a large body")
@run_on_uvloop
async def test_oversized_body_is_refused():
    async with open_service() as service, aiohttp.ClientSession() as session:
        url = f"http://{service.address}/jobs"
        assert (await session.post(url, json="x" * MAX_REQUEST_BODY_SIZE)).status == 413
