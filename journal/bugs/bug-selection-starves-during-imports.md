# A selection starves during imports

**Found by** a model tester, on real processes.

**Symptom.** One of four workers cannot reach the servers, and a file is imported every 2 s. `train --where` does not return, and no job exists, until
the imports stop.

**Cause.** A submission needs the selected rows of every partition at its commit, so each import causes another scan. Each scan first waits 5 s for
the same worker, which a lost race does not suspend.

**Fix.** The leader remembers for 60 s which workers have failed a part of a scan, or lost its race. Those get only the further copies of a late part, unless no
other worker is left. Putting them last would not help a scan with as many parts as workers, and omitting them would hang if the others failed.

**Test.** `test_selection_is_submitted_with_a_cut_off_worker` in `tests/coordinator/jobs/test_selection_submissions.py`.

**Cost.** One scan in each minute still waits 5 s for such a worker.
