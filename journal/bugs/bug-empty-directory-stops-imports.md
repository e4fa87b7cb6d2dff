# An hour without files stops later imports

**Found by** a model tester, on real processes.

**Symptom.** An hourly pipeline names every hour's directory, and one is empty or has only `_SUCCESS`. Every later import exits with status 2, also
after that hour has left the window. An empty file is accepted.

**Cause.** `list_files` refuses each path without data files, even if the other paths have some.

**Fix.** An import that only adds rows accepts an empty directory if another argument has a file. Everything else still refuses it, and naming the parent directory works there.

**Tried and undone.** The first fix accepted it everywhere, except if `--replace` would delete a partition from that very directory. A model tester showed that `import day-2/eu day-2/us --replace` then deleted
the rows of `day-1/us` while Spark was still writing, and that `train` used half of the rows beside a volume that was not mounted.

**Tests.** `test_directory_without_rows_adds_none` and `test_empty_directory_is_refused_if_the_files_must_be_complete`.

**Cost.** An import reports no error for a volume that is not mounted. A later one adds its files.
