# A silent worker keeps its blocks for one more round

**Found by** a test of the suite. After unrelated changes, one seed of `test_blocks_leave_workers_that_reach_only_the_leader` took 1.511 deadlines, against a limit of 1.5.
On 32 seeds with 20 workers, 0.4.0 exceeded that limit 3 times, and the changed code twice. So the test had passed by its seeds.

**Cause.** An attempt waited a whole deadline for workers that were cut off from the servers. They were evicted only after a round of the next attempt, although
that extra round is meant for a deadline that passes between two attempts.

**Fix.** A worker is evicted when an attempt closes without any progress from it, a deadline after the first that it missed. That seed takes 1.23 deadlines.
A first version compared the times exactly and changed nothing, because the membership's time advances in ticks.

**Open.** One of the 32 seeds still takes 1.52 deadlines, which is within the promise of 2.
