# One cut between two of three zones nearly stopped rounds

**Found by** an independent model tester with a request record. Release 0.2.0 has it too.

**Symptom.** Zones B and C lost their link, and the leader was in A. A job committed 4 rounds in 200 s.

**Cause.** The workers of B waited for the shard in C and the reverse, so no attempt had a quorum before its transfer timeout. A server was suspended
only if over a third of the workers reported it, and each had exactly a third. The slow rounds then lengthened the next timeouts.

**Fix.** If over a third of the workers report servers, the most reported one is suspended. On real processes, 20 rounds then took 18, 19 and 34 s. In the run of 19 s, the first took 16 s.

**Test.** `test_rounds_continue_with_a_cut_between_two_zones`.

**Cost.** If that many workers are themselves at fault, one healthy server gives up its shards for a while, as it already did if they all named it.

**Remained.** The shard returns whenever its server's suspension ends, and a round then waits for a transfer timeout again, 4 to 7 s in the simulator.
[partial-partitions.md](../partial-partitions.md) closes this, and replaces the fix above.
