# Cleaning `$TMPDIR` made etcd unreachable

**Found by** an independent model tester of the cluster, at 4be802f. No release had it.

**Symptom.** Without TLS, etcd accepted no new connection after `$TMPDIR` was cleaned, while its members reported ready.

**Cause.** etcd listens only on Unix sockets in a temporary directory. The supervisor's pooled connection outlived them.

**Fix.** `cluster/etcd_process.py` renews the sockets' timestamps every second, so that a cleaner of old files skips them.
If one is missing, it logs `etcd_socket_missing` and kills etcd, which the supervisor restarts with a new directory.

**Test.** `tests/consensus/test_etcd_sockets.py`.

**Cost.** Three system calls per member and second, and one restart of etcd after a removal.
