"""Makes a local process slower, by stopping and continuing it, until SIGINT or SIGTERM.

python -m benchmarks.throttle PID [--slowdown 5]
"""

import argparse
import contextlib
import os
import signal
import time

RUN_SECONDS = 0.004


def throttle_process(pid: int, slowdown: float) -> None:
    """Let pid run for one part of the time in slowdown. It is left running on any exception."""
    try:
        while True:
            start_time = time.monotonic()
            os.kill(pid, signal.SIGCONT)
            time.sleep(RUN_SECONDS)
            os.kill(pid, signal.SIGSTOP)
            # On a busy machine the first sleep lasts longer than requested.
            time.sleep((slowdown - 1) * (time.monotonic() - start_time))
    finally:
        os.kill(pid, signal.SIGCONT)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pid", type=int)
    parser.add_argument("--slowdown", type=float, default=5.0)
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with contextlib.suppress(KeyboardInterrupt, ProcessLookupError):
        throttle_process(arguments.pid, arguments.slowdown)


if __name__ == "__main__":
    main()
