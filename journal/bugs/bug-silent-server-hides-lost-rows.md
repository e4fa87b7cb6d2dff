# An import right after a server's loss restores nothing

**Found by** a model tester.

**Symptom.** An import within 2 s of `declare-lost` exited with 0 and left the rows lost, so the operator might delete the files.

**Cause.** If a server that still counted as live did not answer, the check returned no lost blob, and the import took that for intact rows.

**Fix.** An import writes every listed partition again whose blobs no server has confirmed. It did so already once that server counted as absent. Failing as unavailable was rejected, because one unreachable server would stop the hourly import.

**Tests.** `test_import_restores_the_rows_of_a_dead_server_that_still_counts_as_live`.
