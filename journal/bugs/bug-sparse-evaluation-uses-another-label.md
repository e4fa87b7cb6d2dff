# A model of sparse rows was evaluated against another label

**Found by** a model tester.

**Symptom.** A conversion model had an AUC of 0.35 instead of 0.66 on a holdout that was imported with only its clicks.

**Cause.** Specifications were compared without the label of sparse rows, and a file without the label of the model fell back to the column `label`.

**Fix.** `evaluate --dataset` compares the labels if both sides name one, and only an import falls back. `evaluate --label-column` still selects any label.

**Test.** `test_model_of_sparse_rows_is_evaluated_against_no_other_label`.

**Cost.** An evaluation on rows whose label has another name needs `--label-column`. A `--validation-dataset` of sparse rows still has its own label, as documented.
