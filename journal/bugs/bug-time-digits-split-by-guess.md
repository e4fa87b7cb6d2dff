# The digits of a time are split by guess

**Found by** a model tester.

**Symptom.** `20260110120000123` was read as microseconds, in the year 2612. `2024-01-13Z` was 1 January at 03:00, `2024-01-31 130` was 13:00, and `2026013103` in a file of one row was in 2034.

**Cause.** The pattern's fields had one or two digits and optional separators, so it backtracked. Every number that was no valid date of 8, 12 or 14 digits became an epoch.

**Fix.** Fields have a fixed width or a separator. Compact times may have 3, 6 or 9 more digits. A column whose epochs are mostly implausible or also dates is refused. [time-parts.md](../time-parts.md) has the bounds and the cost.

**Stored data.** `dataset show NAME` has intervals in other years, or on other days than the files. Import into a new dataset.

**Tests.** `test_texts_have_the_same_time_alone_and_together`, `test_digits_without_a_certain_time_are_refused`, `test_ambiguous_clocks_are_refused`, `test_few_epochs_of_wrong_clocks_stay_valid`.
