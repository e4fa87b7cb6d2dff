# `train FILE` certified the rows that an interrupted command had kept

**Found by** an independent model tester of recorded histories, at b5d6df8. f43e12c has it too.

**Symptom.** After an interrupted `train FILE --features 39 --max-invalid-rows 3000`, a plain `train FILE` certified a model of 2,523 of 3,000 rows.

**Cause.** The temporary dataset's name depended on neither option, and a job on an existing one is submitted before any file is parsed.

**Fix.** The name has a suffix for the declared column counts and `--max-invalid-rows`. A known job keeps its name, so a `--job-id` of an earlier
release still attaches. A leftover of such a release is deleted if it has skipped more rows than the command allows.

**Test.** `test_leftover_dataset_with_other_read_options_is_not_used`.

**Cost.** Two more reads for each submission with files. A 0.2.0 client cannot attach to a job whose dataset has the suffix.
