# A replacement failed while files with one first row arrived

**Found by** an independent model tester of imports. No release had it.

**Symptom.** `import --replace` exited with 4 after 20 attempts if a file with the first row of an expired one arrived during each.

**Cause.** Each new file passed for the [returned](bug-replacement-deletes-a-returned-file.md) expired file.

**Fix.** A first row that a remaining partition has is no evidence of a return.

**Test.** `test_replacement_ends_while_files_with_one_first_row_arrive`.

**Cost.** Among such files, only the name or the bytes identify one that returns.
