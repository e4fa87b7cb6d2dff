# After a rollback of etcd, a job failed for a blob that existed

**Found by** the simulator (`simulator.md`). The first fix only delayed the failure by 30 s.

**Symptom.** etcd lost its data while the three servers of a blob were down. Half a minute into the next term, the job failed
with "no server stores blob".

**Cause.** A leader knew the servers only from their registrations in etcd and from heartbeats, so all that it knew lacked the blob.

**Fix.** Each root lists the servers that the leader knew when it committed. A new leader adds those without a registration, so
the read fails as unavailable, names them, and is retried. They expire like other absent servers.

**Test.** `test_job_waits_without_limit_for_the_unregistered_servers_of_its_rows`.

**Cost.** About 40 bytes per server in each root on etcd.
