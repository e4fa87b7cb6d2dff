# The unit of the row weights steered `rho_scale`

**Found by** a model tester, as a ridge job with impression weights and lists that was uncertified after 400 rounds.

**Cause.** The mean curvature of the rows' steps was a weighted sum divided by the number of rows. With a mean weight of 90 it was 90 times too large, which kept `rho_scale` high.
The weights of a job with a half-life grow from one warm start to the next, so its first anchor step also depended on their age.

**Fix.** The sum is divided by the weight of those rows. A generated job of that kind takes 88 rounds instead of 184. The tester's own rows were not available.

**Test.** `test_unit_of_the_row_weights_does_not_steer_rho`.

**Cost.** None measured. Jobs without weights do not change, and hourly refreshes with a half-life keep their gaps to within 1%.
