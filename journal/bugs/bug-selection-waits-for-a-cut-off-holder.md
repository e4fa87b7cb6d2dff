# A selection waits for a holder that is cut off from the servers

**Found by** a model tester, on real processes.

**Symptom.** One of four workers restarts with its disk, and cannot reach the servers. `train --where` took 149 s instead of 3.

**Cause.** The others ask it to filter its cached blocks. It lacks their dictionary and retries that read for 15 s, in every request of the scan.

**Fix.** A scan that lasts has its workers probe the servers every 2 s, as [an audit](bug-audit-with-a-cut-off-worker.md) does. Once one is cut off, the scan ends with its
finished parts, and the scans of the next 60 s use that worker neither for parts nor as a holder.

**Failed attempt.** A probe before each scan delayed it by 2 s whenever a server had just fallen silent.

**Test.** `test_scan_continues_without_a_holder_that_is_cut_off_from_the_servers` in `tests/coordinator/jobs/test_selection_submissions.py`.

**Cost.** Up to 9 small calls per worker and 2 s of a scan. A cut-off worker costs 6 s and the parts that were running.
