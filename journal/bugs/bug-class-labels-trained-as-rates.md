# Class labels were trained as click rates

Found by independent model testers of the solver and of imports.

**Symptom.** With labels such as 0.1 and 0.9 and `--half-life` or `--negative-sampling-rate`, the job certified another
objective. Its dual was about 0.1 above the requested optimum, and `audit` passed.

**Cause.** `find_class_labels` takes labels for rates if the rows have weights. Planning called it on the stored summaries, but
`create_problem` called it again on the summary that included the decay and the sampling correction.

**Fix.** `find_partition_classes` decides once, from the stored summaries, and the result is passed on. `audit` derives the classes
from the plan's partitions and reports a job that used others. A warm start from such a version has other classes, so it recomputes its sums.

**Tests.** `test_decay_and_sampling_keep_the_classes` and `test_audit_detects_classes_that_were_trained_as_rates` in
`tests/client/test_requested_objective.py`. The original reproductions also compare sampled jobs with the objective of weighted
negatives, which bug-negative-sampling-overpredicts.md replaces; the first test has the same check with the new reference.

**Cost.** One merge of summaries in each audit.
