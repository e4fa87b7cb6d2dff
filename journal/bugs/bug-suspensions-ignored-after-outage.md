# After an outage, a failing server could not be suspended

**Found by** an independent model tester, as a lead: one cut-off server stalled rounds for 25 to 40 s.

**Cause.** While most nodes were suspended, all suspensions were ignored, also that of a node that kept failing. That
lasted until the backoff of the healthy ones had ended.

**Fix.** When most nodes are suspended, their suspensions and backoffs end. The next one that fails is suspended alone.

**Test.** `test_node_that_fails_after_a_general_outage_is_suspended_alone`. The stall was not reproduced on real processes.

**Cost.** None.
