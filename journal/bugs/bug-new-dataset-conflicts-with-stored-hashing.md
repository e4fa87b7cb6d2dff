# A new table dataset could not be used with those of release 0.2.0

**Found by** a model's review of hashing version 3, before any release had the bug.

**Symptom.** After an upgrade, a program that imports each day's table into a new dataset was refused when it used that
dataset as a holdout, beside an older dataset or in a warm start: "--hashing-version is 3, expected 2".

**Cause.** Every new dataset had the newest hashing version, and a job cannot mix versions.

**Fix.** Without `--hashing-version`, new rows get version 2 if that is the highest among the stored datasets with the
same label and feature columns, or without such a dataset, among the models. The client logs that choice. One dataset with
`--hashing-version 3` ends it. An import also states the version to each parser, because a worker of 0.2.0 that takes over
a file from an upgraded one would apply its own default; that case was found by reading.

**Tests.** `tests/client/test_hashing_inheritance.py`, and `tests/compatibility/test_rolling_upgrade.py` on data of f43e12c.

**Cost.** The first import into a table dataset lists the datasets, and may read one index per model. If it inherits a
version, it reads the files' digests twice. Those rows keep the ambiguities of version 2 until the user states version 3.

**Withdrawn** by [hashing-version-4.md](../hashing-version-4.md): a new dataset has the newest version unless one is stated.
