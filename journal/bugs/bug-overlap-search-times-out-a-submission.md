# The search for overlaps timed out a job on thousands of logs from release 0.2.0

**Found by** an independent model tester of overlaps. Both cases were regressions, of d5f7fbe and 926d034; f43e12c passes.

**Symptom.** Every `train` exited with 4 on a dataset of 32 hosts with 720 rotations each, and on 8,760 dated logs with a malformed line each.

**Cause.** The selection by name visited every pair of a log's rotations. Each old partition with a skipped row counted as filtered, so
every wider one was hashed for dozens of limits. The search ran again under the lock, had no time limit, and cached nothing if it was cancelled.

**Fix.** The rotations of a log share one path. Only the wider relatives of a partition with skipped rows are hashed. The result from before
the lock is used if the datasets have not changed. A search among more than 1,024 partitions, or fewer large ones, ends after 4 s, or 2 s under the lock. It caches
its results for 256 partitions at a time, so the next submission resumes it. `bug-overlap-timeout-hides-a-rotation.md` exempts rotations in different datasets.

**Open.** A job is accepted, as in release 0.2.0, if that timeout ends the search before it reaches an overlap. Release 0.2.0 recorded
no first rows, so a complete search must read every related partition, which can outlast the 15 s for which clients retry.
`test_overlap_among_many_partitions_is_found_after_the_deadline` is expected to fail.

**Tests.** `test_search_is_linear_in_the_rotation_count`, `test_file_with_skipped_rows_is_compared_only_with_wider_relatives`,
`test_search_among_many_partitions_ends_at_its_deadline_and_resumes` and `test_submission_searches_again_only_if_a_dataset_has_changed`.

**Cost.** On a loaded machine, three jobs on the 23,040 rotations took 8.2, 6.1 and 4.0 s. One of release 0.2.0 took 3.6 s.
With 60,480 rotations they took 22.5, 12.8 and 14.0 s, and release 0.2.0 took 10.1 s. These durations include the training.

Release 0.4.0 replaces this detection: [row-identity.md](../row-identity.md).
