# Removals from an intact disk passed for omissions of a restore

**Found by** an independent model tester of imports.

**Symptom.** A window of `hour-HH` files that was refilled alphabetically kept the evening's files after midnight. A removed `part-3` stayed
if `part-1` had been rewritten.

**Cause.** Any file with a new inode made all later missing files of its series gaps of a restore.

**Fix.** A file with a new modification time counts as restored only up to the next file that has kept its inode. In a refilled window,
numbers have wrapped if a missing file follows a rewritten file, a new file and an unused number, and no expired file has returned.
That rule was [too wide](bug-restore-resembles-wrapped-numbers.md).

**Tests.** `test_refilled_window_slides_across_midnight` and `test_removal_after_an_intact_file_deletes_its_partition` in
`tests/client/test_changed_logs.py`.

**Cost.** A restore without modification times that leaves exactly these files passes for the owner's change.

**Closed** in 0.4.0 by [the rules of an import](../import-decision.md), which replace the mechanism above.
