# Workers keep the states of superseded jobs

**Found by** a model tester, with `python -m benchmarks.soak`.

**Symptom.** With 21 MB of rows in the window, each worker grew from 230 to 660 MB in 250 refreshes. After 110, one had 15 solvers for four recurring models and a few experiments.

**Cause.** A job takes over a stopped job's state only if it has half of its blocks, and it took that of any model. All other states stayed for 12 hours, up to 32 of them,
although a model's next job never starts from an earlier one's duals.

**Fix.** `LoadBlocks` names the model. A job prefers the state of its own model, and a worker closes a stopped job's state once a later job of that model has loaded.
It does so in its idle check, so the new job has opened the shared blocks by then. That adds the model's name to each load.

**Test.** `test_workers_keep_only_the_last_state_of_each_model`.
