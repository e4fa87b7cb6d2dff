# A copy of a cluster pruned the original's backups

**Found by** a model tester, on real processes.

**Symptom.** A test system that was started from copied directories ran the same scheduled `backup --keep-last 1`. It succeeded, and a restore lacked the original's newer rows.

**Cause.** A location was bound only to the cluster id, which a copy keeps.

**Fix.** The manifest also has the store id, by which nodes and clients already tell a copy. It is checked before the copying and again before the marker.
Comparing states would not do: a copy made after the last backup continues that backup just like the original.

**Tests.** `test_copy_of_the_cluster_cannot_use_its_location` and `test_only_one_of_two_clusters_completes_a_first_backup`.

**Cost.** A cluster whose SQLite file or etcd members have moved looks the same, and needs a new URI. Backups of 0.4.0 have no store id, so the first later backup binds the location.
A cluster that was restored from a location may still continue it, also if its predecessor runs; the predecessor is then refused.
