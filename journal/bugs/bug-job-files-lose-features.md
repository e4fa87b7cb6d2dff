# A job read its files without some of its features

**Found by** a model tester.

**Symptom.** `train FILE --warm-start --validation-dataset OLD` certified a model without the column `device`, which the file and the previous version had. With `--dataset OLD --dataset NEW`, the order decided whether the file had it.

**Cause.** The client read the files with one specification: that of the holdout, or of the first dataset. Optional columns let the smaller one pass every check. The weight column of the model was lost in the same way.

**Fix.** `combine_features` adds the features of all datasets, or those of the model to the holdout. The model decides the weight column.

**Test.** `test_files_of_a_job_have_the_features_of_all_its_sources`.

**Cost.** Such a job reads the record of each of its datasets.
