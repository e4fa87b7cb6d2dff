# The example scripts undo a rollback

**Found by** a model tester.

**Symptom.** A repetition of `retrain.sh` released a rolled-back model again after its staging model was deleted, after five further promotions, or after the newest file was withdrawn. The tutorial's script did so in every run, and promoted `certified` instead of the number that it had validated. Runs on two machines could release the older model last.

**Cause.** The scripts inferred what had been released from job ids and retained versions, which change or disappear, and they checked before they promoted.

**Fix.** The leader decides in the promotion, from the rows: `promote --if-newer` ([decision](../ordered-releases.md)).

**Tests.** `tests/client/test_ordered_releases.py`, `test_sliding_window_from_raw_logs_to_rollback`.
