# A job on click rates failed once its last click had expired

**Found by** a model tester.

**Symptom.** The job published a constant model with the intercept -230, and failed with `math domain error`.

**Cause.** The check for one class compared the weights of the two class labels, which a summary of rates does not list.

**Fix.** It uses the smallest and largest label of the intervals that have not expired, for any labels.

**Tests.** `test_unexpired_click_rates_need_two_classes`.

**Cost.** None.
