# A witness that a restore had omitted undid it

**Found by** a review of `bug-discarded-servers-restore-etcd.md`, and shown in the simulator.

**Symptom.** etcd and all servers but one were restored. The cluster returned to the discarded history. With five witnesses that could
happen when the omitted one returned later, which lost the commits since the restore.

**Cause.** Any witness's higher mark counted as proof of a rollback of etcd.

**Fix.** A rollback must be repaired together with one old disk, whereas this restore makes at least two disks old. That can be proved
(`consensus/witness_record_conflicts.py`). Each record names a revision that all witnesses have stored, so two peers below it have old disks. And a majority
has stored a mark's parent, so too many peers without it prove the same. If so, and only a minority has the mark, no witness adopts it
and no leader writes it to etcd. The witness exits if a majority confirms etcd without it. Otherwise the cluster waits, and the error gives the
steps for either history.

**Tests.** `test_restore_that_omits_the_directory_of_one_witness_is_not_undone` and `test_omitted_witness_that_returns_late_undoes_no_commit`.

**Cost.** About 25 bytes per record, and one more round of calls, of up to 1 s, in the repair of a rollback. A rollback together with
several old witness disks, which only a minority's marks could repair, now needs an operator.

**What remains.** A restore that omits most witnesses equals a rollback with old disks on a minority, which must be repaired.
`test_restore_that_omits_a_majority_of_witnesses_is_not_undone` is expected to fail. The omitted mark also proves nothing about peers that the
discarded history had replaced as witnesses; the cluster then follows it if their successors run
(`test_restore_that_omits_a_witness_with_running_successors_is_not_undone`, expected to fail).

## No fix is possible

Each case has a twin inside the fault model. Both runs perform the same file operations on the same nodes, so even file times and inode numbers are equal. Only the operator's intention differs.

| The restore puts back | Its twin |
|---|---|
| etcd alone | A rollback of etcd |
| etcd and a minority of the witnesses | A rollback, and old disks on that minority |
| etcd and two witnesses that were replaced since, while the third and the successors run | A rollback, and two drained servers that return with old disks. No current witness has lost anything |

Nodes decide from their disks, options and messages, so they do the same in both runs. They have three choices:

1. Serve the older state. The twin loses acknowledged commits.
2. Wait for an operator. The twin then does not recover by itself, as the fault model promises. In the first row that would follow every rollback of etcd, and in the second a witness that merely missed the last commits looks the same.
3. Serve the newer state. The restore is undone, but no acknowledged commit is lost, and repeating it with all directories works.

The third is the only one that keeps the promises. A prototype of the second made the leader refuse to repair etcd while any witness was not beyond it. Both tests still failed, and so did four
cases of `test_omitted_witness_that_returns_late_undoes_no_commit`. A record of the restore cannot help: the copy is made and put back while no node runs, so the twin's old disk has whatever the copy has.
The intention needs a command, and `dualgap restore` is one.
