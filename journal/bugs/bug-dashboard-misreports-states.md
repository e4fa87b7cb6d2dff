# The dashboard misreported seven states

**Found by** a model tester, in Chromium on real clusters of release 0.4.0.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| "Job is stalled" after a reload of 20 s | The reload counted as idle time once it had ended | A job has no recent round from a reload until its next commit | `test_reload_is_no_stall` |
| `job show` had `queued_seconds 0` during a suspension | A wait is stored only when it ends | The leader adds the current wait to its reply | `test_current_wait_counts_as_queued` |
| One dead metadata node of three gave "3 of 3 absent", and two gave only "No leader" | The probe was a quorum read, which fails everywhere during etcd's election. Only the leader's probes were shown | Without any quorum read, a member that answers is live. Without a leader, the page has its coordinator's probes | `test_only_the_dead_metadata_nodes_are_named_without_a_quorum` |
| A wait's reason was past the table's edge | The table was as wide as its names | Names wrap on wide screens | `test_a_wait_reason_stays_visible_beside_long_names` |
| Another job was selected during an outage, and the former one stayed | The last result did not record its selection | The page says that the job cannot be read | `test_a_proxy_error_shows_its_status_and_hides_the_former_selection` |
| A proxy's 502 appeared as a JSON parser's error | The body was parsed before the status was checked | The status is shown | The same |
| "None is certified" for a deleted model | Both cases lack a served version | The page names the deletion | `test_a_deleted_model_is_not_called_uncertified` |

**Rejected.** Probing only with local reads would show a member that is cut off from its peers as live.

**Cost.** A job that hangs without an error just after a reload counts as stalled after 300 s instead of 10 s, like one that is starting.
