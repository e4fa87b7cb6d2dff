# Nodes compiled kernels during their first large job

**Found by** a model tester, in a run with 400 workers on separate machines.

**Symptom.** All 64 servers logged `kernel_compilation_started` between rounds 2 and 3 of the first job, and 203 workers in the audit.

**Cause.** The warm-up is a list of example calls, and Numba compiles a kernel again for each new combination of argument types. The only test ran one small job without a
cluster, and a late compilation named no kernel. With the new log event, about 550 tests on real nodes and a search of the source showed these gaps:

| Kernel | Needed by | Why the warm-up missed it |
|---|---|---|
| `step_shard` | The first backup task of a pass | An empty array was read-only |
| `_move_private_changes` | A worker without sparse features | A column of a matrix with one row is contiguous |
| `decode_attribute`, `decode_blocks`, `pack_indices` | Event times and selections | Their module is imported on use |
| `_take_weights` | An evaluation with over 2^22 features | Likewise |
| The kernels of `weight_changes.py` | A server's first answer to a reader of a large model | Likewise |
| `solve_system` | The leader, with L1 and many dense columns | No example has that many |

**Fix.** The first two now have one signature, and the warm-up loads the others, in a further process at a first start. After the warm-up, a node logs `kernel_loaded_late` with the kernel and its
argument types, also if the code is cached. A developer's warm cache therefore no longer hides a gap.

**Tests.** `tests/cluster/test_kernel_warm_up.py` requires that every kernel that Python code of a node's modules names is loaded, whatever size its path needs. It also fails on that event in solver jobs of each loss
and in a cluster with a warm start, a paused worker, a selection, an audit and an evaluation.

**Not built.** Declared signatures for all kernels would refuse any other type, and so turn a delay into a failed job. A signature that only a large job has can still escape the tests, but the log then names it.
The conversion of an earlier release's blocks and row identities still compiles on use, once per upgrade.

**Cost.** On three cores of an overloaded machine, a first start took 81 and 72 s instead of 43 and 54, and 97 and 118 CPU seconds instead of 69 and 86. The second pair includes other new kernels.
The manual's times for idle cores were scaled by that ratio of CPU time, not measured.
