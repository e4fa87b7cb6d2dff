# An unpinned version keeps deleted rows

**Found by** a model tester.

**Symptom.** After `version unpin`, an old version and its deleted rows stayed, and new backups copied them, until the model got another version.

**Cause.** Only a new version applied retention.

**Fix.** Unpinning applies it too. So an old version cannot be pinned again.

**Tests.** `test_unpinning_removes_a_version_that_only_its_pin_has_retained`.
