# The alerts are wrong under service discovery

**Found by** a model tester.

**Symptom.** With a `pod` label, one coordinator that was down fired the critical alert for all. When all pods were deleted, no alert fired.

**Cause.** The rules dropped only `instance`, and a deleted target has no series.

**Fix.** They also drop `pod`, and the alert for all coordinators includes `absent`.

**Tests.** The last scenario of `alert_scenarios.yml`.
