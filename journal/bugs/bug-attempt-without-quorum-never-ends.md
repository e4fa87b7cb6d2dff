# An attempt never ended if over a third of the workers received no calls

**Found by** an independent model tester of the core. f43e12c has it too.

**Symptom.** Proxies in front of two of four workers accepted connections and forwarded nothing, while heartbeats continued. No round
committed, and the job showed no error.

**Cause.** A call that timed out was repeated until the attempt's deadline, which starts only once two thirds of the workers have answered.

**Fix.** After a timeout the leader asks for the worker's identity. A worker in a long pass answers, and is awaited as before. Otherwise
the call has failed, which sets the job's last error and counts towards an eviction.

**Test.** The second of `tests/coordinator/jobs/test_partitioned_workers.py`.

**Cost.** One small call for each four deadlines that a report takes. None in a normal round.
