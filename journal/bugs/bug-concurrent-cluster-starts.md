# Concurrent starts crashed the launcher

**Found by** an independent model tester of operations, at f43e12c.

**Symptom.** Of two `cluster start` commands with different `--servers`, the first failed with `IndexError` and stopped
all nodes.

**Cause.** The second changed the layout between the first's write and its launch.

**Fix.** A second lock covers a whole start.

**Tests.** `test_concurrent_start_waits_for_the_first`.

**Cost.** The second command waits.
