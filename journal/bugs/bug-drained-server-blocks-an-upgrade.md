# With SQLite, a server that 0.2.0 had drained blocked the upgraded cluster

**Found by** an independent model tester of recovery. The fix in `bug-sqlite-store-behind-its-servers.md` caused it.

**Symptom.** A server was drained and removed under 0.2.0. After the upgrade, every request failed with "has not confirmed that the metadata store is current".

**Cause.** Coordinators skipped only servers whose drain a leader of this release had recorded in the store.

**Fix.** They also skip a server that the stored root lists as drained, if an undrained one runs. The successor of that root is written to an undrained
server, and each of those must still confirm the store. The exception is [a root that ends the drain](bug-old-store-omits-an-undrain.md).

**Test.** `tests/node/test_drained_server_start.py`.

**Cost.** One read of the root per attempt while a server is absent at a start.
