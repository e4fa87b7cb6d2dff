# The parts of a time are joined by position

**Found by** model testers.

**Symptom.** With exit status 0, the hour of `year=/month=/date=/hour=` and of `month=2026-03/day=10/hour=03` became the day, `year=/day=/month=` swapped day and month, and `hour` was ignored before `dt` or below a midnight timestamp.
A window then discarded real rows. `--time-column day,hour` refused a `datetime64` day.

**Cause.** Directories were chosen by their order and the length of the date's text. Their values were joined by hyphens, a timestamp as its integer count.

**Fix.** [Named, typed parts](../time-parts.md), which has the cost and the failed attempts.

**Stored data.** `dataset show NAME` lists each partition's intervals beside its path. If they differ from the directories, import into a new dataset: a stored file is not read again.

**Tests.** `test_hive_directories`, `test_order_of_named_parts_has_no_meaning`, `test_typed_parts`, `test_directories_that_give_no_certain_time_are_refused`, `test_dataset_whose_times_omit_the_hour_directory_is_refused`.
