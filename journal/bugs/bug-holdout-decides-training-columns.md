# A validation dataset decided the labels and weights of training files

**Found by** an independent model tester of clients. No release has it.

**Symptom.** `train FILE --validation-dataset NAME` certified a model of the holdout's label or weight column, if a sparse Parquet file
had that column besides `label`.

**Cause.** Files were read with the holdout's specification, which had begun to store the target columns of sparse rows.

**Fix.** The holdout supplies only the features of sparse rows. The targets are those that the job has without it: the warm start's, or
`label` without weights. Tables still get all columns of the holdout, as in 0.2.0, because any other column would be a feature.

**Test.** `tests/client/datasets/test_holdout_columns.py`.

**Cost.** A warm-started selection on files also reads the model's specification.
