# An import of thousands of files starved while another client added small partitions

**Found by** an independent model tester of clients, at aac6888, and with a 0.2.0 client by an independent model tester of imports. No release had it.

**Symptom.** A repeated import of 9,600 files had not ended after 90 s, while another client imported a matrix each second.
After the first fix, a 0.2.0 client that added a partition every 0.1 s still starved an import of 3,000 files, and each other import waited 120 s for that.

**Cause.** Each commit makes the other plans for its dataset stale, so a plan that outlasts the other client's period always lost.
Additions of 0.2.0 clients do not conflict with each other, so four such clients starved even an import of one file.

**Fix.** The conflict check is unchanged.

- After a conflict, an import examines only the partitions that were added or deleted since its plan (`client/import_rebase.py`). If none has the rows,
  the inode or a related path of one of its files, it sends the same plan again.
- For related changes, which need a new plan, it reports the conflict with each renewal of its lease, and new imports into that dataset wait.
  They wait at most for the shorter `--retry-timeout` of the two in each attempt, because the plan may depend on a blocked worker.
- After a conflict, the leader delays the additions of 0.2.0 clients until the retry commits (`coordinator/conflict_reservations.py`).

With eight such clients without pauses, on three cores, the import of 3,000 files took 2.6 s.

**Rejected.** Additions without conflicts would let an abandoned import take effect after a later one, and store a grown file twice.

**Failed attempts.** Reusing the plan sufficed for one old client, but not for four. Neither did a delay of only the additions that arrived after
the conflict: those that were already queued made the retry stale.

**Tests.** `tests/client/test_import_rebase.py`, `tests/client/test_import_fairness.py` and `test_addition_of_an_old_client_waits_for_a_retry`.

**Cost.** An import can wait for its `--retry-timeout`, at most 120 s, before it starts, and an old client's addition for 5 s.
`OpenImport` and its reply have three more fields.

**Open.** An import fails after 200 conflicts and commits nothing. That takes a change during each attempt that does not wait for it: a deletion,
or an import that has waited for its timeout. The expected-failure tests force both, with a limit of 4 conflicts.

**Closed** in 0.4.0 by [the rules of an import](../import-decision.md), which replace the mechanism above.
