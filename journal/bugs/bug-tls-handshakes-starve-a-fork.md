# Frequent TLS handshakes starve a fork

**Found by** an independent model tester of imports and clients. It came with [the fix for a hung child](bug-fork-during-a-tls-handshake.md), which was the worse bug.

**Symptom.** While 32 or more threads opened short-lived clients, a fork waited 10 to 19 s, until the load ended. With 16 threads it waited 0.8 s,
and with one shared `Client` 0.02 s.

**Cause.** `delay_forks` is a shared lock that admits new threads while a fork waits. That suits imports, which happen once, but not handshakes.

**Failed attempt.** 8b7b4a7 gave OpenSSL's calls an exclusive lock, and the longest of 39 forks took 0.64 s. Another tester found two hangs, so it was undone:
27 of 150 children of a fork from C inherited the held lock, and 5 of 30 processes deadlocked in a signal handler that called a `Client`.

**Rejected.** Blocking new threads in `delay_forks` could deadlock, if a thread that is within it waits for another.

**Open.** `test_overlapping_handshakes_do_not_starve_a_fork` is expected to fail.
