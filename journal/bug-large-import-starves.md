# An import of thousands of files starved while another client added small partitions

**Found by** an independent model tester of clients, at aac6888. No release had it.

**Symptom.** A repeated import of 9,600 files had not ended after 90 s, while another client imported a matrix each second.

**Cause.** Each commit makes the other plans for its dataset stale, so a plan that outlasts the other client's period always lost.

**Fix.** After a conflict, an import reports it with each renewal of its lease. New imports into that dataset wait until it has ended,
so only those that had already begun can precede it. The conflict check is unchanged.

**Rejected.** Additions without conflicts would let an abandoned import take effect after a later one, and store a grown file twice.

**Test.** `tests/client/test_import_fairness.py`.

**Cost.** An import can wait up to 120 s before it starts, and 10 s after the other client was killed. A plan that takes longer than
120 s can still lose, and clients of 0.2.0 and deletions do not wait. `OpenImport` and its reply have three more fields.

**Open.** Such changes can still starve an import, which fails after 200 conflicts and commits nothing. The same file has expected-failure
tests with a limit of 4 conflicts: one with deletions, and one with imports whose wait is 0 s. No fix was attempted.

**Later find.** An independent model tester of imports showed that a starved import keeps its priority. With a 0.2.0 client that added a partition
every 0.1 s, another import of 20 rows had not ended after 30 s. With pauses of 1 s, all ended. Left to try: let unrelated additions commute,
as at f43e12c, which would make the priority unnecessary.
