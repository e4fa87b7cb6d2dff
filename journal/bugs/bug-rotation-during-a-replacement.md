# A rotation during a replacement deleted stored rows

**Found by** an independent model tester of imports. f43e12c has it too.

**Symptom.** A grown `app.svm` was rotated to `app.1.svm` between the client's reads of the two names. `--replace` saw its rows under neither,
and deleted them.

**Cause.** The [second listing](bug-replacement-deletes-a-returned-file.md) compared first rows only for new names, so that a growing log would not
restart the import for ever.

**Fix.** It compares every changed file, with those deleted partitions whose first row no remaining partition has.

**Test.** `test_replacement_keeps_a_grown_file_that_is_rotated_to_a_listed_name`.

**Cost.** A replacement that removes a file parses the first batch of each file that changed meanwhile.
