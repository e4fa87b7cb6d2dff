# Calibration bins and groups in `evaluate`

- Bins are ranges of the margin histogram that the AUC already uses, so workers compute them too. They hold equally many
  predicted positives, which gives each ratio the same sampling noise.
- They are opt-in. A nested list in the default output would break a program that logs every field as a number.
- Groups use the same sums as the total. Their rows are buffered and summed once per 2M rows, because a group costs about
  0.1 ms each time. The groups share 2^20 histogram bins, with at least 256 each.
- Failed: summing the total from the same 2M-row buffers took 5.6-6.6 s against release 0.1.0's 3.7-5.2 s, mostly in larger
  sorts. Per batch it takes 5.4-5.8 s against 5.1-5.6 s (alternating runs, under another load).

Seconds of the whole command, range of 3 runs on 2 cores of a busy machine; Parquet with 4 feature columns:

| Option | 10,000 rows | 5M rows |
|---|---|---|
| None | 0.9-1.2 | 5.1-6.1 |
| `--calibration-bins 10` | 1.1-1.4 | 4.2-5.0 |
| `--group-by`, 20 values | 1.1-1.2 | 6.8-8.1 |
| up to 10,000 values | 1.8-2.1 | 10.9-11.5 |
| up to 100,000 values, the limit | 2.2 | 40-47 |
