# With three witnesses, a restart while another is down waits: a limit

**Found by** the author of `root-register.md`. Reads and commits stop until the absent witness returns or is declared lost.

**Decision.** It stays, because ending the wait would break a stronger promise. B is down, C runs, and A restarts. In one run
all three were current. In another, A and B acknowledged a commit that C missed, A has an old disk, and etcd has rolled back.
A, C and etcd have the same bytes in both, for any length of time. A rule that resumes in the first run therefore loses a
commit in the second, which the manual promises to survive. An earlier timeout of 15 s did lose it.

Three voters promise progress with one node down *or* restarting, and the error names the node and the command. Five voters
tolerate both at once. The same argument holds for five with two down.

**Tests.** `test_witness_with_a_stale_disk_reads_its_peers_first` is the second run, and the broken safeguard
`skip_silent_witness` shows the loss.
