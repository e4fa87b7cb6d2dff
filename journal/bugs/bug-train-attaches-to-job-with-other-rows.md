# `train` attached to a job that had only some rows of a file

**Found by** an independent model tester of the core. It came with the attachment of commands without a job id, after f43e12c.

**Symptom.** An import skipped rows, and a job was submitted. After the partition was deleted and imported completely, `train` attached
to that job and returned its certificate.

**Cause.** A job's partition digests covered only the identities, which do not depend on the rows that were kept.

**Fix.** They also cover each partition's row count, column count and sampling rate. The example scripts use the same digests.

**Test.** The second of `tests/client/test_job_attachment.py`.

**Cost.** None. No release has stored these digests.
