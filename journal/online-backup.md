# Online backup

A backup used to stop every node and copy its directory. A restore of such a copy looks like a rollback, so witnesses that it omitted undid it.
[The manual](../docs/backup.md) has the commands and the format. This file has the reasons, and [backup-retention.md](backup-retention.md) those for order, verification and the cutoff of a pruning.

## Keeping a snapshot's blobs

Blobs are immutable and verified by their names, so a backup's correctness needs nothing from garbage collection. Only its progress does.

| Option | Verdict |
|---|---|
| No lease: take a new root whenever a blob is gone | Rejected on paper. A running job replaces its duals and shards in every round, so a large backup would never catch up |
| Pin the snapshot in the root | Rejected on paper. It survives a failover, but needs two commits, an expiry, and a rule for a pinned record that is lost, which would stop all collection |
| The leader keeps the list of digests in memory, under the id of an import lease | Chosen. The list only filters the deletions of a scan. A new leader lacks it; if it deletes a needed blob, the backup takes a new snapshot and reuses its files |

## Pruning without a lock

pyarrow has no conditional write. With files named by digest alone, a backup skips a blob that exists while a paused pruning is about to delete it.
A lock file would need a timeout, and so a clock in the safety argument.

Instead, a file's name has the id of the backup that wrote it, so no name is used twice. A backup writes its manifest first, and then checks that the manifests
whose files it reuses still exist. A pruning deletes manifests first, lists the files, and then reads all remaining manifests. A file that none of them references
can never be referenced again, so its deletion may be arbitrarily late. The price is that two simultaneous backups both copy a new blob.

My first version reused every file of an incomplete manifest. That is wrong: its writer may have died before its check, and so name a file that is already
condemned. I found it by reading. 150 random interleavings of four processes did not find it, nor the removal of the repeated listing, and only one found the removal
of the check itself. Each of the three now has a directed test that fails without it.

The size in a file's name lets one listing find truncated files. An upload therefore needs no temporary object and no copy, unlike `export`.

## Restore

It is an import of everything: blobs under an import lease, and one commit, whose durability check covers every blob. The witnesses see an ordinary change, so nothing undoes it.

- The commit counts as a change of every name. An import that was planned on the empty cluster is stale, and plans again.
- The root's `last_restore` makes a repetition succeed, but only until the next command. Otherwise a restore after a mistaken deletion would report success and do nothing.
  It also lets the restored cluster continue its predecessor's location. The field is omitted until a restore, so other roots keep their bytes.
- Any other cluster is refused there. Without that, the nightly `backup --keep-last 1` of a new, empty cluster would delete the only copy of the old one.
- Active jobs resume, as they did after a restore of directories. Their manifests name workers only as hints.
- The migration of 0.1.0's weights ended for good once a leader found nothing to do. A restore now starts it again.
- Not built: resuming an interrupted restore, and transfers by the servers themselves. All bytes pass through the command's machine.

## Measurements

`python -m benchmarks.backups`: whole commands, including about 0.5 s of start-up, on a local SQLite cluster and one disk. The machine had 32 cores and other load.

| State | Load average | Backup | Incremental | Restore | `cp` and `sync` of the restored bytes |
|---|---|---|---|---|---|
| 12 MB, then 15 MB more, on 3 cores | 23 | 0.76 s | 0.66 s | 0.72 s | 0.06 s |
| 1.73 GB, then 0.18 GB more, on 8 cores | 21 | 2.8 s | 1.1 s | 3.6 s | 1.9 s |
| The same, twice | 56-64 | 8.0, 8.0 s | 1.8, 2.3 s | 9.9, 8.7 s | 4.4, 4.9 s |

So a backup takes 1.6 to 2 times as long per byte as the copy, and a restore about twice. Peak memory was 0.3 GB for a backup and 0.75 GB for a restore.
It follows from 16 transfers of blobs of about 16 MiB, not from the total. At the best rate, 500 GB would take 13 and 16 minutes. That is an extrapolation: no real network or object store was timed.

The target's 500 GB are about 30,000 segments. With 30,011 tiny blobs, on 3 cores at a load average of up to 73: backup 41 s, incremental 1.6 s, pruning 1.0 s, verification 3.0 s,
and a restore into three replicas 32 s, of which the commit took 0.8 s. That backup still synced the directory after each file; it now does so once, with a gain that the load did not let me measure.

## Checks

230 seeds of the simulator ran two clients that back up and prune under the seed's faults and workload, and then a restore under another seed's faults. 30 are in the suite.
Three kinds of failures were faults of the new test: the history checker does not know a restore, it confirms a commit after a rollback only through a checked reply,
and seeds shorten the lease below the client's renewal interval. Real processes cover killed leaders, servers and commands, TLS, moto, and the stored clusters of all three releases.
GCS, Azure and HDFS were not run.
