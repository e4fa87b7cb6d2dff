# The child of a fork from C could not fork again

**Found by** an independent model tester of clients. It became likely with [the delay of forks during TLS handshakes](bug-fork-during-a-tls-handshake.md); no release had it.

**Symptom.** While another thread opened a TLS client every 50 ms, 23 and 27 of 150 such children blocked for ever in `os.fork`.

**Cause.** A fork from C does not wait for `delay_forks`, so its child kept the ids of threads that it lacks.

**Fix.** A child removes the ids of all other threads.

**Test.** `test_child_of_a_fork_from_c_does_not_wait_for_threads_of_its_parent`.

**Cost.** None.
