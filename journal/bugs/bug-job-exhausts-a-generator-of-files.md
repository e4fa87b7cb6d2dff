# `submit_job` lost the files of a generator

**Found by** a model's review of the inheritance of hashing versions, before any release.

**Symptom.** `Client.submit_job(options, directory.glob("*.csv"))` failed with "neither this file nor another has rows"
if the files inherited the hashing version of a stored dataset.

**Cause.** After it finds the inherited version, the method calls itself with the same `files`, which the first call had exhausted.

**Fix.** It converts `files` to a list first.

**Test.** `test_model_of_new_files_fits_a_stored_holdout[iterator]` in `tests/client/test_hashing_inheritance.py`.

**Cost.** None.
