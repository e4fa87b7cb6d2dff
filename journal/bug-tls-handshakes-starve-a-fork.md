# Frequent TLS handshakes starved a fork

**Found by** an independent model tester of imports and clients. It came with fe15880; no release had it.

**Symptom.** While 32 or more threads opened short-lived clients, a fork waited 10 to 19 s, until the load ended.

**Cause.** `delay_forks` is a shared lock that admits new threads while a fork waits. That suits imports, which happen once, but not handshakes.

**Fix.** [The calls of OpenSSL](bug-fork-during-a-tls-handshake.md) take an exclusive lock, for which a fork competes like any thread.

**Rejected.** Blocking new threads in `delay_forks` could deadlock, if a thread that is within it waits for another.

**Test.** `test_overlapping_handshakes_do_not_starve_a_fork`.

**Cost.** Handshakes of different threads do not run in parallel.
