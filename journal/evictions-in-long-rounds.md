# Evictions in a job with long rounds

This changes the thresholds of [shares.md](shares.md). A model tester found the problems in [run 5](target-size.md), with 400 workers, passes of 5 s and rounds of 20 to 40 s.

## Problems

| Seen | Cause, from the leader's log |
|---|---|
| Of 120 workers that were cut off together, 44 lost their blocks after 7 s, and 74 after 61 s | TCP fails a connection 5 s after the last acknowledgement, which evicts the worker if a probe is pending. The probe's timeout was one estimated pass, a little under 5 s, so only a probe that began late enough saw that failure. The others waited for a second failed attempt, or a deadline of 88 s |
| Their "repeated errors" named another worker | The message had the job's last error |
| Four healthy workers were evicted as cut off in the first statistics | A job's first round is always overdue, so all 25,600 links were probed during its pushes. Four did not answer for 4 s. Three of them worked at the next probe, and one at the third |
| Two were evicted for a missed deadline 15 s into a first pass | Backup tasks had overtaken them in the statistics. The deadline came from that round, clipped to its estimate of 12 s, while the median worker of the pass was still pulling |

## Rules

| Worker | Before | Now |
|---|---|---|
| Cut off from the leader | By chance after 7 s, or else as a silent one | The probe waits for a deadline, so it always sees the failure of the connection. A stalled process's kernel acknowledges the probe, so stalls are unaffected |
| Silent, as when paused | A deadline: three median rounds and a reload | The shortest recent round, or twice the tolerated stall, at most a deadline |
| Has a broken link | After one failed probe, of up to 4 s | Once the probes have failed for 0.4 deadlines, and for as long as the last quorum of reports took. Up to a deadline of 10 s, one probe still suffices. Servers keep their shards for 0.4 deadlines too |
| Sends heartbeats but no report | After a deadline, and a round into the next attempt | Also only after two thirds have reported in that attempt, and after three times their time |

A fixed limit on silence was not an option: one of 10 s had evicted workers with 130 million rows, whose reloads then stalled others. Their estimated pass of about 7 s now gives at least 14 s.
Two failed probes in a row would have been simpler than a duration, but take a small job beyond its two deadlines. That was calculated, not run.

With short rounds, a worker that received nothing then took 2.02 deadlines in one seed of `test_reassignment.py`. Its repeated heartbeat, a second after the first, had ended its silence. Only a heartbeat that follows a reply does that now, or readmits it.

## Results

In the simulator, with 150 workers, estimated passes of 4 s and requests that take 20 s, 45 workers failed 1 s into a round. A cut-off connection failed after 5 s, as with TCP.

| Virtual seconds until the last block had moved | Before | Now |
|---|---|---|
| Cut off | 44.5 | 6.1 |
| Paused | 60.5 | 12.1 |

Loads take no time there, and took 10 s in the run. If backup tasks cover the blocks, the loads still wait for the end of the attempt. The change was not run on separate machines.

The reported deadline is unchanged, at 82 s in this simulation. It also sets the timeouts of transfers, and falls with the rounds. Neither kind of silent worker waits for it any more.

**Cost.** A worker that pauses for between one round and a deadline now loses its blocks. In a job with long rounds, a link that is really broken is tolerated for about a round instead of 4 s.

**Tests.** `tests/coordinator/jobs/test_evictions.py`. Five of its six cases failed before, and the sixth requires that a lasting fault of a link still evicts.
