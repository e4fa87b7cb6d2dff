# The example scripts kept serving the model of a damaged file after its restore

**Found by** an independent model tester of the clients. It came with `run_state.py`, after f43e12c.

**Symptom.** A run released a model, a second one released that of a truncated file, and a third on the restored file changed nothing.

**Cause.** The rows matched the first job again. Its release was retained, which the scripts took for an operator's rollback.

**Fix.** `run_state.py` skips the attempts before the run's last released one. If the damaged file's model was never released, the first job
is still reused, so a rollback stays in effect.

**Test.** `test_restored_rows_get_a_new_job_if_other_rows_were_released_since` in `tests/cli/test_examples.py`.

**Cost.** One more training after such a restore.
