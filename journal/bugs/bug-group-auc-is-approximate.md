# The AUC of a group was approximate within the exact limit

Found by an independent model tester of scoring.

**Symptom.** With 5,001 groups, one of 40,000 rows had an AUC of 0.5885 instead of 0.5909.

**Cause.** The groups shared 1,048,576 histogram bins equally, whatever their sizes.

**Fix.** Each group has the whole limit. A shared budget in proportion to size was rejected: one margin can occur in many groups, so
it would still be approximate for some files within the documented limit.

**Test.** `test_auc_of_a_large_group_is_exact_among_many_groups` in `tests/scoring/test_evaluation.py`.

**Cost.** Memory grows with the distinct pairs of group and margin, by up to 64 bytes each.
