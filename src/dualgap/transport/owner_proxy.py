"""Forwards this user's TCP connections to a Unix socket, for a program without a user check."""

import asyncio
import contextlib
import os
import socket
from collections.abc import Iterator
from pathlib import Path

from dualgap.runtime.tasks import TaskSet
from dualgap.transport.listener import bind_socket
from dualgap.transport.peer_users import find_peer_user_id, is_trusted_user

READ_BYTE_COUNT = 2**16


@contextlib.contextmanager
def run_owner_proxy(address: str, socket_path: Path) -> Iterator[None]:
    """Serve address (HOST:PORT) on the running loop. The port is free when the context exits."""
    loop = asyncio.get_running_loop()
    with contextlib.ExitStack() as stack:
        # The path of a Unix socket may have only 107 bytes.
        directory_descriptor = os.open(socket_path.parent, os.O_RDONLY)
        stack.callback(os.close, directory_descriptor)
        short_path = f"/proc/self/fd/{directory_descriptor}/{socket_path.name}"
        tasks = stack.enter_context(TaskSet())
        listener = stack.enter_context(bind_socket(address))
        listener.setblocking(False)

        def accept_connection() -> None:
            with contextlib.suppress(OSError):
                tasks.start_task(_forward_connection(listener.accept()[0], short_path))

        loop.add_reader(listener.fileno(), accept_connection)
        stack.callback(loop.remove_reader, listener.fileno())
        yield


async def _forward_connection(connection: socket.socket, socket_path: str) -> None:
    with contextlib.ExitStack() as stack, TaskSet() as tasks:
        peer_reader, peer_writer = await asyncio.open_connection(sock=connection)
        stack.callback(peer_writer.close)
        if is_trusted_user(find_peer_user_id(peer_writer.transport)):
            target_reader, target_writer = await asyncio.open_unix_connection(socket_path)
            stack.callback(target_writer.close)
            tasks.start_task(_copy_stream(peer_reader, target_writer))
            await _copy_stream(target_reader, peer_writer)


async def _copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    try:
        while content := await reader.read(READ_BYTE_COUNT):
            writer.write(content)
            await writer.drain()
        writer.write_eof()
    except BaseException:
        writer.transport.abort()  # Also ends the copy in the opposite direction.
        raise
