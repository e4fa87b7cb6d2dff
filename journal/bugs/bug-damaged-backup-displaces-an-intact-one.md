# A damaged backup displaced an intact one

**Found by** a model tester, on real processes.

**Symptom.** With a corrupt manifest among the last two backups, `--keep-last 2` deleted the intact older one, and then exited with status 2 in every run.

**Cause.** Only the newest backup was checked, and the others were read after the deletion of manifests.

**Fix.** Only intact backups count, and they are read first. A damaged one stays until it is below the cutoff, because a wrong reply looks the same.

**Tests.** `test_damaged_backup_does_not_count_as_retained`.

**Cost.** A corrupt manifest delays the deletion of older blobs by up to N runs.
