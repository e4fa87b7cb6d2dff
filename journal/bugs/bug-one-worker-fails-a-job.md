# One failing worker failed the whole job

**Found by** an independent model tester of the nodes.

**Symptom.** With 400 workers, of which four could not start a thread, a job ended with "repeated error on worker-N".
With 60 workers it certified.

**Cause.** Five permanent errors of one node since the last commit failed the job. A failed load was repeated every
0.05 s, but eviction ran at an interval that grows with the number of nodes, so five errors came before the eviction.
The count also survived evictions.

**Fix.** A worker with five permanent errors gets no blocks until the next commit or its restart. The job fails only when
that holds for more than half of the workers that sent a heartbeat in the last 30 s. The leader's own errors and missing
blobs, which no eviction clears, fail the job as before.

**Test.** `test_worker_whose_loads_fail_is_evicted` in `tests/coordinator/jobs/test_failing_workers.py`.

**Cost.** An exception that follows one block from worker to worker now fails the job only after it has reached most
workers.
