# With a LIBSVM holdout, a warm start trained on another label column

**Found by** an independent model tester of clients, at aac6888. It is a case that 872f105 missed.

**Symptom.** `train FILE --warm-start --validation-dataset NAME` on sparse Parquet published a model of `label` without weights,
although the model had other target columns. With two vector columns, the job could be refused.

**Cause.** The holdout's specification replaced the model's, whose targets were kept only if the holdout had some too.

**Fix.** The model's targets always apply, and so does its vector column unless the holdout has one.

**Test.** `test_libsvm_holdout_keeps_the_columns_of_a_warm_start`.

**Cost.** None.
