# Independent check of the one-pass certificate, shard format 5 and selections

A model that had written none of them read the changes from 9c1aceed to 19343046 against the proofs of [docs/algorithm.md](../docs/algorithm.md), and those of `training/attempt.py` up to 946c0f6d.
Its runs used 19343046, 7f8ab37c and 84732e5d. **It found one wrong objective, but no false bound and no lost data.**

## Findings

| Finding | Cause | Result |
|---|---|---|
| With a selection and a half-life without a unit, the objective differed from that of separately imported files, by 0.4% and 1% in 2 seeds | Partitions without a selected row counted toward the ages of older ones | Fixed: only partitions with rows count |
| A shard refused a pass's update: "an update changes a feature that has no column" | A rate whose weight is 2 to 4 dual units has limits of 1, but both truncated limits can be 0. Its rare features then had no sums. Decay gives such weights after about 47 half-lives, and a REPAIR step or large sparse values have a quantum of 1 | Fixed in 7f8ab37c: such weights are not truncated |
| A program with an open client can crash at its exit, also with 0.3.0 | [Its file](bugs/bug-open-client-crashes-at-exit.md) | A known issue |
| `train FILE --dataset NAME --label-column EXTRA` exits with 2 and a message about roles | With files, the option names their first label | Left. Import the files first |
| `evaluate FILE` of an extra label's model exits with 2 at an empty cell, where `--dataset` omits the row | The model's label is required in files | Left |

## Runs

The black-box runs wrote sparse Parquet files, and computed the objective of the downloaded weights from their own arrays, in extended precision. They required
`P(w) <= primal`, `dual <= P(u)` for a point `u` from L-BFGS-B, the calibration of 0.5%, a matching audit, and a reader with the same bits.
Each job followed a sliding window, an overwrite of a file's rows, extra labels or attributes, or a deletion. Seeds chose the loss, the penalties, a gap from 1e-9 to 1e-2,
row weights, rates, offsets, sampling rates, dense columns, both kinds of decay, the label and `--where`.

| Run | Size | Result |
|---|---|---|
| Black box, 3 workers and 2 servers, up to about 40,000 rows | 21 seeds, 210 jobs: 553 versions, 202 audits, 104 evaluations by group. Passes certified 134 jobs | All hold |
| The same with up to about 300,000 rows and several shards. Workers were paused or slowed in most jobs | 5 seeds, 50 jobs: 130 versions, 49 audits, 23 evaluations | All hold |
| Three such runs at once on one cluster, with paused workers | 29 seeds, 290 jobs: 770 versions, 285 audits, 152 evaluations | All hold, except the 2 seeds of the first finding, which hold after its fix |
| A window of 500,000 rows with 9.5e6 weights, whose reader downloads changes | 3 jobs | The bounds hold, and the reader has the bits of a full download |
| Pinned and promoted versions of selections, after the deletion of their dataset and source model | | Audits match, and a warm start certifies |
| Statistics of 3.9e6 and 5.3e6 features in buckets, on 3 threads, cold and incremental | 4 jobs | All binary limbs equal NumPy's |
| In one process, with probes in every pass, interrupted and absent workers, 1 or 3 threads, and chains of three jobs, against `tests/solver/oracles.py` | 26 seeds: 1,954 primal bounds, and 658 from probes, of which 21 had interrupted passes and 27 a REPAIR step | All hold |
| The simulator with `stragglers` | 220 seeds, 977 audited versions | No failure |
| Changes to either manifest of a calibrated version with `next_manifest`: duals, shards, anchor, summary, calibration, Newton shift, repair; and false bounds | 5 versions, about 30 changes each | The audit reports each |
| A SQLite cluster of 0.3.0 with cold and warm versions of all losses, and an active job. TSV, LIBSVM and both kinds of Parquet files of 9 to 15 MB | 4 datasets | The job certifies. Weights are equal, and audits match. Repeated imports add nothing. Warm starts and cold jobs have consistent bounds, and a reader of 0.3.0 loads their bits |
| CSV files: a selection against its own file, `--where` and `--group-by` on files and on datasets, flipped other labels, and 11 invalid options | | Equal objectives, metrics and predictions, and status 2 |

The versions in [docs/compatibility.md](../docs/compatibility.md) match the constants in the source.

## Changed tests

| Test | Review |
|---|---|
| `test_job_continues_identically_from_stored_shards` | Stricter: three losses, and the decoded arrays. It no longer decodes incomplete statistics, which are never stored |
| `test_malformed_table_is_refused` | The range check of its predecessor moved to `DualSum`, where no test reached it. `test_change_of_a_feature_without_a_column_is_refused` now does |
| `test_shard_step.py` | It covers the chunks' boundaries with exact values |
| `tests/solver/oracles.py` | As strict: feasibility uses the exact weights. It now takes the layout from the product, which the black-box runs do not |
| 6aa68911 | No bound may be more false than before. `require_tight_primal` allowed a calibration's excess for every loss, and now only for the logistic one |

## Not covered

More than 7 workers or 500,000 rows, real clusters with etcd, upgrades from 0.1.0 and 0.2.0, imports on workers and validation datasets.
Of the 550 black-box jobs, 14 ended at their limit of 80 rounds without a certificate. They were not run longer.
