# A repetition undid a rollback after the withdrawn release was lost

**Found by** a model tester, on real processes, in the change that lets a repeated run replace lost weights. No release has it.

**Symptom.** Version 2 was withdrawn by a rollback, and its blobs were lost. A repeated `retrain.sh` trained the same rows again and released them.

**Cause.** The stored time of the last release counted only if no compared version had a readable plan. Beside a readable older one, the withdrawn rows looked new.

**Fix.** That time counts whenever the last release's own plan is unreadable. At first that included the release of a deleted model, which a model tester showed to block a restarted backtest.

**Test.** `test_rollback_holds_if_only_the_withdrawn_plan_is_lost` and `test_release_of_a_deleted_model_blocks_no_new_rows`.

**Cost.** After such a loss, a correction of the same hour waits for the next hour. Rows without event times have no such time.
