# A reader's refusal was reported as lost data

**Found by** an independent model tester of commands, at f43e12c.

**Symptom.** With the reader credential, `audit` and `evaluate --dataset` exited with 4 and "no reachable server has an
intact copy".

**Cause.** A server could not tell a forbidden blob from weights with a corrupt header, so it reported both as a failed
replica.

**Fix.** It verifies the blob's digest, and raises `PermissionDeniedError` if the blob is intact.

**Tests.** `test_reader_credential_reads_weights_and_no_other_blob`, which used to expect the wrong error.

**Cost.** A refusal reads one blob.
