# A dataset with a log and its earlier copy counted the first rows twice

**Found by** an independent model tester of imports.

**Symptom.** A refusal advised importing the longer file into both datasets. After that, the job trained on 1,500 rows instead of 900.

**Cause.** That import keeps the shorter partition if a 0.2.0 client runs it, or if the partition is from a copy such as `log-20260101`
or `log.bak`, which is no former name of `log`. One dataset then has both, and a job did not compare the partitions within a dataset.

**Fix.** The leader refuses a job if a partition consists of the first rows of a longer one in its dataset, and their paths differ only by a
rotation, a date or a backup suffix. The message names the partition to delete. Imports are unchanged, so no rows are deleted.
The refusals for two datasets advise deleting the shorter partition.

**Second fix.** An independent model tester found that `log-20260101` was not related to `log.1`, because neither is a former name of the other.
The search now removes the index of a rotation from each path first, and knows `log.bak-20260101`. The refusal says that later imports
must omit the shorter file.

**Open.** Two dated snapshots of one log, and versions with unrelated names or directories, count twice. Names alone do not tell them from distinct files, so
a check would read every partition of release 0.2.0, and refuse jobs that the manual has defined as valid. It was not attempted.
`test_snapshots_with_unrelated_names_count_once` is expected to fail.

Still accepted as distinct: equal files, two dated files, other names such as `site` and `site-2`, and files whose first 4,096 labels
and nonzeros have under 128 outside of repeated rows. A sorted file of that kind can be a prefix by coincidence.

**Failed attempt.** With separate requests for each partition, a dataset of 3,000 related files from release 0.2.0 timed out after 15 s.
The leader now reads 128 partitions at a time.

**Tests.** `test_log_counts_once_beside_its_dated_copy`, `test_distinct_files_of_a_dataset_are_accepted` and
`test_job_on_two_versions_of_a_log_from_an_old_client_is_refused`.

**Cost.** Each leader reads the first rows of the partitions with related paths once, unless their recorded first rows differ. Release 0.2.0
recorded none. With 3,001 such files that shared 200 rows, a leader's first submission took 4.0 s and its second 1.7 s.

Release 0.4.0 replaces this detection: [row-identity.md](../row-identity.md).
