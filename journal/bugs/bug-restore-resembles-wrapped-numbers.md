# A restore passed for a window whose numbers had wrapped

**Found by** an independent model tester of imports.

**Symptom.** After a restore without modification times, `--on-workers --replace` deleted the partitions of the files after the backup, if the
backup had a half-written file or the writer continued with the next number.

**Cause.** The [rule for wrapped numbers](bug-removals-resemble-restores.md) ignored the stored files: a missing file's number counted as
unused, and an overwritten one as new.

**Fix.** Both kinds of number must be absent from the dataset. The new numbers must continue a rewritten file at the series' stride, and
each displaces only one stored file.

**Limit.** If new files after such a restore start to fill a gap in the stored numbers, as many files after the gap lose their partitions.
A refilled window of hours leaves the same disk after midnight.

**Test.** `test_restore_followed_by_a_new_file_keeps_the_later_partitions` in `tests/client/test_changed_logs.py`. Its last case is expected to fail.

**Cost.** A refilled window keeps, and reports, expired files until their names are reused if it skips a number after wrapping. With names such
as `DD-HH`, it can keep one file per wrap.

**Closed** in 0.4.0 by [the rules of an import](../import-decision.md), which replace the mechanism above.
