# A short drain between two candidates failed a penalty selection

**Found by** an independent model tester of the core, from the code. It was reproduced in the simulator.

**Symptom.** If the rows needed a worker's memory, and that worker was drained when a candidate ended, the job failed at once.

**Cause.** Each candidate's plan repeated the admission of a new job.

**Fix.** Only the first is admitted. Later ones wait for memory for as long as any running job does.

**Test.** `test_selection_survives_a_short_drain_between_its_candidates` in `tests/coordinator/jobs/test_memory_limits.py`.

**Cost.** A lasting shortage fails the job after that wait instead of at once.
