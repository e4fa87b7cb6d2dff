# Lost weights were reported as an outage

**Found by** the model that fixed [the promotion of lost weights](bug-promotion-of-lost-weights.md), and reproduced on real processes.

**Symptom.** Every server ran, and none had a blob of a version's weights. `export` retried for 15 s and exited with status 4, which says that the
cluster is unavailable, so a script would retry for ever. A lost dataset record and `promote` give status 2.

**Cause.** A reader cannot know whether its list of servers is complete, so it always assumed that it was not. For `--warm-start`,
a leader assumed so in its first 30 s, and afterwards named only the blob.

**Fix.** After the failed read, a coordinator queries the servers again. If all registered servers and all those of the root answer that they lack
the blob, and the version is retained, the error has status 2 (HTTP 410) and names the remedies.
A warm start that finds a part missing only during its job still ends with status 3, which is the documented status of a failed job.

**Tests.** `tests/faults/test_lost_weights.py`, and `tests/coordinator/maintenance/test_weight_loss_detection.py` for servers that are silent or unknown.
`test_missing_weights_of_a_retained_version_are_not_reported_as_collected` now expects the new error.

**Cost.** An optional field of `ListVersions`, which earlier coordinators ignore. No call is added unless a read has failed.
