# Checks of release 0.4.0

The machine had 32 cores and a load of 50 to 170, at which equal runs differ by 40% and more.

## Stored data

The fixtures of 0.4.0 were written at f39434d9. Besides the earlier jobs, the SQLite one has a window of event times, an extra label with a selection, a Delta Lake table, a protected model with
weights-only versions, the three readable model formats, and a backup. It has no Iceberg table. The backup's 700 files are one archive.

All eight fixtures of the four releases open: the weights are equal bit for bit, the versions audit, active jobs finish, and warm starts use the stored duals. So do their restored backups.
The 12 tests of 5937996's `test_examples.py` pass with that release's example scripts on this one.

`test_server_without_an_intact_cluster_id_refuses_other_stores` runs on every fixture, and expected an exit beside an empty store. A SQLite server of 0.4.0 is a witness that can restore
such a store, so it waits. The test omits that one combination.

## Installation

`make demo` passed in a new clone of a326e829. A wheel and a `git+file://` URL, each in a new virtual environment, trained and audited a model, and served the dashboard.

## Reproductions of earlier bugs

At a326e829, 119 of 136 scripts on real processes passed unchanged. The others:

| Scripts | Result |
|---|---|
| 13 | Obsolete, as confirmed before: most delete partitions by rules that are now refusals, or upgrade one node at a time |
| A lost commit after `declare-lost` and a rollback | Fails, as a [known issue](../docs/known-issues.md) |
| `retrain.sh` with a corrected file | It passes the window `8`. It passes with `8h`, and unchanged with the example of 0.3.0 |
| A duplicate witness | It waits for a log event that was renamed. It passes with the new name |
| A selection suspended between its last round and that round's evaluation | Never hit that interval in eight attempts, all of which certified. The script with the same cause and long rounds passes, as does `test_candidate_keeps_its_weights_during_long_rounds` |

Of the two that run separately, the read-only kernel cache passes. Two of six files of apache/parquet-testing, `empty_data_pages_v1` and `_v2`, are refused as corrupt:
pyarrow 27 itself returns none of their three rows.

## Small inputs against 0.3.0

The cases of `benchmarks.interfaces` and the other commands that both releases have, 62 in all, ran on 20,000 rows. The estimators were omitted. The first comparison favoured this release, because 0.3.0
had no cached bytecode. With it, the median ratio of the clients' CPU times was 1.15 in consecutive runs, and 1.09 in simultaneous ones.

| Case, CPU seconds | 0.3.0 | Before | After |
|---|---|---|---|
| `ModelReader.predict`, 20,000 rows | 0.004, 0.005 | 0.026 | 0.004 |
| `ModelReader.predict`, one row 10,000 times | 0.17 to 0.25 | 0.53 | 0.19 |

That was the worst gap. Each call gathered a weight per entry and built a second matrix, as a model of 2^30 features must. A model with a cached dense array now multiplies by it.

| Left as it is | Against 0.3.0 |
|---|---|
| Imports | 1.05 to 1.25 times the wall time in the simultaneous runs, or 0.1 to 0.3 s more |
| `train --output` of a model with 2^24 hashed features | 1.1 to 1.6 times the client's CPU time, or up to 0.2 s more |
| Loading a sharded model that an earlier release trained | 67 against 38 ns per weight, [as measured before](model-delivery.md). It ends with the model's next training |

Other cases had ratios of up to 1.7 in one run, and not in the next. `predict_table` takes 0.3 to 0.4 times as long.
