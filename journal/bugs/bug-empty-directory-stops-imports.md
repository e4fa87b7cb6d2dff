# An hour without files stops later imports

**Found by** a model tester, on real processes.

**Symptom.** An hourly pipeline names every hour's directory, and one is empty or has only `_SUCCESS`. Every later import exits with status 2, also
after that hour has left the window. An empty file is accepted.

**Cause.** `list_files` refuses each path without data files, even if the other paths have some.

**Open.** `test_directory_without_rows_adds_none` in `tests/client/datasets/test_known_issues.py` is expected to fail. It passes with an empty file in
that directory, or without the refusal.
