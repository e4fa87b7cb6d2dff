# The example scripts turned exit statuses into 1

**Found by** an independent model tester, as a lead at b5d6df8.

**Symptom.** If `train` or `evaluate` exited 4, `retrain.sh` and `pipeline.sh` printed a JSON traceback and exited 1, like a failed validation.

**Cause.** With `pipefail`, a pipeline has the status of its last failed command, and the reader failed on its empty input.

**Fix.** The scripts store each command's output in a variable before they parse it.

**Test.** `tests/cli/test_example_exit_statuses.py`.

**Cost.** None.
