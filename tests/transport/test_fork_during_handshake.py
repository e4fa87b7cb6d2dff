"""A child that is forked while another thread is in OpenSSL can inherit one of its global locks."""

import os
import ssl
import threading
import time

import pytest

from dualgap.cluster.certificates import create_certificates
from dualgap.transport.calls import Access
from dualgap.transport.tls import load_tls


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


def test_overlapping_handshakes_do_not_starve_a_fork(tmp_path, monkeypatch):
    context = load_tls(create_certificates(tmp_path / "tls", [])[Access.NODE]).client
    monkeypatch.setattr(ssl.SSLObject, "do_handshake", lambda _: time.sleep(0.1))
    stop_event = threading.Event()

    def run_handshakes():
        while not stop_event.wait(0.001):
            context.wrap_bio(ssl.MemoryBIO(), ssl.MemoryBIO()).do_handshake()

    threads = [threading.Thread(target=run_handshakes) for _ in range(8)]
    threads.append(threading.Thread(target=fork_child))
    for thread in threads:
        thread.start()
        time.sleep(0.0125)
    threads[-1].join(20)
    is_starved = threads[-1].is_alive()
    stop_event.set()
    for thread in threads:
        thread.join()
    assert not is_starved
