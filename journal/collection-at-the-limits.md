# Collection on full servers and behind waiting operations

Garbage collection had two dependencies that could stop it for good. It deleted only after it had committed a GC watermark, which needs space for a root. And the watermark never passed the write sequence of an open round,
which can wait for a worker without a limit. Retention had a third: it frees an old version only at a new one.

## The invariant

A blob may be deleted only if no commit, past or future, can make a root current that references it. Three rules now delete, and each has its own argument.

**1. The scan, as before.** It takes a committed root R, and deletes the blobs that R does not reference and whose write sequence R does not protect. A later commit can add a blob only if a majority of replicas has it with a
write sequence that this commit's root protects, and a write sequence never becomes protected again. A server compares the write sequence when it deletes. Nothing in this argument needs R to be new, so a scan whose watermark does not fit
continues with the last committed one.

**2. Every held write sequence is a lease.** The watermark passes it, and the root lists it, as it did for imports. A hold never was what made a commit safe: that is the validation of its write sequence in the transition, and the durability check of its
new blobs. A hold only keeps those checks from failing. One failure is new. If another operation writes the same blob with a higher write sequence that then expires, the commit copies the blob again, or repeats its round.

A lease alone was not enough, because write sequences are not unique: all operations that begin between two commits share one. A waiting round would have retained the rows of an import that began just after it.
So a round, or the scan of a selection, takes its write sequence only once its workers are there. A scan that fails gives it up; one that a job with a higher priority suspends keeps it.
If a round waits again, between a pass and an evaluation, the lease expires after 60 s, and the round is then repeated.

**3. A server with less than its reserve deletes superseded roots itself.** Its witness record names root n.

- A leader proposes root n only after root n - 1 was acknowledged, and within the fault model no rollback undoes an acknowledged commit. So the pointer never returns to a root before n - 1.
- A root contains its sequence, so no later root has the same digest, and no record or backup references a root.
- Roots n and n - 1 stay, since n may be unacknowledged, and reads then use its parent. Candidates for n + 1 stay too.
- The server verifies the content of a blob before it takes it for a root. Write sequences only narrow the search.
- A reader that holds an older pointer has 1 s to fetch that root. Afterwards its read fails as unavailable and is repeated.

This needs no leader, message, commit or free space, and it recognizes the roots of every release, so it also frees a cluster that 0.4.0 has filled. A server that is no witness has an old record and frees little, but a root's write tries every server.

## Space for the next root

| Who takes it | Remedy |
|---|---|
| Superseded roots | Rule 3 |
| Other records, which leave 8 MiB | They now also leave twice the largest record of a commit |
| Another program | A server allocates 16 MiB in `blobs/reserved-space`, counts it as free, and shrinks it for a write that fails. It allocates it again once 64 MiB are free |

The first design used an unnamed file, which appears in no copy of the directory. It assumed that a restart returns its space, but ext4 gave it to the blocks reserved for root, and any program that still writes takes it.

## Old versions

With 4e9 rows, four models filled 40 servers with duals, and the only way to free any was to delete a whole model. Now a job whose writes are refused in every round for 135 s sets `is_weights_only` on all versions that are not pinned,
the latest or the newest certified. They keep their weights, and lose their audit. That is an ordinary commit, so rule 1 covers it. An import does not trigger it: an oversized one would cost the audits and still fail.

A release cannot be undone. The first rule, 45 s between a job's first and last refusal, [released too early](bugs/bug-short-refusals-release-old-versions.md). Now all of these must hold:

| Condition | Why |
|---|---|
| 135 s of refusals | A killed import's lease (60 s), the grace period (15 s), a scan (30 s) and a purge (30 s) |
| No round without a refusal, and no wait of over 15 s. A round counts for at most 15 s | Nothing is known about the disks between two refusals. At least ten are needed, so a job with rounds of 100 s waits 1,000 s |
| After each refusal, too few servers have space even if all silent ones do (`GetSpaceShortage`) | A write's error is `DiskFullError` if any server is full. The collector relies on that to continue while another is down, so the error stays |
| Without the blobs of those versions, a majority of replicas would accept their last refused write | Another program may have taken far more than the versions have |

The last condition is necessary, not sufficient: the rest of the round may still not fit. A quota that `statvfs` does not show releases nothing.
Letting each server time its own shortage was rejected: the collection of a refused round's blobs would restart that time, so a job with long rounds would wait for ever.

On 5e5 generated rows with 20 nonzeros, a link of a chain of duals took 0.4 to 0.8 bytes per row, and a full chain of 12 links 7.6. With three replicas, a model's newest version alone can therefore take 23 bytes per row.

## Checks

| On real processes, with tmpfs disks | SQLite | etcd, 3 servers |
|---|---|---|
| 0.4.0 fills its reserve with roots. Time from the start of this release to a committed deletion | 4.0 s | 5.7 s |
| Another program leaves 0 bytes. Time of `dataset delete` | 1.5 s | 4.4 s |
| Five certified versions fill the servers. Time of the next job, whose audit passes, with the first timeout of 45 s | 57 s | 57 s |

Each is one run on a loaded machine. The simulator passed 1,480 seeds with `full_disks`, of which 400 had one replica, and 600 others. With the present conditions for a release, it passed 360 with `full_disks`, of which 60 had one replica, and 300 others.
Few seeds get as far as a release: 108, 323 and 420 do with `--faults full_disk`.

## Rejected

| Option | Why |
|---|---|
| The server takes n from the stored root record | A SQLite file of a diverged copy, which the fault model includes, could have a higher sequence than the cluster's current root |
| The server takes n from the write of a root | A leader that was paused during a restore could make it delete the restored root |
| A candidate lists and deletes the roots | Its scan id would fence the deletions of a leader that stays in office, and it would act only after the disk is at 0 bytes |
| A commit for each import, to make write sequences unique | Every import would pay for it, and it fails on full servers |
| Shorter chains of duals when space is low | Not built. Each retained version would then have its own snapshot, so a refresh would gain little |
| Admission by the servers' free space | Not built. The chains' sizes are unknown at submission, and a refusal frees nothing |

## Still not freed

A lost record that a retained version references stops all deletions until that version or its model is gone, because the blobs behind it are unknown. A disk that another program filled to 0 bytes before this release started on it has no allocated space,
and needs a pack that holds only superseded roots, or a few MiB from the operator.
