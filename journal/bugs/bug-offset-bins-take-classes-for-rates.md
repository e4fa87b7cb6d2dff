# A half-life loosened the default gap on partitions of 0.2.0 with labels such as 0.1 and 0.9

**Found by** an independent model tester of jobs. A regression of [shared bins](bug-offset-bins-are-copied-to-each-partition.md).

**Symptom.** With offsets, a negative sampling rate, hinge loss and `--half-life`, the default gap was 8.4e-5 instead of 6.9e-8.

**Cause.** `merge_offset_bins` derived the classes again from summaries with scaled weights. Weighted labels between 0 and 1 are rates,
so the correction for sampling moved weight from the positive bins to the negative class.

**Fix.** It takes the class labels of the job's problem. Every other caller of `find_partition_classes` passes stored summaries.

**Test.** `test_weight_scales_do_not_turn_class_labels_into_rates`.
