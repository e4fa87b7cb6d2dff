"""HOST:PORT addresses."""

import ipaddress
import socket

from dualgap.errors import InvalidInputError


def parse_address(address: str) -> tuple[str, int]:
    """Return the host and port of HOST:PORT. An IPv6 host is written in brackets."""
    host, _, port = address.rpartition(":")
    if not (host and port.isdecimal() and int(port) <= 65535):
        raise InvalidInputError(f"address {address!r} is not HOST:PORT")
    return host.removeprefix("[").removesuffix("]"), int(port)


def format_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def parse_ip_address(host: str) -> ipaddress.IPv4Address | ipaddress.IPv6Address | None:
    """Return host as an IP address, or None if it is a name."""
    try:
        return ipaddress.ip_address(host)
    except ValueError:
        return None


def is_loopback_host(host: str) -> bool:
    """Names other than localhost are not resolved, because their addresses can change."""
    ip_address = parse_ip_address(host)
    return host == "localhost" if ip_address is None else ip_address.is_loopback


def is_wildcard_host(host: str) -> bool:
    ip_address = parse_ip_address(host)
    return ip_address is not None and ip_address.is_unspecified


def get_advertised_address(listen: str) -> str:
    """Return listen, with the machine's name if its host is 0.0.0.0 or ::."""
    host, port = parse_address(listen)
    return format_address(socket.gethostname() if is_wildcard_host(host) else host, port)
