# What a pass assumes about its rows

A pass adds each slope evenly, and relies on the feature's rows to cancel it. That needs every part of the pass to be a uniform sample, and all rows to share one local model.
[Streamed rows](bugs/bug-streamed-rows-diverge.md) broke the first assumption, and [a second dictionary](bugs/bug-warm-refresh-overshoots-after-flash-sale.md) the second.
Figures are rounds of single runs in one process, with logistic loss and `l2*n` = 10, unless they say otherwise.

## Streamed rows

Hashed raw logs with 5e6 rows on one worker that streams them all, to a gap of 3e-6. Files, windows and extents were scaled down together. A cell has 24 hours and 168 hours. Resident rows take 6.

| Extents go to the windows | Whole files, 4 windows | 32 extents per file at most, 20 windows | The same, 200 windows |
|---|---|---|---|
| Independently at random | 24; 15 | 6; 6 | 6; 6 |
| **By a permutation for each consecutive group** | 21; 13 | 6; 6 | 6; 6 |
| By a scrambled bit reversal | 22; 11 | 6; 6 | 6; 6 |

Smaller units matter, and their order hardly does. The permutation is as short as the random choice, and bounds a window's size. A golden-ratio sequence took up to 10 rounds where the others took 5.
A progress for each feature would need no order at all, but a compact record has no room for it. It was not built.

| Detail | Reason |
|---|---|
| A file has one extent for each window, of at least 128 KiB | Up to 2 GiB of streamed rows, every window has an exact share of every full file |
| Readahead is off during a pass | A fault beside an extent would otherwise read up to the device's readahead size, here 8 MiB |
| Blocks copy their tiles' offsets | The table is in another extent, and would cost a second read |
| A release includes the pages at both ends | Keeping them would leave up to 3% of the rows in memory. It costs about 350 faults per pass in the run below |

On a real worker with two threads and `--memory-limit 500MB`, with 8e6 rows of another seed in 36 hours:

| Job | Before | After | MB read per round, before; after |
|---|---|---|---|
| Logistic, `l2*n` = 10 | A gap of 1.2e-3 after 10 | 4 | Not measured |
| Logistic, `l1*n` = 4 | 12 | 11 | 396; 433 |
| Hinge, `l2*n` = 100 | 12 | 9 | 467; 536 |

## A flash sale

2e6 rows in 168 hours. The newest has its own dictionary, and one of these events. `is_large` was forced.

| Variant, 2 workers | 10% of an hour | 70%, two ids, margin +1.5 | 90% of a double hour, four ids, +3 | 70%, two known ids |
|---|---|---|---|---|
| Cold, before | 5 | 7 | 11 | 7 |
| Warm, before | 4 | 9 | 15 | 9 |
| Tiles in a stratified order | 4 | 10 | 15 | 9 |
| The `rho` and the peaks of a cold start | 4 | 8 | 15 | 5 |
| The new hour encoded with the old dictionary | 2 | 4 | 8 | 4 |
| **Aliases** | 2 | 4 | 8 | 4 |
| **Aliases and a stratified order** | 2 | 3 | 6 | 3 |
| Cold, with aliases | 5 | 5 | 5 | 5 |

**Wrong guesses:** the small `rho` of a warm start, and then the random times at which the sale's tiles are visited. A trace of the local weights showed a steady rise instead of noise,
which needs something else to absorb the residual. The cold job had the same fault.

The stratified order of that table was a scrambled bit reversal. The product makes each call a stratified sample, which needs no order of all tiles in advance, and replaces the slices.
With 4 workers and 11 events, it saved up to two rounds, and cost one in one event. A worker with a single call has the order that it had before.

| Instead of aliases | Why not |
|---|---|
| Only features of all dictionaries are private | One small import would make the threads share most records for a week |
| A lookup of each uncoded entry in the decoder | Another random access for every entry, where an alias is in a record that the pass loads anyway. Not built |

## Corrections of the controller

