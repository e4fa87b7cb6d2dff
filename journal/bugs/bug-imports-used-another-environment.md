# Imports did not use their caller's environment

**Found by** independent model testers of commands and nodes, at f43e12c.

**Symptom.** A new `Client` signed with the S3 key of the program's first import. An authority in `SSL_CERT_FILE` was
not trusted.

**Cause.** Parsers inherited the environment that their fork server had started with, in which `SSL_CERT_FILE` was
`/dev/null` to shorten an import of aiohttp. File systems were cached by URI alone.

**Fix.** A change of the environment replaces the fork server and the cached file systems. `SSL_CERT_FILE` is left
alone.

**Tests.** `tests/cli/test_object_store_access.py`.

**Cost.** The first import after any change of the environment waits for a new fork server. Nodes parse the system's
authorities when they start, which [was measured](../local-cluster.md) at 0.10 s.
