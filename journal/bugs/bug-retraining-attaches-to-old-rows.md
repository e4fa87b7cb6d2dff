# A repeated `retrain.sh` released the model of the old rows

**Found by** an independent model tester of scoring, at f43e12c.

**Symptom.** After a log file was corrected, the script imported it, and then evaluated and released the earlier model.
After a cancelled job, every repetition exited with 3. `pipeline.sh` did the same. A tester of clients then found that
repeating an earlier run of `pipeline.sh` released its model over a later one.

**Cause.** The job id depended only on the holdout's name or the run's id, and an equal id attaches to the earlier job.
The promotion was unconditional.

**Fix.** A job records a digest of its partitions. `examples/run_state.py` appends a number to the id if they have changed,
or if the job ended without a version that is still retained and certified. The scripts release a job only once, and
`pipeline.sh` does nothing once a later run has been released.

**Tests.** Both scripts are repeated with a changed file in `tests/cli/test_examples.py`.

**Rejected.** Refusing a known id if its datasets have changed. A retried submission would then fail after any import.

**Cost.** Up to four more processes for each run, whose `python3` must be able to import dualgap. Copies of the scripts need the same change.
