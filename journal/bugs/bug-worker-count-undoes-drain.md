# Lowering and raising a local cluster's worker count ended an operator's drain

**Found by** an independent model tester of clients, by reading the code. A test confirmed it. No release had it.

**Symptom.** A worker was no longer drained after `cluster start` with fewer and, within 10 minutes, more `--workers`.

**Cause.** The start ended the drain of every worker that returned, whoever had requested it.

**Fix.** `removed_workers` keeps only the workers that a start has drained itself.

**Failed attempt.** Excluding the workers that the status lists as drained did nothing, because it omits an absent one.

**Test.** `test_operator_drain_outlasts_a_lower_worker_count`.

**Cost.** None. If the start that removes the worker fails, the drain is still taken for the start's own.
