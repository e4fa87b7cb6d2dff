# A warm start on sparse Parquet rows accepted another label

**Found by** a model tester.

**Symptom.** `--warm-start --label-column conversion` made a click model predict conversions, with exit status 0.

**Cause.** The label was compared only as a field of the hashing, which sparse rows lack.

**Fix.** A warm start also compares the label columns of sparse rows. LIBSVM and `.npz` files name none, so they fit any model. The general comparison cannot do this, because a sparse holdout may name its label differently.

**Tests.** `test_sparse_parquet_files_have_extra_columns`.

**Cost.** A renamed label column needs one cold start.
