# The example scripts validate on their training rows

**Found by** a model tester.

**Symptom.** After the newest file was withdrawn, `retrain.sh` validated on the hour before it, which the previous run had imported. With a holdout of one class, the gate ended with a `TypeError`.

**Cause.** An import keeps the partitions that it does not list, and nothing compared the holdout with the dataset. The gate compared an absent AUC with its bound.

**Fix.** Each script imports its holdout as a dry run, which compares rows whatever the file is called, and fails unless all its files would be added. That parses the holdout once more. The gate names the missing class.

**Tests.** `test_sliding_window_from_raw_logs_to_rollback`, `test_release_gate_names_a_holdout_without_clicks`.
