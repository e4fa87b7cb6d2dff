# Admission ignored container limits and the size of a model file

**Found by** the review of release 0.2.0, from the code.

**Symptom.** A job could be admitted that exceeded a container's memory. A model with few nonzeros and a large feature
index could exhaust the server that built its file. Neither was reproduced with a real out-of-memory kill.

**Cause.** A node reported the machine's total memory. Admission counts only the nonempty columns, whereas the file has
a weight for every feature.

**Fix.** A node uses the smallest limit of its cgroup and that cgroup's ancestors, in v1 or v2. A server refuses to
build a file unless it has 24 bytes per feature. The job itself stays valid, because a client reads the sparse weights.
Free memory is still not used, since it excludes the node's own cached rows and changes at any time.

**Test.** `test_memory_limit_is_the_smallest_of_all_cgroups` in `tests/cluster/test_machine_resources.py`, on mocks of
the kernel's files, and `test_server_refuses_a_model_file_that_exceeds_its_memory` in
`tests/coordinator/jobs/test_memory_limits.py`.

**Cost.** One more read of a small record for each file that a server builds.
