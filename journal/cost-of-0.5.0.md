# What the corrections of 0.5.0 cost

    python -m benchmarks.retrain smoke --rows=16000000 --features=2097152 --shards=8 --workers=8 --stages=cold,refresh --straggler-fraction=0

An otherwise idle machine with 32 cores ran 8ed01b67 and d81a7434 alternately, three times each. The first run of each was its first after the build. Times are in seconds.

| Phase | 0.4.0 | Now | Ratio of the medians |
|---|---|---|---|
| Cold import | 7.69, 6.23, 6.66 | 7.48, 8.21, 7.47 | 1.12 |
| Cold training, 4 rounds | 6.24, 5.83, 6.06 | 5.86, 6.06, 6.72 | 1.00 |
| Cold, total | 14.80, 12.44, 13.73 | 13.77, 14.72, 14.78 | 1.07 |
| Refresh, import | 5.04, 1.37, 1.42 | 4.06, 1.40, 1.56 | 1.10 |
| Refresh, training in 2 rounds | 3.07, 2.42, 2.87 | 2.98, 2.59, 2.83 | 0.99 |
| Refresh, total | 8.83, 4.87, 4.82 | 7.81, 4.84, 4.78 | 0.99 |

The imports exceed the aim of at most 5% more time, although their ranges overlap.

A first import of 800 Parquet files of 1,000 rows took 4.1 to 4.2 s instead of 3.3 on a loaded machine, before the [presence tables](feature-presence.md) were added.
A profile put about 70% of the added time into `_find_first_values` of `formats/parquet.py`, which reads each column of each file to see whether it has a value. The footer's null counts could answer that without a read.

The journal of each correction has its own cost. The largest for training are in [pass-order.md](pass-order.md): a pass over eight dictionaries takes 12% to 17% longer, and a streamed one 17% to 30%. [Recoded copies](surviving-copies.md#several-dictionaries) have since removed the former, on workers with spare memory.

## The corrections of memory, waits and rounds

    python -m benchmarks.retrain miniature --stages cold,refresh,refresh,audit

An otherwise idle machine with 32 cores ran 09615284 and 3c9b7904 alternately. The first run of 09615284 lost 24 s of CPU time to its host. Rounds were equal.

| Stage | Before, in seconds | After | Ratio of the medians | The same for core-seconds |
|---|---|---|---|---|
| Cold | 65.0, 40.6, 41.6 | 44.3, 39.6, 39.9 | 0.96 | 0.99 |
| First refresh | 15.5, 12.8, 13.9 | 12.7, 14.2, 13.5 | 0.97 | 0.99 |
| Second refresh | 11.6, 9.0, 9.0 | 9.5, 10.3, 9.5 | 1.05 | 0.96 |
| Audit | 13.0, 12.0, 11.1 | 12.9, 11.6, 11.8 | 0.99 | 0.98 |

Without the first runs, the second refresh is 10% slower. The first refresh's import took 1.9 s instead of 1.5. Three runs with stragglers neither confirm nor exclude either.
