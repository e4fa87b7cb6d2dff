# `cluster restart` upgrades one node of a running cluster

**Found by** a model tester.

**Symptom.** It exited with 0, and left a cluster of an earlier release without its server and with upgraded directories.

**Cause.** Only `cluster start` compared the layout's version.

**Fix.** Both call one check.

**Tests.** `test_local_cluster_is_stopped_before_its_upgrade`.
