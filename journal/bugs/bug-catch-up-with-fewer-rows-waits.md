# A whole window of new files did not move the window after a long outage

**Found by** the model test of imports, with the seeds 70076 and 70093 of `EventLogs`.

**Symptom.** After a gap of 400 hours, new files filled every hour of the window, but the old rows stayed, because they were slightly more.

**Cause.** Since the long gap was lowered from 60 to 7 days, such a gap needed as many later rows as would expire. The rule counted rows where it meant a whole window.

**Fix.** Several files that fill all intervals of the window need only half as many rows, as after a shorter gap.

**Test.** `test_catch_up_after_a_long_outage_may_have_fewer_rows`.
