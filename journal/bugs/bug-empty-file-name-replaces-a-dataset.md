# An empty file name replaced a dataset with the working directory

**Found by** an independent model tester of clients and connectors. f43e12c has it too.

**Symptom.** `import "$WINDOW" --replace` with an unset variable exited with 0, and replaced the stored rows with the files of the working directory.

**Cause.** `Path("")` is `Path(".")`.

**Fix.** `list_locations`, which receives the file arguments of imports, jobs and scoring, refuses an empty name,
and so does `--import-directory`. A `file://` URI without a path is refused too. Other testers found those two.

**Test.** `test_empty_file_name_is_not_the_working_directory`.

**Cost.** A program that meant the whole directory passes `.`.
