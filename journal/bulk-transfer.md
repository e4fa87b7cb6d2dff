# Congested connections and bulk transfer

All figures are from 3 cores of a loaded 32-core AMD EPYC virtual machine, over loopback.

## A dropped connection

Both ends had `TCP_USER_TIMEOUT` = 5 s. A server whose reply stayed unacknowledged dropped the connection, and its
reset was lost like everything else. The caller had nothing in flight, so only its 60 s keepalive noticed.

Now only the caller has the short timeout, and it sends an empty frame every second while calls are pending. The peer's
kernel acknowledges it, so a busy peer is not mistaken for a dead one, and the wire format is unchanged. Seconds until
a call with an 8 MB reply ends, with all packets dropped in a network namespace (one run each):

| Loss | Before | After |
|---|---|---|
| 3 s | 3.2, success | 3.2, success |
| 7 s | 61.0, reset | 6.3, timed out |

A longer timeout on the caller was rejected without a trial: TCP retransmits at 6.2 s and then at 12.6 s, so a new
connection is sooner than surviving the loss.

## Reading blocks

One client reads 8.6 GB from 8 servers in blocks of 2 MB. Three alternating runs:

| | Before | After |
|---|---|---|
| Servers' user CPU, s per GB | 0.35, 0.45, 0.40 | 0.27, 0.24, 0.23 |
| Servers' system CPU, s per GB | 0.66, 0.79, 0.70 | 0.79, 0.69, 0.72 |
| Client's CPU, s per GB | 0.38, 0.48, 0.40 | 0.47, 0.40, 0.42 |
| GB/s without the cache | 1.75, 1.35, 1.58 | 1.52, 1.77, 1.68 |
| GB/s in a first load of 1 GB through the cache | 0.58, 0.49, 0.52 | 1.06, 1.19, 1.24 |
| Client's RSS after that load, MB | 923, 873, 921 | 396, 388, 382 |

- The servers' gain is the copy into msgspec's buffer: a reply that is a list of byte strings is now sent from its
  members. Throughput did not change measurably. The two remaining copies (`pread`, `send`) would need `sendfile`,
  which cannot work under TLS. Memory maps would turn a disk error into SIGBUS.
- The cache queued every fetched block for writing, without a bound. New pages are expensive in this virtual machine,
  so the backlog cost time as well as memory. Blocks are now not cached while 256 MB are unwritten, so a fast first
  load leaves the cache incomplete.
- Frames of 1 MB instead of 256 KB saved 8% of the servers' CPU in one run, within the noise, and would change the
  wire format. Not kept.

## Writing segments

An import kept one 16 MB segment in flight. With three:

| | One | Three |
|---|---|---|
| One writer, 8 servers limited to 500 Mbit/s each, GB/s | 0.05, 0.05 | 0.10, 0.11 |
| 12 writers saturating 8 limited servers; the links allow 11.6 s | 13.4 s | 12.9 s |
| A 2M-row Parquet file, unlimited links, all on 3 cores | 4.1-5.3 s | 4.2-4.7 s |

We expected hedging to waste much traffic on saturated links. It did not: the second row sent 3.00 and 3.02 copies,
and reading under the same limits received 1.00 to 1.03 (sizes and hedging thresholds divided by 8).

Parsing and encoding Parquet take 2.2 to 2.6 us per row, of which 0.2 are in the one thread that regroups and hashes
rows. From that ratio the limit on encoder threads rose from 4 to 8; it was not measured on 8 cores.

## Data for the main job

`--schema criteo` first hashed all 26 categorical fields, and stored 94 bytes per row. The logs of the full-size
baseline took 69. Giving the small fields consecutive ranges of columns, as a dictionary does, gave 76, and 10M rows
still touch 17.7M of 5e7 features. Parquet files take 120 bytes per row and 4.4 us of CPU; `.npz` takes about 330 bytes.
