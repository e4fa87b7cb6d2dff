# A rebased import misses the loss that a concurrent import has recorded (open)

**Found by** an independent model tester of imports, at 4c9538e. ad4e4e2 has it too. The fixes of 99bdd2e and 4c9538e do not cover it.

**Symptom.** A proxy delayed the commit of an `--on-workers` import with three new files. They moved to a disk that was then replaced, and another
import committed. The first import conflicted and committed again. The next `--replace` deleted the only copy of their rows and exited with 0.
It kept them if the first commit preceded the move.

**Cause.** `PlanRebaser.rebase_plan` reuses `plan.origins`, so `update_origins` does not apply `_has_concurrent_loss`, and the new files get no `is_lost` mark.
`_list_unrecorded_volumes` assumes that it has, and omits the lost volume, so no evidence remains.

**Fix that was tried but not landed.** The tester suggested these lines before the rebase in `plan_import` (`client/imports.py`):

```python
if rebaser and volumes and volumes._has_concurrent_loss(stored):
    rebaser = None
```

With them, the test passes, and the tester's script passes on real processes in 3 of 3 runs, as does its control once.
Without them, the test and the script fail.
A run of the related client tests was stopped at its timeout, about halfway, with 176 passes, 24 expected failures and no failure.
The fix was not landed, because no time remained for a tester and the full checks. Its cost, a new plan after such a conflict, was not measured.

**Test.** `tests/client/test_loss_before_rebase.py`, expected to fail. The same case passes with rebasing disabled.
