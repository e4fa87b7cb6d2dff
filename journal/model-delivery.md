# Delivering a billion weights to 100 readers

## The problem

Readers must have a refresh within 4 s and a cold model within 15 s. A reader decoded 40 to 50 ns per weight in NumPy, and 100 whole downloads
take 6 s of the links of 128 servers. With a part's first replica as its only source, the busiest of them has about twice the mean (computed).

The figures are ns of CPU per weight on a Zen 4 virtual machine at a load average of 10 to 40, and vary by 30%. The weights are consecutive versions
of 4.1e6 generated log rows with 2^19 features, repeated to fill parts of 2^20 features.

## What changes in a refresh

99% of the features have a weight, and **47% to 50% of them change** in an hour. The entropy of the differences is 2.5 to 2.8 bits, where the design had
measured 1.8 to 2.0. 99.7% are an int8 times one power of two. Only 90% to 94% fit four bits, so nibbles were not built.

## Decisions

| Decision | Alternative | Why |
|---|---|---|
| The stored parts keep their format | The arrays of `.sparse` | Readers of 0.3.0 load them, and a cold load has time for them |
| A stripe is one directory entry, with the absolute rank of its words | One segment of keys for each shard | Parts are appended in any order, by any thread. A lookup has no division, the `.sparse` file no segments, and the loader does not guess an order |
| **Servers compute the changes on request**, and cache them | A stored `WeightChanges` that the shards write | No stored format, garbage collection or work in a round. It also serves a reader that skipped a version, and any server can answer, so the links are loaded evenly |
| A step for every feature of a stripe, in float32 between 16-bit codes | Sparse differences; float64 values | Expanding, adding and packing are vector loops. Whatever float32 does not reproduce is a literal. A model with under a quarter of its features is read whole |
| A checksum of each resulting part | | Any mismatch or error falls back to the stored part. After 2 s of silence the next server is asked first |
| Whole parts come from the replica with the fewest reads so far | The first replica | 64 parts on 8 servers: at most 9 on one |
| 8 parts in flight, growing to 128 | Always 8 | Otherwise all readers wait for the same few servers. The growth lets the hedge delay follow. Not measured alone |
| NumPy below 2^23 weights | Kernels always | Importing Numba takes 0.3 s and its first compilation 7 s |

Shards of earlier releases interleave within a stripe. They are merged by a stable sort, with 12 temporary bytes per weight.
That takes 67 ns per weight, where segments took 38. With the default sort, which ignores ascending runs, and `np.isin` for the extra weights, it took 208.

## Measurements

| Stage, alone on one thread | First load | Refresh |
|---|---|---|
| zstd | 5.2 | 0.9 |
| Kernel | 4.3 | 1.3; 2.0 with float64 values |
| Finding the old part, ranks, checksum and the copy | 0.7 | 1.2 |
| **The whole load, on three threads** | **13 to 14** | **5 to 6** |
| Bytes | 1.06 | 0.39 |

A server needs 32 ns per weight for the changes, which is 0.26 core-seconds for each of 128 servers. The roofline of 2 ns is missed by a factor of 3 for
a refresh. For a first load, zstd alone exceeds it: two planes of the stored values have many short matches, and take 1.6 ns each.

- **Page faults were the largest cost, twice.** glibc returned each part's temporary arrays to the kernel, which took 7 ns. Freeing one block of 32 MB
  raises its thresholds, and leaves 0.6 ns. Memory that the virtual machine has never touched costs another 5 ns, against 0.4 otherwise. While the copy
  held the builder's lock, two cores were therefore no faster than one. Keeping the previous buffer for the next refresh would avoid it, but would double a reader's idle memory.
- Wrong guess: that the kernels were not vectorized. Explicit 32-bit types, skipping empty planes and a packing loop without a branch for each bit each gained under 10%.
- A zstd hash table of 2^6 entries instead of 2^10 makes the steps 4.5% smaller at the same speed. It was not worth a second compressor.
- Listing every weight made the dense array of 2^24 features take 13 ns each instead of 6. Expanding whole words takes 7.
- Writing `.sparse` now gathers the stripes in order, twice because of the checksum, and takes 11 ns per weight with the disk.

