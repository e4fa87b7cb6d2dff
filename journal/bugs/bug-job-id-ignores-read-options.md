# A job id attaches despite other read options

**Found by** a model tester.

**Symptom.** `train FILE --job-id` with another `--time-column`, `--time-resolution` or `--string-columns` exited with 0 and wrote the first job's model.

**Cause.** The temporary dataset's name hashed the partitions' identities, which omit times and types.

**Fix.** The name also hashes `compute_read_digest` of the files' merged specification. Merging makes it equal for a repetition that inherits the specification from its own warm start. A job of 0.4.0 keeps its name, so it is still compared without these options.

**Tests.** `test_job_id_is_refused_for_the_same_file_with_other_read_options`.
