# Jobs that 0.2.0 planned could certify another objective

Found by an independent model tester of the certificate fixes, before any release.

**Symptom.** A new worker under a leader of 0.2.0 certified a sampled job with a primal of 0.498, where the objective was 0.527. A job
that 0.2.0 had queued with wrong class labels was certified after the upgrade.

**Cause.** The new field `Block.has_sampling_offset` defaulted to true, and an old leader omits it. A continued job kept its plan unchecked.

**Fix.** The default is false. A continued job whose classes differ from its rows fails, and names the remedy. It is not planned again,
because the finished candidates of a selection would be wrong too.

**Tests.** `tests/compatibility/test_earlier_plans.py`.

**Cost.** Such a job must be submitted again.
