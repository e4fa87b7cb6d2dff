# Blocks waited for several idle workers that were cut off

**Found by** a model that timed promise 5 in the simulator with 100 and 400 workers. It was not reproduced on real processes.

**Symptom.** With 40 blocks, 30 of 100 workers could reach the leader but no server. Reloading their blocks usually took 1.7 to 2.0
deadlines, and 2.3 in one of 26 seeds. The promise is 2.

**Cause.** With more workers than blocks, the least loaded workers are idle. No attempt had exposed those that were cut off, so they
received blocks, and each such load cost half a deadline.

**Fix.** In that case, unowned and lent blocks go to workers that own or load blocks. Balancing spreads them later, while they have an owner.
The maximum is now 1.3 deadlines in 22 seeds with 100 workers, and 1.14 in 19 with 400.

**Failed attempt.** Doing so only for unowned blocks left up to 1.9 deadlines.

**Test.** `test_blocks_do_not_pass_through_several_idle_workers_that_are_cut_off` in `tests/simulation/test_reassignment.py`.

**Cost.** In such a job, a worker can have two blocks for a while, although another is idle. Other jobs are unchanged.
