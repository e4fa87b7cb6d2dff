# After an upgrade, a job on table files cannot be attached

**Found by** a model tester.

**Symptom.** Release 0.3.0 submitted `train FILE --job-id`. After the upgrade, the same command exited with 2.

**Cause.** The files got the new default hashing version, and so another temporary dataset name.

**Fix.** Without `--hashing-version`, a known job's plan supplies it. No other option is inherited, so that a command with other options is still refused.

**Tests.** `test_repeated_command_attaches_to_the_table_job_of_an_earlier_release`.
