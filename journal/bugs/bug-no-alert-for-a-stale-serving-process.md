# No alert shows a stale serving process

**Found by** a model tester.

**Symptom.** A `serve` or `ModelReader` that was cut off, or whose cluster was restored, kept its model without an alert. An hourly model alerted only after 26 hours.

**Cause.** The rules used only the coordinators' metrics. They would also have taken a scrape job `dualgap-serve` for coordinators.

**Fix.** Rules for a serving process that is down, fails to refresh, or refuses most requests. The manual has the same gauge for a `ModelReader`.
A model with 12 new certified versions in two days alerts after 3 hours. A stale process stays ready, because otherwise an outage of the cluster would stop all predictions.

**Tests.** `test_promtool_accepts_the_alert_rules_and_their_scenarios`. `test_command_follows_versions_through_an_outage` checks that the rules' metrics exist.
