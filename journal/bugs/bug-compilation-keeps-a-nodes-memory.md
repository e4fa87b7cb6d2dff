# A node kept the memory of its compiler

**Found by** a model tester, on real processes.

**Symptom.** A worker in a cgroup of 760 MB with an empty kernel cache was killed. With cached kernels, it certified the same job.

**Cause.** The node compiled in its own process. After all kernels it had 1.1 GB of anonymous memory instead of 0.1 GB, and its budget assumes 0.3 GB.

**Fix.** At the first cache miss, child processes compile five groups of kernels, in turn if cores or memory are scarce. The largest peaks at 0.54 GB of RSS.
The node then compiles only the kernel that it had missed, and idles at 0.11 GB.

**Failed attempt.** `malloc_trim` returned 2 MB, and a garbage collection another 42 MB.

**Test.** `tests/cluster/test_compiler_process.py`. Its cases in which few resources started no process now expect processes in turn.

**Cost.** The five processes took 122 CPU seconds, and a single one 107. If the cache's disk is full, their work is lost and repeated.

**Open.** Without a writable cache, the node still compiles everything itself. A parser also compiles on use, beyond its reservation.

**Correction.** A model tester found that a node which was stopped during its first start left a compiler running for 20 s. The compilers now end with it: `test_process_ends_without_its_node`.

**Open.** With a cache on a full disk, the children store nothing, so a start takes 270 CPU seconds instead of 100. The fix stays, because a killed worker is worse.
