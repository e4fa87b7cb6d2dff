# Every user of the machine had full access

**Found by** a review of the documented limits, at f43e12c.

**Symptom.** With default settings, another user could read the rows of `train FILE`, an estimator or `cluster start`,
delete or replace models, and write to etcd.

**Cause.** Loopback ports had no authentication without TLS.

**Fix.** A node without `--tls-directory` or `--insecure` asks the kernel which user owns the caller's socket, and
serves only its own user and root. It uses sock_diag(7), or `/proc/net/tcp` where that is absent. A closed socket may
report user 0, so a socket without an inode is never trusted. etcd listens on Unix sockets in a private temporary
directory, and its supervisor forwards the two ports after the same check. Its URLs, and so its cluster id and data, are
unchanged. A metadata node's readiness and a waiting member's view remain readable.

**Tests.** `tests/cluster/test_other_users.py`, which needs root for the second user id, and
`tests/transport/test_peer_users.py`.

**Cost.** One query of the kernel per connection. Without TLS, etcd's messages pass through Python. Other users now need
TLS or `--insecure`. A request is dropped if its sender closes the connection before the node reads the first byte.

**Rejected.** A token breaks `curl`. Generated certificates for etcd change the peer URLs that existing members have
stored. Sockets in the data directory make `shutil.copytree` fail.
