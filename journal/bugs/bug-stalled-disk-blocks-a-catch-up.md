# A witness with a stalled disk counted as healthy, and kept a restarted one from voting

**Found by** an independent model tester of operations. f43e12c has the false health, but not the outage.

**Symptom.** `fdatasync` blocked on one of three witnesses, and the cluster stayed "healthy". After another witness restarted, all reads failed.

**Cause.** Only a write that returned an error made a server unwritable. And a witness answered a peer's catch-up only after it had
stored the peer's generation, or had failed to.

**Fix.** A server is unwritable while a pack write or disk probe is older than 30 s. A witness answers a catch-up after 0.5 s, as it does after
a write error: its replies carry the generation at once, and each later write includes it.

**Test.** `tests/server/test_stalled_disk.py`.

**Cost.** Such a catch-up takes 0.5 s longer than with healthy disks. An unwritable server remains a witness until it is drained or stopped, so
with three witnesses, reads still wait while another one is down.
