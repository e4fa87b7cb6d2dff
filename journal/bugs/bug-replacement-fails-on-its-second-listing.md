# A replacement failed at its end if a file that it had read was removed

**Found by** an independent model tester of clients, at aba9e37. No release had the bug.

**Symptom.** `import FILE... --replace` wrote all rows and then exited with 2, because a cleanup had removed one of the files.
An emptied directory, or a new file that was still incomplete, had the same effect.

**Cause.** Before it deletes a partition, a replacement [lists its paths again](bug-replacement-deletes-a-returned-file.md).
Any error of that listing restarted the import.

**Fix.** The second listing looks only for added and modified files, so it accepts absent paths and empty directories. It also
skips an invalid file, unless the commit would delete a concurrent import's partition, which may be that file's.

**Test.** `test_replacement_ignores_unrelated_file_changes_after_parsing`.

**Cost.** One more `stat` for each named path.
