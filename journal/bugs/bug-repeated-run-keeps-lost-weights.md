# A repeated run does not replace lost weights

**Found by** a model tester.

**Symptom.** After the loss of a SQLite cluster's server and the documented recovery, every repetition of `retrain.sh` exited with 2, and `pipeline.sh` failed in its audit.
The served model stayed unreadable until another file arrived.

**Cause.** `run_state.py` attached to the finished job and counted its release, although the weights were lost. A new job would not have been released either:
`promote --if-newer` took a release whose plan is lost for a loaded version, and required a later interval.

**Fix.** A job whose version is unreadable, or fails its audit while blobs are missing, gets the next attempt's id, and an unreadable version is no release.
If the latest version is the last release and its plan is lost, `--if-newer` accepts rows that end in the same interval. A rollback still holds, also if its weights are lost.

**Cost.** A repetition downloads the weights up to twice more. A first run of `pipeline.sh` downloads them once more.

**Tests.** `test_repeated_run_replaces_lost_weights`.
