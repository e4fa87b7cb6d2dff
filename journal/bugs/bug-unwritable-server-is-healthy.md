# A server that refused every write was healthy

**Found by** an independent model tester of operations.

**Symptom.** After `prlimit --fsize=1` on the only server, an idle cluster stayed healthy, and so did one whose job could not
commit its validation.

**Cause.** A server derived its writability from its free space. Recording failed writes was not enough, because an idle server has
none, and `status` did not show the flag. The leader reported errors only of rounds, so a failing validation had the 5 minutes of a load.

**Fix.** A server stores and deletes a small file after 5 s without a write. One that cannot write has the state `unwritable`, and
too few writable servers are an outage. The error of a failed start or validation is the job's `last_error`.

**Tests.** `tests/server/test_unwritable_servers.py`, and `test_an_idle_server_that_cannot_write_is_an_outage`.

**Cost.** An idle server syncs 4 KiB about every 6 s. A full server is now `unwritable` instead of `available`.
