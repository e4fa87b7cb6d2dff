# A repeated `retrain.sh` released the model of the old rows

**Found by** an independent model tester of scoring, at f43e12c.

**Symptom.** After a log file was corrected, the script imported it, and then evaluated and released the earlier model.
After a cancelled job, every repetition exited with 3. `pipeline.sh` did the same.

**Cause.** The job id depended only on the holdout's name or the run's id, and an equal id attaches to the earlier job.

**Fix.** `examples/job_id.py` derives the id from the datasets' partitions, and skips jobs that ended without a version that
is still retained and certified.

**Tests.** Both scripts are repeated with a changed file in `tests/cli/test_examples.py`.

**Rejected.** Refusing a known id if its datasets have changed. A retried submission would then fail after any import.

**Cost.** One more process for each run. Copies of the scripts need the same change.
