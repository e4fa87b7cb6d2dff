# A change of workers resembles a concurrent loss

**Found by** an independent model tester of imports.

**Symptom.** Two `--on-workers` imports conflicted just after a worker had joined or retired. The second one's new file was removed before the next import,
and later replacements kept and reported its partition. With a forced order that happened in 3 of 3 runs at 6ecd629, and 0 of 2 at its parent.
Without one, it happened in 2 of 5 at both.

**Cause.** `has_concurrent_loss` is also true if the two listings have different workers, and the new files then get `is_lost`.

**Open.** No fix was tried. 6ecd629 stays, because [the bug that it fixed](bug-rebased-import-misses-recorded-loss.md) deleted the only copy of rows.

**Test.** `test_window_slides_after_a_worker_joins_between_two_imports` is expected to fail.

**Closed** in 0.4.0 by [the rules of an import](../import-decision.md), which replace the mechanism above.
