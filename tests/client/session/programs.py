"""Runs a program that uses a client, and may fork, in its own process."""

import subprocess
import sys

PROLOGUE = """
import ctypes, os, signal, sys, threading, time
from unittest import mock
from dualgap import Client, ModelReader
from dualgap.errors import DualgapError
from dualgap.runtime.parallel import run_in_order

def continue_in_child(fork):
    if fork():
        os._exit(abs(os.waitstatus_to_exitcode(os.wait()[1])))
    signal.alarm(40)

def fork_without_handlers():
    # The child would deadlock if another thread were waiting for the GIL.
    time.sleep(1)
    return ctypes.PyDLL(None).fork()

def block_thread(*_):
    is_blocked.set()
    time.sleep(3600)

def start_blocked_thread(target):
    threading.Thread(target=target, daemon=True).start()
    is_blocked.wait()

is_blocked = threading.Event()
"""
# Prints each module that is imported while a fork would not wait.
TRACING_FINDER = """
from dualgap.runtime import fork_locks

class TracingFinder:
    def find_spec(self, name, *_):
        lock = getattr(sys.modules.get("numba.core.compiler_lock"), "global_compiler_lock", None)
        if not (fork_locks._DELAYING_THREAD_IDS or (lock and lock.is_locked())):
            print(name)
"""


def run_program(program, *arguments):
    command = [sys.executable, "-c", PROLOGUE + program, *arguments]
    return subprocess.check_output(command, text=True, timeout=120).strip()
