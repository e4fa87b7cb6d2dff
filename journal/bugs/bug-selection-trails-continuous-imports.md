# A selection never catches up with continuous imports

**Found by** reading, after a model tester had shown it [with a cut-off worker](bug-selection-starves-during-imports.md). It was reproduced only in the simulator.

**Symptom.** If each import into a dataset arrives before the scan of the previous one has ended, `train --where` is not queued. It prints that it waits, and `--timeout` ends it.
On real processes, seven small imports a second delayed it by at most 2 s.

**Cause.** A submission needs the selected rows of every partition at its commit.

**Open.** Neither option was built. Delaying imports during the last scan can exceed their retry timeout. A job on the dataset as of the first request needs a lease on
that state, because a window or a correction deletes partitions meanwhile.

**Test.** `test_selection_is_submitted_if_its_scans_are_slower_than_the_imports` is expected to fail.