| Change, with aliases | Result |
|---|---|
| **No peaks of `hessian_fraction` in any warm start**, instead of only with 2^27 entries | 11 events on 1e6 rows: 7 took one or two rounds fewer. Of 24 small warm starts with other penalties or unrelated rows, 6 took one or two more, and one took 12 instead of 16 |
| Peaks in every warm start | 12 rounds instead of 7 after the largest sale, on 16 workers |
| After the first pass, `rho_scale` rises with the duals' step, up to that of a cold start | One round fewer in 3 of 22 cases with L2. With L1, one to three more in 5 of 22. Removed |
| The `rho_scale` of a cold start from the first pass on | One round fewer after large sales. It was not kept, because that constant decides the gap of an ordinary refresh |
| No diagonal Newton step at the start | It overshoots after a large sale, but omitting it gained at most one round, and cost a small ordinary refresh one |

So the controller has no new rule: its signals were high because of the records, and it already raises `rho_scale` when `F` grows.

## Other seeds and shapes

None of these was used to choose anything. The events are: none; sales of 35%, 70% and 80% of an hour; bots; a sale on known ids; replaced ids; lost clicks; more clicks everywhere.

| Job | Cold | Warm, before | Warm |
|---|---|---|---|
| 1.9e6 rows, one worker with 4 threads, `is_large` | 5 | 2, 4, 10, 10, 4, 9, 3, 3, 5 | 2, 3, 5, 7, 3, 6, 2, 3, 3 |
| 8.4e5 rows, 24 workers, `l2*n` = 3 | 6 or 7 | 2, 4, 9, 20, 7, 10, 5, 4, 9 | 2, 4, 5, 8, 4, 6, 4, 4, 6 |

After the largest sales, a warm start still takes up to two rounds more than a cold one.
Ten hours of `benchmarks.refreshes` on 4 workers each took one pass, with gaps of 0.9e-5 to 4.5e-5 instead of 1.5e-5 to 6.3e-5.
The warm table of `docs/convergence.md` is unchanged. Its jobs with 5,000 rows per worker have one call and one dictionary, and were not repeated. Neither were the real datasets.
Larger workers have the new order. Before and after:

| Job | Rounds |
|---|---|
| 3e6 Criteo-like rows: logistic, `l1*n` = 1, on 8 workers | 35; 28 |
| The same rows: lasso, `l1*n` = 40 and 2.5, on 16 workers | 8 and 15; 8 and 14 |
| 2e6 rows by hour on 20 workers: logistic, `l2*n` = 10 and 1, and hinge | 12, 27 and 49; 12, 28 and 49 |
| 2e6 rows by hour on 11 workers: lasso, `l1*n` = 20 | Neither certified in 120 |

## Time of a pass

1.6e7 rows of the logs in 970 MB, on one worker. Seconds, as the median of a job's passes, for three runs of each version on a shared machine.

| Rows | Before | After |
|---|---|---|
| Resident, one dictionary, 3 threads | 2.08, 1.82, 1.90 | 2.14, 1.87, 2.00 |
| Resident, eight dictionaries, 3 threads | 2.33, 2.12, 2.21 | 2.73, 2.49, 2.47 |
| Streamed, mostly from the page cache, 4 threads | 1.96, 2.09, 1.87 | 2.37, 2.44, 2.41 |
| Streamed from the disk, two runs | 2.17, 2.04 | 2.83, 2.46 |

The last read 979 MB instead of 971, and mapped 128 MB at most instead of 143. A worker with 2e7 rows made 5,700 requests to the disk per round instead of 2,000, and in that single run its pass took 3.4 s instead of 2.1.
The cost of eight dictionaries is probably the mispredicted test for an alias. Moving those entries to the private list before the steps is untried.

## Independent check

A model tester found no false gap. Of the 25 real cells of the round table, 23 are unchanged, goodbooks with logistic L1 fell from 21 to 18, and its lasso rose from 30 to 53.
The new order of tiles triggers that, but the stall near a gap of 6e-4 is older, and its length is noise:

| Workers | 16 | 60 | 61 | 62 | 63 | 64 | 65 | 66 | Geometric mean |
|---|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 20 | 16 | 27 | 31 | 26 | 30 | 33 | 19 | 24.5 |
| Now | 14 | 15 | 28 | 35 | 14 | 53 | 24 | 40 | 24.9 |

The ported tests checked the bound on mapped pages only between windows. The simulated source checks it at every request again.
