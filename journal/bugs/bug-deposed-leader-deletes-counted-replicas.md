# A deposed leader deleted replicas that had become the only ones

**Found by** an independent model tester of the core. f43e12c has it too.

**Symptom.** With SQLite, a leader was paused just before it deleted surplus replicas. Its successor drained the server with the retained
replicas, and reported 0 under-replicated blobs. That server was erased, the old leader resumed, and acknowledged rows were lost.

**Cause.** Stamps protected only the replicas that the earlier scan had retained. A later scan counted the surplus ones without protecting them.

**Fix.** Listings and deletions carry a scan id, which is the epoch and a counter. A server applies a deletion only if it has the highest
id that the process has seen in a listing. So no earlier deletion follows a listing, or a restart. A deposed leader could still list a
restarted server again, so a leader confirms its term between its listings and its deletion of surplus replicas.

**Other late requests.**

- A resumed leader could release the disk of a server whose drain had ended, so that it might start with an empty one. That write is now
  [conditional](bug-late-release-admits-an-empty-disk.md).
- Deletions of unreferenced blobs are conditional on stamps, and now on the scan id too. Copies only add replicas.
- Roots are swapped conditionally. Attempts and loads carry ordered ids, and can only release memory.

**Rejected.** Stamping every counted replica would rewrite all of a server's data in each drain.

**Tests.** `tests/coordinator/test_deposed_leader.py`.

**Cost.** One optional field in two messages. One metadata read in a scan that finds a surplus, and one per maintenance step while a node is
drained. A server that a new leader has listed refuses the deletions of a leader of f43e12c, so garbage can remain until the coordinators
are upgraded. Servers of f43e12c ignore the id, and a restarted server accepts such a leader's deletions until its first new listing.
