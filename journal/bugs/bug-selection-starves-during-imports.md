# A selection starves during imports

**Found by** a model tester, on real processes.

**Symptom.** One of four workers cannot reach the servers, and a file is imported every 2 s. `train --where` does not return, and no job exists, until
the imports stop.

**Cause.** A submission needs the selected rows of every partition at its commit, so each import causes another scan. Each scan first waits 5 s for
the same worker, which a lost race does not suspend.

**Open.** `test_selection_is_submitted_with_a_cut_off_worker` in `tests/coordinator/jobs/test_known_selection_issues.py` is expected to fail. It runs
in the simulator, and passes without the imports, or with a hedge delay of 0.2 s.
