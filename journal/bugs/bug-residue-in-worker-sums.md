# Released rows left a rounding error in a worker's sums

**Found by** independent model testers of the solver and of warm starts.

**Symptom.** After the import of an unrelated dataset with a timestamp column, a job of 10 rounds no longer certified until
the workers restarted. The same followed the deletion of the newest partitions under `--half-life`.

**Cause.** A worker kept `S_kj` and its weight sum in float64, and subtracted the blocks that it released. Subtracting
about 1e21 from a sum that should be about 1e3 leaves only the rounding error, so `sigma` was 1 or 2^30.

**Fix.** Nothing is subtracted. When a block leaves, the worker computes the sums again from its remaining blocks.

**Test.** `test_released_rows_leave_no_rounding_error_in_the_sums` in `tests/solver/test_earlier_rows.py`, which requires a
model with equal bits.

**Cost.** One scan of a worker's rows before its first pass after it has lost a block, so once in each warm start on a
sliding window.
