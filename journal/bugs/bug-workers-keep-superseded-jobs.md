# Nodes keep the states of superseded jobs and deleted models

**Found by** a model tester, with `python -m benchmarks.soak`.

**Symptom.** With 21 MB of rows in the window, each worker grew from 230 to 660 MB in 250 refreshes. After 110, one had 15 solvers for four recurring models and a few experiments.
Each server grew steadily from 138 to 189 MB in 1,000 refreshes, by about 2 MB for each deleted experiment.

**Cause.** A job takes over a stopped job's state only if it has half of its blocks, and it took that of any model. All other states stayed for 12 hours, up to 32 of them,
although a model's next job never starts from an earlier one's duals. No node learned of a model's deletion, and a server's states never expire.

**Fix.** `LoadBlocks` names the model. A job prefers the state of its own model, and a worker closes a stopped job's state once a later job of that model has loaded.
It does so in its idle check, so the new job has opened the shared blocks by then.

`LoadBlocks` and `OpenShards` also list the last 32 models that this leader has deleted, whose stopped jobs the node then releases. So each has up to 33 more names.

**Rejected.** A message to every node at each deletion would follow each fit of an estimator. Until the next job nothing needs the memory, which any job could already evict.

**Tests.** `test_workers_keep_only_the_last_state_of_each_model` and `test_next_job_releases_the_states_of_a_deleted_model`.
