# An existing directory stayed readable

**Found by** an independent model tester of nodes, at f43e12c.

**Symptom.** After `mkdir DIR` and `cluster start --directory DIR`, all users could read the metadata, the logs and the
token of an import URI.

**Cause.** Only a new directory got mode 0700. The same held for `--data-directory`.

**Fix.** Both get that mode at every start. A directory that is shared, like `/tmp`,
or has another owner is left unchanged, and
refused if all users have access.

**Tests.** `tests/cluster/test_other_users.py`.

**Rejected.** Refusing every directory with the sticky bit also refused a newly mounted tmpfs.

**Cost.** Other users lose access to everything in the directory, including logs.
