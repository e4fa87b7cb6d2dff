# Logistic regression diverged on workers that streamed their rows

**Found by** a model tester, at 8ed01b67.

**Symptom.** 1e7 rows in 24 hourly files, on two workers with `--memory-limit 500MB`. The objective rose in every third round, up to 40 times
that of the constant model, and the job took 119 rounds instead of 4. Its gaps were true.

**Cause.** A pass adds each feature's slope in proportion to its progress, and the feature's rows must cancel it at the same rate. A window had 16 whole
cache files, each of one partition. So the rows of an hour's features came in one or two windows, and the slope of the others remained in the weights.

**Fix.** A window has an extent of every streamed file (`solver/local/windows.py`). The job takes 5 rounds.
[pass-order.md](../pass-order.md) has the alternatives and the other cases.

**Tests.** `test_job_that_streams_all_hours_needs_about_as_many_rounds` took 18 rounds instead of 5. The other tests of `tests/solver/test_windows.py` were ported from files to extents.
`test_every_changed_byte_after_the_header_is_detected` changes the offsets in the block's copy, which the decoder now reads.

**Cost.** A streamed pass reads 1% more bytes in one process, and a real worker read from 19% less to 15% more per round, in two to three times as many requests.
The pass took 17% to 30% longer, and up to 60% in single runs on a real worker. A block keeps 4 bytes per tile on the heap.