## Downloading during the pass

On 16 real workers, the readers took 5.7 s of a refresh, of which the load took 3.7 to 5.3 s. But the weights that [one pass certifies](one-pass-certificate.md) are stored before that pass, 20 s or more before their certificate.
A reader's poll now also names the head of its model's running warm start, up to round 3, and the reader loads it in the background. It serves those weights only under a version whose index has the same parts and extra weights,
so a calibration, which changes the intercept, does not discard them. 100 readers take 3 s of the servers' links, which the workers need first.
The load therefore starts when a poll says that over 90% of the running tasks have started their rows. The leader knows that from the workers' heartbeats, and tells the other coordinators in the replies to theirs, so a poll makes no further call.
Until 0.4.0 it started at the second poll, which was 2 s into a pull of 6 to 9 s at the target size. A failed load is now repeated at the next such poll.
A pass that does not certify costs each reader one more download. A cold job is not prefetched, because most of its models are not its last.

On 16 real workers, two readers then had each of four refreshes after 0.4 to 0.8 s.

| Rejected | Why |
|---|---|
| A second request beside `GetVersion` | It doubles the linearizable reads, and the two replies can straddle the commit |
| A field of `Version` | That is a stored record |
| Servers that delay readers while workers pull | A reader takes 2 s of silence for a failure, and downloads the whole part |
| Naming the weights only after the pull | A reader discards its load when a poll omits them, so the leader would have to remember the pull, across elections too |

## Models below 2^23 weights

On the miniature, 100 readers took 3.8 s for a refresh, against 2.6 s in 0.3.0. Its model is just below the size from which readers use kernels. Each reader encoded every part into bitmaps with NumPy,
and then decoded those into the dense array with which it scores. It did not prefetch either, on the wrong guess that such a model "loads at once".

Core-seconds of one load of 8.3e6 weights in 16 parts, in three alternating runs on a loaded Xeon:

| | The first in a process | The second |
|---|---|---|
| Before | 0.53-0.64 | 0.40-0.50 |
| Parts go straight to the dense array, and the bitmaps are created when something needs them | 0.31-0.33 | 0.26-0.29 |
| With glibc's raised thresholds, as above | 0.24-0.30 | 0.18-0.20 |

Readers now also prefetch models of any size. The miniature was not run again. Saving such a model, or asking for its penalty, now takes the 0.3 s for the bitmaps once.
A model with more than 2^23 features first reads one part to estimate its size, because a large one needs its bitmaps for the changes of the next refresh.

## Three late readers

At the target size, three readers of one machine downloaded more than the others, and had a refresh after 18 s instead of 1 s. **That was not reproduced.** Three mechanisms that could cause it were removed:

- The prefetch ran during the workers' pull, when a server is most likely to be silent for 2 s.
- After such a silence, all parts of that server were read whole, with three times the bytes, on a link that five readers shared. Now the next server computes their changes.
- A failed prefetch was never repeated, which left the whole download until after the certificate.

A connection that delivers a byte at least every 2 s still has no timeout and no hedge.

## On a cluster

Three servers, etcd and the reader on 8 cores over loopback, 2^28 features, one run: a first load took 2.5 s for 262 MB. A refresh took 2.6 s for 96 MB while the servers computed
the changes, and 1.8 s for a second reader. **One reader's 4 s for 2^30 are not shown:** it needs 6 to 12 core-seconds and 415 MB, after up to 1 s until its poll. 100 readers were not run.

`dualgap serve` on two cores, with requests of one row and a model of 2^27 features, two refreshes each:

| | Median, ms | 99th percentile |
|---|---|---|
| Idle | 1.2-1.4 | 2.3-4.2 |
| During a refresh on two threads | 1.6 | 12.6-13.4 |
| The same with a switch interval of 0.5 ms | 1.2-1.4 | 14.2-14.6 |
| That, on one thread | 1.7-1.8 | 6.8-7.4 |

I expected the GIL, but requests wait for a core. A refresh therefore leaves one free if there are more than two.
