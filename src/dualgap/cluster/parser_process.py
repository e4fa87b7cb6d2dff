"""The fork server of the parser processes: `python -m dualgap.cluster.parser_process [PATH]`.

The children inherit the kernels, and the reader for the format of PATH or else for Parquet.
Standard input is a socket. For each descriptor that arrives on it, a child serves the requests of
parser_pool.py on that descriptor. Every process exits when the client closes its socket.
"""

import contextlib
import os
import signal
import socket
import sys
import warnings

from dualgap.cluster.process_setup import (
    configure_allocator,
    exclude_unused_modules,
    freeze_new_objects,
)


def run_fork_server() -> None:
    with freeze_new_objects():
        from dualgap.formats.detection import load_source_factory
        from dualgap.formats.readers import import_reader
        from dualgap.ingest.parser_service import load_kernels, serve_requests

        if len(sys.argv) > 1:
            import_reader(sys.argv[1])
        else:
            load_source_factory("parquet")
        load_kernels()
    # Importing pyarrow starts a thread of its allocator, which handles forks.
    warnings.filterwarnings("ignore", "This process .* is multi-threaded", DeprecationWarning)
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # The kernel reaps the children.
    control = socket.socket(fileno=sys.stdin.fileno())
    while descriptors := socket.recv_fds(control, 1, 1)[1]:
        with socket.socket(fileno=descriptors[0]) as connection:
            if os.fork() == 0:
                control.close()
                with contextlib.suppress(ConnectionError):
                    serve_requests(connection)
                return


if __name__ == "__main__":
    configure_allocator()
    exclude_unused_modules()
    run_fork_server()
    os._exit(0)  # The client's standard error stays open until every process has exited.
