# Logistic regression with L1 stalls on rare, weighted clicks

**Found by** a model tester, on real processes.

**Symptom.** On 50,000 rows with 0.1% clicks, counters and integer row weights, the gap of `--l1 1/n` is about twice its target from round 50 on. One
run certified after 1,390 rounds. Without the weights, the job takes 13.

**Cause.** `update_controller` holds all slack once F is below 4.6 times the target gap. The anchors then stop although F is above the target, and no
stall releases them.

**Open.** `test_l1_certifies_on_rare_clicks` in `tests/solver/test_rare_labels.py` is expected to fail. Of 16 generated datasets, 6 did not certify in
150 rounds. It has four of them, and passes without the weights, or with a `slack_fraction` of 1e-6. With that value, another seed still took over 100
rounds.
