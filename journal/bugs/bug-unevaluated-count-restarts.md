# Failovers and suspensions could keep a job from publishing

**Found by** a model's reading of the job runner, and reproduced in the simulator.

**Symptom.** While every pass leaves rows unevaluated, every fifth round must wait for them and publish a version. After a restart of the leader,
or a suspension, in round 4, the versions came from rounds 1, 8 and 13 instead of 1, 6, 11 and 13. Repeated interruptions had no bound.

**Cause.** The runner counted the unevaluated models in memory, and each new runner began at 0.

**Fix.** The commit of a round updates `Job.unevaluated_model_count`.

**Test.** `test_every_fifth_model_is_evaluated_and_published` in `tests/simulation/test_partial_evaluations.py`.

**Cost.** One more field with a default in a job's record. That changed the simulator's traces, and none of 40 seeds still had an overtaken
submission. `test_overtaken_submission_of_an_old_client_is_caught` now forces that order, with and without its mutation.
A model reviewer found that 200 seeds of `old_clients` missed that mutation. The extension `delayed_submissions` detects it, and changes no other seed.

**Limit of the fault checks.** A model reviewer noted that `count_stable_owners` still excuses any number of unevaluated models if the leader changes,
so only the simulator's test detects a revert of this fix. Dropping the leader from its summary would tighten it. That was not tried,
because three runs of all fault tests did not fit in the time left.
