# A late worker weighted its sampled rows by the duals of other rows

**Found** by a model that read the code while it changed the sample of the dense metric.

**How it showed.** A late worker estimates the dense Gram matrix, weighted by the duals' slack, from a part of its blocks. With 30% of 20 blocks, a counter's norm was 16% too small, where the sample alone was 5% off.
That matrix only steers the steps and the choice of a repair, so no bound was wrong.

**Cause.** The scan of the sample got the duals of all blocks, and indexed them by the positions within the sample.

**Fix.** It gets the duals of the sampled blocks. A late worker copies those once.

**Test.** `test_late_worker_weights_its_sampled_rows_by_their_own_duals`.
