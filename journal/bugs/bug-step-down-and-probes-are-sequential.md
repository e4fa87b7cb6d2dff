# Commits pause for 4 s if the leader's workers reach no server

**Found by** the [measurements of partial partitions](../partial-partitions.md#measurements).

**Symptom.** If every worker that the leader reaches is cut off from the servers, no round commits for about 4 s. The aim is 3 s.

**Cause.** The leader probes twice before it steps down, and its successor then probes all links again.

**Open.** No fix was tried. The old leader could pass its results to its successor; shorter probes would end terms during congestion.

**Test.** `test_commits_resume_within_three_seconds_if_the_leaders_workers_reach_no_server` is expected to fail.
