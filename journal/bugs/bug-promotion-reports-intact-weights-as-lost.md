# A promotion reported intact weights as lost

**Found by** the simulator's large sweep, with seed 39841 at 3125f4a.

**Symptom.** One server had returned without its replica, and the other holder had just stopped. `promote` was refused for good, with the advice to train again.

**Cause.** The [check of the weights](bug-promotion-of-lost-weights.md) waited only for servers whose heartbeats had already expired.

**Fix.** Weights count as lost only if every server has answered. Otherwise the promotion is retried.

**Test.** `test_weights_on_a_server_that_does_not_answer_are_not_reported_as_lost`.

**Cost.** None.
