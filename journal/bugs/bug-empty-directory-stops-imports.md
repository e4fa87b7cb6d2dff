# An hour without files stops later imports

**Found by** a model tester, on real processes.

**Symptom.** An hourly pipeline names every hour's directory, and one is empty or has only `_SUCCESS`. Every later import exits with status 2, also
after that hour has left the window. An empty file is accepted.

**Cause.** `list_files` refuses each path without data files, even if the other paths have some.

**Fix.** A listing is refused only if no argument has a file. The refusal also protected rows: a volume that is not mounted leaves an empty directory, and `--replace` would delete its partitions.
So `--replace` still refuses an empty directory from which the dataset has a partition. `--on-workers` keeps its refusal, because workers do not report whether a path without files exists.

**Tests.** `test_directory_without_rows_adds_none` and `test_replacement_keeps_the_rows_of_an_emptied_directory`.

**Cost.** `predict` and `evaluate` also accept an empty directory beside files.
