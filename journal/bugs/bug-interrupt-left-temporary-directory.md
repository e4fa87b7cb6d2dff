# Ctrl-C left a temporary cluster's directory

**Found by** an independent model tester of commands, at f43e12c.

**Symptom.** SIGINT during the stop at the end of `train FILE` left the directory in `$TMPDIR`.

**Cause.** The interrupt skipped the deletion, and the launcher had already exited with the nodes.

**Fix.** The shell that guards the directory during a start also guards it during a stop.

**Tests.** `test_interrupted_stop_deletes_a_temporary_directory`.

**Cost.** One more shell process.
