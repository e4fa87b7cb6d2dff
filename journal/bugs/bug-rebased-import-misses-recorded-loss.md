# A rebased import missed the loss that a concurrent import had recorded

**Found by** an independent model tester of imports, at 4c9538e. ad4e4e2 has it too. The fixes of 99bdd2e and 4c9538e do not cover it.

**Symptom.** A proxy delayed the commit of an `--on-workers` import with three new files. They moved to a disk that was then replaced, and another
import committed. The first import conflicted and committed again. The next `--replace` deleted the only copy of their rows and exited with 0.
It kept them if the first commit preceded the move.

**Cause.** `PlanRebaser.rebase_plan` reuses `plan.origins`, so `update_origins` does not apply `has_concurrent_loss`, and the new files get no `is_lost` mark.
`_list_unrecorded_volumes` assumes that it has, and omits the lost volume, so no evidence remains.

**Fix.** After such a loss, an import makes a new plan instead of rebasing, as the tester suggested. Its script then passed in 3 of 3 runs.

**Test.** `tests/client/test_loss_before_rebase.py`.

**Cost.** A new plan after such a conflict. Not timed.

**Closed** in 0.4.0 by [the rules of an import](../import-decision.md), which replace the mechanism above.
