# The timeout of the overlap search hid overlaps that needed only two partitions compared

**Found by** an independent model tester of overlaps. Both cases were regressions of ed11d3d.

**Symptom.** A job on two datasets of release 0.2.0, with 17,520 dated logs, `clicks.svm.1` and two versions of `views.svm`, counted rows twice.
ad4e4e2 refused it. A job on 1,100 unrelated files and a filtered version counted rows twice if a server paused for 6 s. Nothing was logged.

**Cause.** The timeout applied to the search between datasets, in which `log.1` had become a relative of every dated log. It also ended the
selection by name among more than 1,024 paths, whether or not any of them needed a comparison.

**Fix.** The search between datasets first compares the pairs in which one name is a former name of the other, as ad4e4e2 did, without a timeout.
The selection by name, which is linear, has no timeout. The leader logs each search that times out.
Among 32,210 generated names, the first search relates all 205,640 pairs that ad4e4e2 related.

**Tests.** `test_rotation_in_another_dataset_is_found_after_the_deadline`, `test_names_are_related_after_the_deadline` and
`test_search_that_ends_at_its_deadline_is_logged`.

**Cost.** As in ad4e4e2, a job on several datasets that share tens of thousands of related names from release 0.2.0 waits until the first rows of each
are read, and may exit with 4. A selection among 100,000 dated names took 3.5 s on a loaded machine. A submission makes up to
two of them for one dataset, and four for several.

An independent model tester of imports measured the seconds until `job_submitted` (first / repeated submission) at a load average of about 100:

| Dated partitions of 0.2.0 | With the fix | ad4e4e2 | 0.2.0 |
|---|---|---|---|
| 10,000, and the live log in another dataset | 10 / 5 | 38 / 5 | 1 / 1 |
| 20,000, and the live log in another dataset | 23 / 11 | 73 / 9 | 3 / 1 |
| 20,000 alone | 10 / 9 | 9 / 6 | 4 / 1 |

A repeated submission also takes linear time, so the tester estimates that repeating stops helping at roughly 30,000 partitions. With 60,000, 7 of 7
submissions exited with 4, with the fix and with ad4e4e2. The remedy is a larger `--retry-timeout`; these measurements include no run with one.

Release 0.4.0 replaces this detection: [row-identity.md](../row-identity.md).
