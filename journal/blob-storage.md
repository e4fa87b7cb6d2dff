# Blob storage

All numbers are single runs of a scratch script (3 server processes, TCP on loopback, ext4) on a 32-core
VM that others loaded to between 20 and 250. They give orders of magnitude, not comparisons to 10%.

## Pack files instead of one file per blob

Each round writes one small blob per worker, and a duplicate put must durably raise a stamp.

| 4 KB write and sync | p50 in two runs |
|---|---|
| New file, plus directory sync | 2.1, 2.0 ms |
| Append | 1.1, 1.9 ms |
| Overwrite | 0.7, 0.5 ms |

A single append gains little. It was chosen because concurrent puts share it (200 concurrent puts take
fewer than 10 syncs in the test), and the stamp travels in the entry's header. The mark uses overwrites.
A duplicate is simply written again: that raises the stamp, replaces a corrupt copy, and needs no second log.
Deletions are not logged, because garbage that reappears is collected again.

| Concurrent 4 KB puts from one process, p50 for all | 1 | 8 | 400 |
|---|---|---|---|
| 1 replica | 2.0 ms | 3.4 ms | 41 ms |
| 3 replicas | 1.7 ms | 4.5 ms | 100 ms |

Ranking 125 servers takes 28 to 53 us. Putting 1 GiB three times on one disk took 6 to 8 s.

## Hedging

A read is hedged on lack of progress, in replies of 4 MiB, because the size of a whole blob is unknown.
With only a latency-adaptive delay, 24 fresh clients that read 300 MB each from 3 servers received 1.11 to 1.30
times the bytes: no client has a latency sample when all start at once. Adding the transfer time at
16 MiB/s to the delay gave 1.00 to 1.02, and peak server memory fell from 355 to 208 MB.
The price is 0.35 s instead of 0.1 s to bypass a paused replica on a large read. Throughput was 0.3 to
0.6 GB/s for one client and 0.6 GB/s for all 24; it was not profiled, and 30 GB per server was not run.

## Bugs and hazards

- Found by a test: after the shared pack was truncated or deleted, later appends landed behind a hole, and a
  restart lost them. A pack with detected damage now takes no appends, and scrubbing rewrites entries behind
  a bad header. Damage that is still undetected at a restart loses the rest of that pack on that replica.
- A torn or unsynced duplicate must not supersede an acknowledged entry, so loading verifies and syncs duplicates.
- Two leaders can consider different replicas surplus and together delete all. Retained replicas are
  therefore stamped with the horizon first. In an idle cluster a surplus replica stays until the horizon advances.
- Deleting data needs a commit, so a completely full cluster would deadlock. Only records may use the reserve.
- Of 7 safeguards that were broken on purpose, the tests caught 6. Deleting a surplus replica without
  confirmation from the retained ones went unnoticed, and now has a test.
