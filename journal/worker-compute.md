# A worker's compute, second attempt: vectors, an incremental matrix, empty columns

This continues solver-kernel.md, with its "small" and "large" workers. The aim was 2 to 2.5 ns per
nonzero on the small one, or 80 to 100 ns per row. **That is reached only by the pass alone, on a
core that nothing disturbs.** Unless stated, times are from a loaded Zen 5 virtual machine (3.0 GHz),
where identical code varies by 2x. Variants alternated in one process every 25,000 to 100,000 rows.

## Roofline

C loops over the real index stream of the small worker: 36 binary entries per row, rows in memory
order, a gather, a short dependent step and a scatter for every row. ns per row:

| Layout | 5th percentile | Median | 85th |
|---|---|---|---|
| 32 B record, scalar fields (the old pass) | 65 | 95 | 146 |
| 32 B record, four float32 fields in one addition (**chosen**) | 48 | 71 | 111 |
| 4 x float64, integer sums in another array | 48 | 68 | 111 |
| 4 x float32, integer sums in another array | 41 | 55 | 84 |
| 4 x float32 alone | 32 | 41 | 58 |
| Only a float64 gather; only an int64 scatter | 11; 14 | 14; 20 | 17; 24 |

The float32 layouts need that extra gather for the certified margin, and then tie with the chosen
one. One `vgatherdps` stream took 18 ns at best for one field, against 13 for four fields by plain
loads. Valued entries, the step, the batch loops and the evaluation add about 50 ns, so the floor
of this algorithm is near 100 ns, or 300 cycles per row.

## The pass

40% of the old profile waited for records, although their 760 KB fit the L2 cache: the streamed rows
evict them. The earlier finding that prefetching does not help came from undisturbed cores. Median
ns per row; each line is one alternating comparison:

| Change | Before | After |
|---|---|---|
| Vector loads of the fields, unrolled by 4 | 178 | 156 |
| Prefetch records at every size | 156 | 107 |
| With L1: transpose 8 records, threshold in lanes | 289 | 219 |
| Old and new limbs in 2 lanes instead of 8 entries at once; all entries valued, AVX2 | 239 | 205 |
| Prefetch the limbs; all entries valued | 242 | 217 |
| Movement and residual summed in lanes | 104 | 101 |
| Evaluation: sums in lanes; then fused multiply-add | 14.3 | 12.3; 9.0 |
| All changes of the pass, large | 255 | 221 |

The whole step in ns per nonzero, three alternating runs of `python -m benchmarks.kernel --rows 500000
--features 50000 --shards 1 --workers 8` beside other load:

| Options | Before | After |
|---|---|---|
| none | 6.7, 7.5, 7.4 | 3.1, 5.8, 5.5 |
| `--l1 4/n --l2 0.1/n` | 7.0, 6.3, 7.9 | 4.6, 3.8, 3.9 |
| `--valued` | 10.4, 7.4, 9.1 | 7.1, 7.4, 7.2 |
| both | 9.3, 13.2, 16.6 | 6.4, 6.9, 13.8 |

**The gain depends on the host.** On an idle machine, the first two changes gave only 128 to 111 ns
alone, and 184 to 168 with 8 processes at once. There neither prefetching, 16-bit indices, half as
many records nor huge pages changed the median by more than 5%. Without the scatter it took 89 and
129 ns, and without the step as well 63 and 94. So 8 processes were 1.5 times slower for a reason
other than memory; probably its virtual cores are hardware threads. A later instance of that
machine reported a Zen 3 at 2.45 GHz. On it, the median worker's whole step in the 4M job fell from
125 ms (98-127) at `deb810b` to 95 ms (87-106) at `dc575a0`, over five alternating runs, and training
from 2.66 s (2.33-2.74) to 2.25 s (2.04-2.30). Those commits also differ in other changes, one of
which, `d2461e6`, takes this job from 10 rounds to 11.

