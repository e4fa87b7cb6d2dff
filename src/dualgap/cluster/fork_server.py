"""Starts the processes of ingest/parser_pool.py.

The pools of multiprocessing are not used because they run a caller's main module again, or else
fork a process that has threads.
"""

import atexit
import os
import selectors
import socket
import subprocess
import threading

from dualgap.cluster.child_processes import ChildProcess, start_module
from dualgap.errors import DualgapError
from dualgap.files.locations import AnyLocation, parse_location

SOCKET_BUFFER_BYTES = 2**22


class ForkServer:
    """Runs parser_process.py from its first use until this process exits.

    A change of os.environ replaces the server, because libraries read variables when they load.
    """

    def __init__(self) -> None:
        self._locks: dict[int, threading.RLock] = {}
        self._parent_process_id = 0
        self._control: socket.socket | None = None
        self._process: ChildProcess | None = None
        self._environment: dict[str, str] = {}

    def start_process(self, sample_path: AnyLocation | None = None) -> socket.socket:
        """Return the control socket, without waiting until the server has loaded its code.

        A new server also loads the reader for the format of sample_path.
        """
        with self._get_lock():
            if self._control and self._process and _is_closed_by_peer(self._control):
                if self._parent_process_id == os.getpid():
                    self._process.wait()
                self._control.close()
                self._control = None
            if self._control and self._environment != dict(os.environ):
                self._control.close()  # Its parsers continue until their own sockets close.
                self._control = None
            if self._control is None:
                _refuse_gevent_patches()
                self._environment = dict(os.environ)
                arguments = [] if sample_path is None else [str(parse_location(sample_path))]
                control, remote = socket.socketpair()
                with remote, open(os.devnull, "wb") as null_file:
                    streams = remote.fileno(), null_file.fileno(), None
                    self._process = start_module(
                        "dualgap.cluster.parser_process", arguments, streams
                    )
                self._control, self._parent_process_id = control, os.getpid()
                atexit.register(control.close)
            return self._control

    def fork_parser(self) -> socket.socket:
        connection, remote = socket.socketpair()
        connection.setblocking(False)
        with remote, self._get_lock():
            remote.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SOCKET_BUFFER_BYTES)
            socket.send_fds(self.start_process(), [b"\0"], [remote.fileno()])
        return connection

    def _get_lock(self) -> "threading.RLock":
        """Each process has its own, because an inherited lock may never be released."""
        return self._locks.setdefault(os.getpid(), threading.RLock())


def _refuse_gevent_patches() -> None:
    """gevent's sockets never block, and only the main thread can use its Popen."""
    if any(item.__module__.startswith("gevent") for item in (socket.socket, subprocess.Popen)):
        raise DualgapError(
            "gevent has patched socket or subprocess, so no parser process can start; use "
            "patch_all(thread=False, socket=False, subprocess=False), or `dualgap import`"
        )


def _is_closed_by_peer(control: socket.socket) -> bool:
    """The fork server never writes, so its socket is readable only after it has exited."""
    with selectors.DefaultSelector() as selector:
        selector.register(control, selectors.EVENT_READ)
        return bool(selector.select(0))


fork_server = ForkServer()
