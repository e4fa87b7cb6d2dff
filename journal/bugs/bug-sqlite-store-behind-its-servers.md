# A SQLite store without its log started from an earlier root

**Found by** a review; an independent model tester of storage showed it on real processes at f43e12c.

**Symptom.** `metadata.sqlite3` was moved without its `-wal` file. The cluster started without an error, and a certified
model did not exist.

**Cause.** With one replica there was no high-water mark, so nothing but the store knew the last commit.

**Fix.** The leader stores each committed record on all live servers, and acknowledges it once they have answered or
failed, and at least one has it. A server whose mark the store lacks exits before it admits a request, and names the `-wal` file.

**Test.** `test_servers_without_replicas_refuse_a_store_that_lacks_the_last_commit`.

**Rejected.** A checkpoint after each commit costs two syncs, and notices no old file. The stamps of blobs are free, but
cannot reveal the loss of the last commit, and an import that is open during a restore writes higher ones.

**Cost.** With SQLite, each commit, and so each round, has one more parallel call and `fdatasync` per server. A server that
becomes silent delays commits until it counts as absent, after 2 s. A directory of an earlier release has no mark until its next start.

## A server that missed the commits

Such a server accepted the old store, and a coordinator served it although the other servers had exited. A coordinator now answers nothing
until every registered server that is neither drained nor declared lost has accepted the store (`require_current_store`). One server that has
received a commit since its start suffices, so a failover does not wait. `test_server_that_missed_the_last_commits_does_not_serve_a_store_that_lacks_them`
shows it. The cost is that a restart of all nodes needs all servers. A server that joined after the store was copied is not awaited, which
matters only if all earlier servers were down during every later commit.
`bug-old-store-omits-an-undrain.md` has the fix, which refuses such commits, and the proof for the case that remains.
