# Naming the largest weights

A model stores indices only. Storing names at import would cost memory for every distinct feature, so `explain` recovers them from files.

**One pass.** The first plan was one pass for the largest indices and another for their names. But an index among the N largest of all rows is
among the N largest of every batch that contains it, so a running top N never discards a count that is needed later.

**One rule.** The readers keep a batch's cells on request. A batch with a candidate index is hashed again by field, and only the first row of each
matching key is named. For lists and maps, `list_features` runs with a hash function that records its input. Scalar values are printed from the hashed
bytes, so `7.0` and `7` have one name. Versions 1 to 3 have text keys, which are the names.

**One record per weight**, named by its most frequent feature, so that `--top` counts weights and a rare id does not appear as important as the frequent one that it collides with.

**What failed.** The first version named every candidate in every batch and matched indices with `np.isin`. With `--top 1000`, it had not finished 3e6
rows after about a minute. With a cache of names and Arrow's hash set, which were not measured separately, one of the three hours takes 21 CPU seconds, against 16 with `--top 20`
and 9.5 for `predict` (one run each).

`generate --schema logs --list-columns`, modulus 2^24, 4 cores of a loaded machine, three alternating runs:

| Rows | Command | CPU seconds | Wall seconds | Peak RSS, MiB |
|---|---|---|---|---|
| 2e4 | `predict` | 0.8 to 1.1 | 0.8 to 1.1 | 360 |
| 2e4 | `explain` | 1.1 to 1.3 | 1.1 to 1.3 | 500 |
| 3e6 | `predict` | 27 to 32 | 9 to 17 | 720 to 748 |
| 3e6 | `explain` | 47 to 52 | 16 to 22 | 930 to 957 |

`explain` took 917 MiB for one of the three hours. Hashing once would need another path through the readers, which a diagnostic command does not justify.
