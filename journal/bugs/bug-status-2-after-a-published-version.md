# `train --output` exited with 2 after it had published a version

**Found by** an independent model tester of clients, at f43e12c.

**Symptom.** With a full disk, the status said that nothing had changed, while readers already served the new version.

**Cause.** Every failure to write a file is invalid input, and the export follows the job.

**Fix.** On a running cluster, `train` prints its result, says that the version is published and how to export it, and
exits with 1. A temporary cluster stores nothing, so its status is still 2.

**Test.** `test_failed_output_of_a_published_version_is_not_invalid_input`.

**Cost.** None.
