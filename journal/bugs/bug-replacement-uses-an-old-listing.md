# A replacement deleted a file that was imported while it ran

**Found by** an independent model tester of the dataset fixes.

**Symptom.** While `import logs --replace` was parsing, `logs/hour-2` was written and imported. Both commands exited with 0, and the
dataset lacked `hour-2`, which it has in both serial orders.

**Cause.** After the conflict, the client planned again with the new dataset and its old listing.

**Fix.** Before it deletes a partition that is newer than its listing, the client describes its paths again. If the files differ, the
import starts over. Exempting the newer partitions would have let two replacements leave the union of their files.

**Test.** `test_replacement_keeps_a_concurrently_imported_file_of_its_directory` in `tests/client/test_concurrent_changes.py`.

**Cost.** A replacement reads the dataset once more. After such an overlap it hashes its files again, and parses them again if they
changed. It exits with 4 after 20 restarts.
