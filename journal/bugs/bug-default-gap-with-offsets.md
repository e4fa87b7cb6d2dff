# The default gap was wrong with offsets

Found by an independent model tester of the solver.

**Symptom.** A classification with accurate offsets got the gap 1e-4 where the rule gives 1.1e-5. A regression of one timestamp on another got 5e-104.

**Cause.** The constant model of a classification used only the mean offset. That of a regression subtracted large sums of squares.

**Fix.** A summary has centred statistics of `label - offset`, and the mean offsets of each class in at most 63 intervals.
`fit_constant_model` finds the intercept by bisection. The gap's floor now includes every rounding term of the bounds. A summary of an
earlier release gives one interval, and a variance of at least its rounding error.

A first version let both classes share a bin. It overestimated the hinge loss by up to 10%, which makes the gap too loose. With separate
classes, Jensen's inequality makes the estimate a lower bound; it was up to 12% low for the hinge loss and within 5% for the logistic loss.

**Tests.** The two tests with offsets in `tests/protocol/test_default_gap.py`.

**Cost.** Four numbers in each summary, and up to 126 bins of three for rows with offsets. An import sorts each batch's offsets.
Datasets and plans have record version 2.

**Partitions of earlier releases.** A summary stored by f43e12c has no `offset_bins`, which left the gap 4 times too loose for the logistic loss
and 9 times for the hinge loss. Its sums give no useful lower bound: that of the hinge loss is 0. The leader therefore reads the blocks of such
partitions when it plans a classification with offsets. Above 2^25 rows plus nonzeros it reads a random sample of that size, with at least 16 blocks,
so the gap is then an estimate. Each submission pays for that read. `tests/migrations/test_default_gap_without_offset_bins.py` shows it.
