# A 0.2.0 client deleted a lost file's partition if the worker died before the commit

**Found by** an independent model tester of imports, as a gap in [the check of old replacements](bug-old-client-deletes-kept-partitions.md).

**Symptom.** A disk lost a file and its marker, and its worker was killed after an old client's listing. `--on-workers --replace` deleted the rows.

**Cause.** The leader asked only live workers, and took a missing answer for an intact volume.

**Fix.** The request is unavailable until one worker of each deleted file answers. Drained and expired workers are exempt, as are those without a recorded volume.

**Test.** `tests/coordinator/test_old_replacements.py`.

**Cost.** Such a replacement waits for the worker, and exits with 4 if it does not return.
