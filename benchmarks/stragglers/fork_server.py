"""Runs in the measured environment, and forks its nodes so that they share their loaded kernels.

Each line of standard input is a JSON list of a log path, the cores and the arguments of `dualgap`.
The reply is a line with the process id. All nodes are killed when the input ends.
"""

import json
import os
import signal
import sys

from dualgap.cluster.settings import NODE_ENVIRONMENT


def serve_requests() -> None:
    os.environ.update(NODE_ENVIRONMENT)  # NumPy reads it on import.
    from dualgap.cli.main import main
    from dualgap.cluster.node_process import load_role
    from dualgap.cluster.processes import kill_on_parent_exit

    load_role(False)
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    server_pid = os.getpid()
    for line in sys.stdin:
        log_path, cores, arguments = json.loads(line)
        if pid := os.fork():
            print(pid, flush=True)
            continue
        os.setsid()
        kill_on_parent_exit(server_pid)
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        os.sched_setaffinity(0, cores)
        log_descriptor = os.open(log_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        for descriptor in 1, 2:
            os.dup2(log_descriptor, descriptor)
        os._exit(main(arguments))


if __name__ == "__main__":
    serve_requests()
