# `declare-lost` succeeded without effect while another witness was restarting

**Found by** an independent model tester of operations, on real processes. f43e12c has the bug too.

**Symptom.** One of three witnesses was lost, a second was down, and a spare server ran. The command exited with 0, but the cluster
still refused reads after the second had started, until the command was repeated.

**Cause.** Only the servers that answer learn of a declaration, and any two sufficed.

**Fix.** The command needs a majority of the witnesses. Otherwise it retries, and then exits with 4 and names those to start.

**Rejected.** Adopting the declarations of peers: an old one would then also apply to later restarts, when the witness may have returned and voted.

**Test.** `test_declaration_is_refused_until_a_restarting_witness_answers`.

**Cost.** The declaration cannot precede the return of a paused witness either.

**Open.** A witness that restarts between the declaration and its catch-up still needs a repetition, which its error advises. No further fix was tried.
`test_declaration_outlasts_a_restart_before_the_catch_up` is expected to fail.

**Closed.** A restarted witness learns the declaration from the peers that it reads. If all of them restart before the next commit, it must be repeated.
