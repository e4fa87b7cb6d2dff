# A drain was reported complete before a pending commit to the draining server

**Found by** reading the code behind the simulator's seed 23238 at 7ff3639.

**Symptom.** `under_replicated_blobs` was 0, and then a root was committed whose only copy was on the draining server.
Erasing that server before the next scan would have lost the root.

**Cause.** Commits write to a draining server while the leader knows too few others. A scan waited for pending commits,
listed the references, and only then noted the server set for which its report holds. If a commit began during the
listing and another server then joined, the report held for the new set, and the commit still used the old one.

**Fix.** A scan also notes the server states before it waits for pending commits, and gives no report if they differ.
The next scan follows within a second.

**The check.** Seed 23238 itself lost nothing: the drain was committed before the second server was in the leader's
server set, and no report had been given. The check counted a server that the leader could not use. It now counts a
server from the first commit that a leader begins with it, or from the first report of a scan that includes it.

**Test.** `tests/simulation/test_drain_with_joining_server.py`, which fails that check without the fix.

**Cost.** One more scan if a server changes at the start of a scan.
