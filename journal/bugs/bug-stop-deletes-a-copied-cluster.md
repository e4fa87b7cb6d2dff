# `cluster stop` deleted a copy of a temporary cluster

**Found by** an independent model tester of commands, at f43e12c.

**Symptom.** A temporary cluster's directory was copied to keep its data. `cluster stop` on the copy deleted it.

**Cause.** The layout file recognized a copy by its inode, and still called it temporary.

**Fix.** A directory is temporary only with its original inode and path.

**Test.** `test_stop_keeps_a_copy_of_a_temporary_cluster`.

**Cost.** One optional field in the layout file.
