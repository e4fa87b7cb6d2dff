"""A child that is forked while another thread is in OpenSSL can inherit one of its global locks."""

import os
import ssl
import threading

import pytest

from dualgap.cluster.certificates import create_certificates
from dualgap.transport.calls import Access
from dualgap.transport.tls import load_tls
from tests.client.session.programs import run_program
from tests.known_issues import KnownIssueError, mark_known_issue


def fork_child():
    if (process_id := os.fork()) == 0:
        os._exit(0)
    os.waitpid(process_id, 0)


@pytest.mark.parametrize(
    ("owner", "name"), [(ssl.SSLContext, "load_cert_chain"), (ssl.SSLObject, "do_handshake")]
)
def test_fork_waits_for_openssl(tmp_path, monkeypatch, owner, name):
    directory = create_certificates(tmp_path / "tls", [])[Access.NODE]
    threads, has_waited = [], []

    def start_fork(*_):
        threads.append(thread := threading.Thread(target=fork_child))
        thread.start()
        thread.join(2)
        has_waited.append(thread.is_alive())

    monkeypatch.setattr(owner, name, start_fork)
    tls_object = load_tls(directory).client.wrap_bio(ssl.MemoryBIO(), ssl.MemoryBIO())
    if owner is ssl.SSLObject:
        tls_object.do_handshake()
    for thread in threads:
        thread.join()
    assert has_waited and all(has_waited)


@mark_known_issue("tls-handshakes-starve-a-fork")
def test_overlapping_handshakes_do_not_starve_a_fork(tmp_path, monkeypatch):
    """Each handshake ends once the next one has begun, or after that has been blocked."""
    context = load_tls(create_certificates(tmp_path / "tls", [])[Access.NODE]).client
    start_signal, end_signal = threading.Semaphore(0), threading.Semaphore(0)

    def wait_in_handshake(_):
        start_signal.release()
        end_signal.acquire()

    def start_handshake():
        tls_object = context.wrap_bio(ssl.MemoryBIO(), ssl.MemoryBIO())
        threading.Thread(target=tls_object.do_handshake).start()
        start_signal.acquire(timeout=10)

    monkeypatch.setattr(ssl.SSLObject, "do_handshake", wait_in_handshake)
    start_handshake()
    (fork_thread := threading.Thread(target=fork_child)).start()
    for _ in range(10):
        start_handshake()
        end_signal.release()
        fork_thread.join(0.1)
    is_starved = fork_thread.is_alive()
    end_signal.release()
    fork_thread.join()
    if is_starved:
        raise KnownIssueError("the fork waited for handshakes that began after it")


C_FORK_PROGRAM = """
import ctypes, os, signal, sys, threading
from dualgap.runtime.fork_locks import delay_forks

def delay_forks_until_exit():
    with delay_forks():
        start_event.set()
        threading.Event().wait()

sys.setswitchinterval(1000)  # The child would wait for a thread that has requested the GIL.
start_event = threading.Event()
threading.Thread(target=delay_forks_until_exit, daemon=True).start()
start_event.wait()
if (process_id := ctypes.PyDLL(None).fork()) == 0:
    ctypes.pythonapi.PyOS_AfterFork_Child()
    signal.alarm(20)
    os.fork()
    os._exit(0)
print(os.waitpid(process_id, 0)[1])
"""


def test_child_of_a_fork_from_c_does_not_wait_for_threads_of_its_parent():
    assert run_program(C_FORK_PROGRAM).split() == ["0"]


C_FORK_DURING_HANDSHAKE_PROGRAM = """
import ctypes, os, pathlib, ssl, sys, threading
from dualgap.transport.tls import load_tls

def wait_in_handshake(_):
    start_event.set()
    fork_event.wait(30)
    end_event.set()

sys.setswitchinterval(1000)
start_event, fork_event, end_event = (threading.Event() for _ in range(3))
ssl.SSLObject.do_handshake = wait_in_handshake
tls_object = load_tls(pathlib.Path(sys.argv[1])).client.wrap_bio(ssl.MemoryBIO(), ssl.MemoryBIO())
threading.Thread(target=tls_object.do_handshake).start()
start_event.wait()
if (process_id := ctypes.PyDLL(None).fork()) == 0:
    os._exit(0)
print(end_event.is_set())
fork_event.set()
os.waitpid(process_id, 0)
"""


@mark_known_issue("fork-during-a-tls-handshake")
def test_fork_from_c_waits_for_openssl(tmp_path):
    directory = create_certificates(tmp_path / "tls", [])[Access.NODE]
    if run_program(C_FORK_DURING_HANDSHAKE_PROGRAM, directory) == "False":
        raise KnownIssueError("the child was created during the handshake")