| Not adopted | Result |
|---|---|
| Runs of 256 rows instead of 64 | 10% faster (512: 18% on the large worker), but more rounds in 5 of 13 problems, such as 36 to 39, and fewer in none |
| Gather 8 rows, then 8 steps, then 8 scatters | Within 4%: the step's latency is not the limit |
| Scaling the index in the load (`shlx`) | 4% faster, 0% on the idle machine; needs an opaque constant |
| Non-temporal prefetches, other distances, a fused or unrolled scatter | Within 3% |
| 4 lanes for L1 | 6% faster with AVX2, 9% slower with AVX-512 |
| A cheaper Newton fallback | Not built: 2% to 24% of rows use it in the first five passes, and 0.1% in the eighth |
| Caching a row's curvature | Not built: gains change in every round, and their sum is now a free lane |
| A last pass that only evaluates | Not built: it would save 45% of one pass, and a wrong prediction costs 55% |

43% of the large pass waits at the record prefetches, for page walks or free miss buffers.

## The matrix and the sweep

| | Small, before | After | Large, before | After |
|---|---|---|---|---|
| Build | 79-111 ms | 60-98 ms | 2.4-5.6 s | 3.0-6.0 s |
| Sweep | 99-109 ms | 39-50 ms | 3.1-5.2 s | 2.4-2.7 s |
| Remove one block of 64 | 76-83 ms | 6-11 ms | 2.9-4.2 s | 0.6-1.0 s |
| Add one block | 82-85 ms | 9-12 ms | 2.9-3.4 s | 0.9-1.1 s |

- Building is no faster, but the first load now builds batch by batch. It overlaps the transfer and
  touches half as many new pages, which cost up to 4 ms per MB here. On the idle machine the 4M job
  had swept after 0.40-0.45 s instead of 0.56-0.66 s.
- Records are numbered by first occurrence, which never changes. Frequency order was 1% to 6%
  faster in the pass. What remains of a change is proportional to the touched features.
- Records with valued entries no longer come first. Their limbs are in an array over all records,
  mapped without huge pages if few are used.
- A removal subtracts from `S_kj`, with a floor against cancellation, and leaves unused features in
  the lists until removals exceed half of the remaining nonzeros.
- A real worker with 10M rows and 9.5M touched features peaked at 3.80 GB before, 3.57 GB after
  these changes, and 3.46 GB without a copy of the duals in each round (one run each). The worker
  that reached 4.4 GB in the full job was not reproduced.

Two regressions reached main. Sizing the numbering table for one block chose the hash table at full
size, so the build took 10 s. And omitting prefetches below 65,536 elements made `apply_model`
three times slower, because a pass leaves no record in the cache.

## Empty columns

A round of a shard with 2^20 positions and 1,000 rows took 169 ms, spread over 20 functions. Models
now hold only the nonempty positions if those are under half: 25 ms, and 0.22 s instead of 1.25 s for
the sweep, whose statistics are also computed only once. Training on `criteo_tiny.csv` went from
2.5-2.8 s to 0.56-0.70 s, with the same 18 rounds. The sum of updates and the payloads are still
indexed by position, which is about 13 ms of the 25: mapping them would cost a lookup per worker and
feature at full size.

## The first model stays at 6.5 bytes

With 400 workers and 80 rows per feature, a first payload has 4 bytes of column code and 2.7 of
differences and drifts. zstd on byte planes gave 1.9 and 2.3, and would double the server's 17 ns per
entry. The 13 mantissa bits of a code are incompressible, so 2 bytes would need coarser codes, that
is, another model function. Not adopted.

## Wrong guesses

- Gather instructions, smaller records and overlapping the step were expected to give 2x. None gave
  anything, and the largest gain came from a prefetch that had been rejected twice.
- A kernel that is generic over vectors is cached under their type. It must import `vectors.py`, or
  the cache would not notice a change to the operators.
