# Deleted and unretained versions were served

**Found by** independent model testers of clients and histories, at f43e12c.

**Symptom.** A version that retention had removed gave 200 instead of 410. So did the versions of a deleted model, with their
weights, once the name was trained again.

**Cause.** A read fell back to the jobs' round histories. Servers took the answer as proof of retention, and sent cached files.

**Fix.** The fallback is removed.

**Test.** `test_unretained_and_deleted_versions_are_410`. It replaces a test that required the fallback.

**Cost.** The manual of 3a6c01a said that the fields of such a version stay readable. They are now only in the job's
`round_history`. A download of a version is refused from the moment when retention removes it, and not only after
garbage collection.
