# Concurrent imports of the same files gave false gaps

**Found by** an independent model tester of the solver.

**Symptom.** Two commands imported or trained the same files at about the same time. A job then certified a gap of 8e-6
where the true one was 1.8e-3, and `audit` failed. No fault was needed.

**Cause.** Both imports announce equal block keys, and the leader sent them in one preload. The worker decoded every
listed block, but located the blocks through a dictionary in which the duplicates collapsed. Each block after a duplicate
therefore pointed to another block's rows.

**Fix.** A load takes one block for each missing key. Nothing had compared a worker's memory with the job, which this bug
shares with [the replaced layout](bug-preload-replaces-layout.md) and
[the state after an exception](bug-worker-state-after-exception.md). So `WorkerSolver.verify_state` now precedes every
step. It checks the dense layout, a fingerprint of each block, and the shards' feature lists. On a mismatch the worker
discards its rows and duals, and the next attempt reads them from storage.

Row and nonzero counts alone were rejected as evidence, because blocks of one-hot rows have equal counts. The fingerprint
hashes 16 rows of a block through the addresses and the numbering that a pass uses. It detects a block that is misplaced
or misnumbered, but not a flipped bit in another row; `audit` detects that.

**Tests.** `tests/worker/test_worker_state.py`, which compares every version with SciPy's optimum.
`test_verification_detects_a_defect_and_the_worker_reloads` restores each of the three defects and requires a true
certificate. `test_defect_commits_wrong_sums_without_verification` shows that each is harmful without the check.

**Cost.** 16 rows per block are hashed at each load, and again when a worker's set of blocks changes. The feature lists
are read once after each change.
