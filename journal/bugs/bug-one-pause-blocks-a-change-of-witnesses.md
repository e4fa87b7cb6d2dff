# One paused server blocked all commits during a change of witnesses

**Found by** `test_rounds_continue_while_any_one_server_is_paused`, once, on a loaded machine.

**Symptom.** s1 is paused for over `REPLACEMENT_DELAY`, so the leader starts to replace it by s3. s1 resumes and s2 pauses.
No leader commits until s2 returns, although three of four servers run. No commit is lost.

**Causes.**

1. The leader stored the joint record after a peek of the new group. s3 began its catch-up only when it received that record,
   and needs both s0 and s2 for it. Without s2 and s3 the new group has no majority, and a stored record cannot be withdrawn.
2. Found by the reproduction: `maintain_witnesses` derived the second record from its own copy of the first, which lacked the
   ballot and `unanimous_revision` that `_commit_record` sets. The swap therefore failed, and the change ended one pass later.
   Before that, `prepare_ballot` sent the copy to the witnesses. The lagging s1 stored it: a record with the rank and pointer of
   the stored one, but unequal to it. s1 then counted as no vote, and the old group had no majority without s2.

**Fix.** The leader sends the joint record to the incoming witnesses before the swap, and swaps only after they have answered,
which they do after their catch-up. Otherwise the old group stays in force, and the next attempt follows after 5 s. The second
record is derived from the acknowledged one. The witnesses' code and all formats are unchanged.

**Safety.** The only new state is a joint record that an incoming witness has and the store never had. The same state follows
from a swap, a delivery to that witness alone and a rollback of the store, which the register already tolerates. The record has an
acknowledged parent and a promised ballot. It counts as the ballot's one proposal for its revision, so the next proposal prepares a
higher ballot. It cannot be acknowledged without a majority of the old group, which receives it only after the swap. A catch-up
reads the same peers as before, and still precedes every vote.

**Review.** A model that had not written the fix ran 162 cases with an unstored joint record, rollbacks, restarts and new leaders, without a violation. It found that a moved server, or a new id at an old address,
is incoming and also an old voter, so that reads were briefly refused in 5 of 20 runs. Such a server now receives the record after the swap.

**Tests.** `tests/consensus/test_incoming_witness.py` moves the pause at 50 times, 10 ms apart, with and without a new leader.

| Code | Failures of 100 |
|---|---|
| Before | 44: 32 with the error of cause 1, 12 with that of cause 2 |
| Cause 1 fixed | 8, all with the error of cause 2 |
| Both fixed | 0 |

**Rejected.** A catch-up with the current record: it reads the old group, including the absent witness. A catch-up outside the
write lock: a concurrent commit supersedes the joint record, and the witness then reads the old group too.

**Cost.** Commits wait for the catch-up during a change. If an incoming witness answers peeks but cannot catch up, for example
behind a cut link to one peer, the change waits, and each attempt delays commits by 1 to 2 s and needs a new ballot. Before, the
change completed with a witness that could not vote.
