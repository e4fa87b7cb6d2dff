# Two limits of replication that are not bugs

**A write can be acknowledged with two replicas.** The promise is a majority of three. With five servers, one down and
one restarting, three remain, and requiring all of them would let one slow server stop every round. The third write is
still sent, the next scan repairs it if it failed, and the commit confirms the two copies. If one holder is then down and
the other returns empty, the blob is unavailable until the first returns, but not lost. A loss needs two lost disks before
a repair, which the assumptions exclude.

**`under_replicated_blobs` is `null` for 60 s after one of exactly five servers is lost.** The promise is that 0 means all
witnesses answered. During those 60 s the lost server is still a witness (`five-voters.md`), so the cluster does not
tolerate the faults that 0 would suggest. `null` is the true answer. It ends earlier when a replacement starts, which is the
step that the procedure for a replacement puts before the wait.
