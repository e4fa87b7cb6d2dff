# Stored weights, their migration, and the audit

## Problem

At 3a6c01a a version was only solver state. Each server derived the weights and built `model.npz` itself, reading
1.1 GB at 5e7 features; 70 concurrent downloads took 14 to 34 s. Any change of the solver changed or lost old models.
The audit ran in the client with arrays for all features: 6.5 minutes at a tenth of the full size.

All figures below are from two cores of a machine whose load average was 30 to 50.

## Format

A `WeightIndex` lists parts by digest, so the version's one digest verifies the whole model. A part has the
nonzero weights of one shard, as byte planes under zstd level 1: the differences of the features, and the float64
values. Quantized weights have short mantissas, so most of their planes are empty and cost nothing.

| 781,250 features of one of 64 shards | Encode | Decode | Bytes per nonzero |
|---|---|---|---|
| All nonzero | 16 ms | 8 ms | 1.2 |
| 70% | 19 ms | 9 ms | 1.4 |
| 5% | 3 ms | 0.4 ms | 1.9 |

These weights are synthetic. A model of the old solver with 200,000 features took 1.8 bytes. `ModelReader` loads 5e7
synthetic weights from four servers in 1.0 to 1.6 s and receives 57 MB instead of 400 MB. A server's first byte of
that `model.npz` takes 1.9 to 3.0 s, and 0.01 s once it is cached.

Not built: differences between versions. With L2, a retrain changes nearly every weight.

A reader's credential must not read rows, and a manifest's digest leads to them. A new request for parts would have
needed its own failover. Instead, weight blobs carry a tag, and servers answer a reader's ordinary blob reads only
for tagged blobs, so downloads reuse the hedged reads.

## Migration

`legacy/` repeats the old model function in NumPy, and the decimal solve of the pivots. It was compared with the old
solver on 7,535 states of random hard inputs (2,538 with pivots, 1,557 with the constraint of `--no-intercept`, 993
with outliers), and no bit differed. It takes 0.3 microseconds and 226 bytes per feature of one shard, half of what the
old servers needed, so it runs on the leader and is not chunked.

A read before the migration derives the weights itself. Refusing it would be less code, but a shard of an unreadable
format would then look like an outage for ever.

The old bounds needed the old solver's statistics, so the audit of an old version checks only that they enclose the
objective. Its margins are compensated: weights on two timestamps cancel to 15 digits.

## Audit

Workers sum shares of the rows, and then each shard's checker pulls its part of every share. Shares follow the dual
groups, so they are in the workers' disk caches and in proportion to their speed. A checker polls the shares like a
client, which needs no barrier and no release message, and recomputes a result that has expired. Storing the sums as
blobs would have written them three times and needed a stamp.

With 6M rows, 8M features and one two-thread worker, a round takes 1.8 to 2.3 s. The audit took 9.4 to 10.2 s. Of 18 CPU
seconds, decoding blocks took 4.1, numbering 4.1, packing 1.7, the two scans 2.2, and the shards about 3: an audit
is mostly a job's load. It cannot use the loaded rows, because they are training state. After decoding moved out of
the lock, together with other changes of the solver, it took 10.8, 7.2 and 7.6 s. Killing or pausing one of three
workers during an audit of 9 s made it 23 and 25 s, which is one retry timeout more.

On ten workers with 40M rows and 8 threads each, that version had not finished after 115 s, and a worker used 2.3
cores. Two cores had hidden the serial work. Every batch read the indexes of its whole dual chain again, and small
blocks were decoded one by one. With those fixed, 8M rows and 30M features still had 7.0 serial CPU seconds of 32:
4.1 for inserting new features, 2.1 for growing the sums, and 0.8 for copying weights. Allocating the sums once and
copying on all threads left 3.6 of 27, which now overlap the scans of the previous batch.

The audit reported no mismatch for 676 versions of random hard inputs, cold and warm, with statistics, solve and
repair steps.
