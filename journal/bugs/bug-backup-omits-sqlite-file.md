# The documented backup omitted the SQLite file

**Found by** an independent model tester, as a lead at b5d6df8.

**Symptom.** The backup of a SQLite cluster whose nodes were started one by one could not be restored. Its server refused the new, empty store.

**Cause.** The procedure named the directories of servers and metadata nodes. Such a cluster has no metadata node, and its
file is in the coordinator's directory, or wherever `--metadata-endpoints` says.

**Fix.** The procedure names that file and its `-wal` file.

**Test.** None, because no code changed. Both procedures were run on separate processes: after the old one the server exits, and
after the new one the audit passes.

**Cost.** Earlier backups of such clusters must be taken again.
