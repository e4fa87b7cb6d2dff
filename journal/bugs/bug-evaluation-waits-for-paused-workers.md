# A holdout evaluation waited for each paused worker in turn

**Found by** an independent model tester of recorded histories, at f43e12c.

**Symptom.** With 6 of 20 workers paused, a penalty selection committed nothing for 30 s.

**Cause.** Each share tried consecutive workers, with a timeout of 5 s each. A worker that was cut off only from the
servers answered every poll, and so kept its share for minutes.

**Fix.** `run_hedged_operations` orders the workers by a hash, and has idle ones triple the copies of an unfinished share
after each round deadline, or twice the time of the slowest finished share. The first result counts. `evaluate --dataset`
and the audit of a version of 0.1.0 use it too.

**Test.** `tests/simulation/test_evaluation.py` cuts off exactly the workers that are called first.

**Rejected.** Following the leader's membership: a client has none, and it does not see a worker's links to the servers.

**Cost.** A share that takes longer than a deadline is computed more than once, and each copy reads the model.
