# Healthy owners got backup tasks in a cascade

**Found by** a model tester, on 400 workers with release 0.4.0.

**Symptom.** With four slow workers, up to 89 owners got backup tasks in a pass, and those tasks got their own. A refresh's pass sent 70 GB instead of 38.

**Cause.** An owner that still waited for the servers after the first owners had reported was overdue, and was assumed to be slow in all stages. The backup tasks' pulls then delayed further owners.

**Fix.** The time that a task waits for shards is excused while many owners wait together, and earlier races raise the threshold of the next. [The options](../backup-budget.md) have the numbers.

**Tests.** `test_owners_that_wait_for_the_servers_together_are_not_slow` and `test_congested_servers_start_no_cascade`. On the same layout, a refresh's pass then raced 0 to 11 owners.

**Cost.** In the model, the statistics on 64 workers take 7.1 s instead of 6.9.
