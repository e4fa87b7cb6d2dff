# The local pass: layout, prefetching and per-row work

This is the first attempt. worker-compute.md replaces its numbering, its sweep and its rebuild.

Times are CPU time on one core of a shared 32-core AMD EPYC virtual machine (3.0 GHz measured), at
load averages of 8 to 140. **No run had a quiet machine, and identical code varied by up to 2x.**
Only the table of variants was measured alternately; other comparisons are consecutive single runs.

"Small" is one of 8 workers on 4M rows x 50k features (21k touched). "Large" is 10M rows x 5e7
features (9.5M touched), the default of `python -m benchmarks.kernel`. Units are ns per nonzero.

## Roofline

A loop that only loads one float per entry of the real index stream (minimum of 5):

| Record order | Record size | Prefetch distance, entries | Small | Large |
|---|---|---|---|---|
| feature index | 32 B | 64 | 1.44 | 3.60 |
| first occurrence | 32 B | none; 64 | 1.13; 1.39 | 6.00; 3.22 |
| frequency | 32 B | none; 64 | 0.99; 1.25 | 6.12; 2.97 |
| frequency | 32 B | 128; 400 | 1.26; 1.26 | 2.08; 1.53 |
| frequency | 16 B | 128 | 1.23 | 1.95 |

The pass needs one such gather, a scatter for the 10-75% of rows whose rounded step is not zero,
and one dependent scalar step per row.

## Changes, in order

| Change | Before | After |
|---|---|---|
| First version, whole step | | small 6.6-7.6, large 11.0-12.8 |
| Own vectorizable `exp` and `log` in the evaluation | 1.4-1.7 | 0.41-0.45 |
| float32 sums of offsets and gains; series step with no `exp` after the margin (small pass) | 4.9-6.0 | 4.7-5.5 |
| Per-row work that does not feed the next step, in vectorized loops around 64 rows (small pass) | 4.7-5.5 | 2.9-4.4 |
| Runs of 64 consecutive rows instead of 16 | | no measurable gain; gaps within 2% |
| One table lookup per entry instead of bitmap, rank and map (small, loading) | 4.4-5.5 | 1.0-1.5 |
| Records by frequency instead of first occurrence (large, whole step) | 11.0-12.8 | 10.3-11.8, together with all rows above |
| Prefetch 12 rows ahead instead of 2 (large pass) | 9.2-10.4 | 4.7-6.2 |
| Prefetch 384 entries ahead in the sweep's binary sums (large) | 15.2 | 5.3 |
| Prefetch and a separate vectorized metric loop in `apply_model` (large) | 870 ms | 150 ms |
| `_nrt=False` on `read_varint`: a shard adds 400 updates (large) | 1,560 ms | 170 ms |
| No zstd on full model payloads: a shard encodes 400 (large) | 1,660 ms, 1.5 B | 560 ms, 3.3 B |

Variants that were not adopted, alternating every 1M nonzeros in one process (median of 300):

| Variant | Small | Large |
|---|---|---|
| as committed | 1.61 | 4.73 |
| prefetch 6 rows; 24 rows ahead | 1.61; 1.61 | 4.67; 4.86 |
| prefetch records even when they fit the cache | 1.83 | |
| batches of 256 rows | 1.58 | 4.72 |
| two sets of accumulators | 1.57 | 4.79 |
| non-temporal prefetch of indices and values | 1.62 | 4.76 |
| prefetch inside the gather loop (misses entries when row lengths vary) | 1.60 | 4.45 |

The small column is the same code and round that took about 3 in other runs: that is the machine.
Without huge pages (`NUMPY_MADVISE_HUGEPAGE=0`) the large pass took 8.0 against 5.5.

## Results, before local momentum and the two sections below

| | Measured |
|---|---|
| Whole solve step, small | 3.0-4.4 |
| Whole solve step, large, medians of four runs | 6.1 (load 50); 5.8, 8.8, 9.4 (load 118); best round 4.9 |
| The same with `--l1 4/n --l2 0.1/n` | 10.8 (load 118) |
| The same with 33M touched features (`--uniform-stride 8`) | 8.1, plus 0.47 s to apply the model |
| Shard of 1M features, 400 workers that each touch two thirds | 0.52 s add, 0.38 s encode, 0.10 s step and state |
| Bytes per touched feature and round | model 1.0-1.7 (3.1-3.5 when full), update 1.0-1.5 (4 in the sweep) |
| Dual differences | 0.2-0.5 B per row |
| Worker with 100 rows and 50 shards | 1.1 ms per round; 6 us per worker and shard on a server |
| Resident memory, 10M rows and 33M touched features | 4.45 GB; 5.07 GB while blocks change |
| Changing blocks, large | 5-6 s (9 s with 33M touched) |

The goals of 5 ns and 4 GB are not met by these runs. Changing blocks rebuilds the whole matrix,
so it costs up to three passes however few blocks change.

## Changing blocks in place

A real worker peaked at 7.2 GB after taking a third more blocks. Two causes: the rebuild held the
rows twice, and with the nodes' allocator settings 2 GB of freed blocks stayed resident. Measured
with those settings, growing from 10M to 14.4M rows, three runs of each beside the old code:

| | Resident after loading | Peak while growing | Time to grow |
|---|---|---|---|
| copy into new arrays | 5.2 GB | 7.6 GB | 6.9-10.6 s |
| move blocks within reserved capacity | 5.1 GB | 6.9-7.1 GB | 7.2-9.2 s |
| and `malloc_trim` as blocks are freed | 3.0 GB | 4.8-4.9 GB | 5.6-7.2 s |

The rest of the time is renumbering all entries. Numbering only the added blocks is untried; it
conflicts with keeping the features that have valued entries in the first records.

## The shard step

One round of a shard with 4.2M features took 0.65-0.85 s and allocated up to 642 MB. zstd on the
anchor's floats was the largest part. Storing a bitmap and the nonzero floats instead cut all
compression from 0.35 s to 0.04 s, and the state from 31 MB to 23 MB (a shard without zeros would
need 16 B per feature for the anchor). One kernel for the summary takes 0.02 s instead of 0.10 s.
Together: 0.29-0.49 s and 463 MB.

## Wrong guesses

- The first estimate for the small case was 2 ns. The latency of dependent scalar work (divisions,
  logarithms, a mispredicted branch on a zero step) took more time than all 40 loads. Moving that
  work ahead of the loads in program order did not make it overlap; vectorizing it did.
- Two rows of prefetch looked sufficient. A miss here lasts for hundreds of entries.
- Smaller records and frequency order were expected to matter most. Each is worth under 10% of the
  large gather; the prefetch distance is worth 4x.
- An inlined helper that takes an array is not free: Numba kept an atomic reference count in
  `read_varint`, found by searching the assembly for `NRT_incref`.
- Numba's cache ignores changes to a kernel in another file. `compile_kernel` now hashes a module's
  imports too.
