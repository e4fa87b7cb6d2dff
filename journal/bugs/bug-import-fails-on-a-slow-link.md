# An import over a slow link failed on a healthy cluster

**Found by** an independent model tester of clients, at f43e12c.

**Symptom.** 200 MB at a steady 1 MB/s exited with 4 after 120 s.

**Cause.** Up to 192 MiB of puts are queued, and each one's timeout included its time in the queue.

**Fix.** If a put times out although another has ended meanwhile, it is repeated. Until the window is empty, all puts then
get a timeout that covers a full window.

**Failed attempt.** Repeating with the same timeout imported the 200 MB, but not a longer input: every put reached the head
of the queue with too little time left.

**Test.** `test_put_that_times_out_fails_only_without_progress`.

**Cost.** The part of a put that was sent before its timeout is sent again. The link must still carry the replicas of one
segment of 16 MiB in 120 s.
