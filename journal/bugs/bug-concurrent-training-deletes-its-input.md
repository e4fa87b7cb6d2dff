# One of several equal `train FILE` commands exited with 2

**Found by** an independent model tester of clients, at b5d6df8.

**Symptom.** About 1 of 50 overlapping commands without `--job-id` reported that its temporary dataset does not exist.

**Cause.** The commands share that dataset, and one deleted it between another's import and submission.

**Fix.** The command imports and submits again, up to 8 times.

**Test.** `test_dataset_is_imported_again_after_another_submission_deleted_it`.

**Cost.** The files are then parsed again. An unknown `--validation-dataset` is reported after 7 more imports, which parse nothing.
