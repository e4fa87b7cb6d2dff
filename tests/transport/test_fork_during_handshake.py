"""A child that is forked while another thread is in OpenSSL can inherit one of its global locks."""

import os
import ssl
import threading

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
