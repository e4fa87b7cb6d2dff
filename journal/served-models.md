# Protecting a served model, and retaining its weights

## Problem

In a trial of the documented workflows, `promote` put a conversion model over a click model with exit status 0, and `train` with a huge
penalty made a model with an AUC of 0.5 the certified one. `model delete` removed a released model without a log line. After 7 releases the first
could not be restored, and the only remedy, a pin, also keeps all rows. No command showed a version's files, or which versions kept deleted rows.

## Decisions

**One change, `ConfigureModel`,** sets `is_protected` and `retained_count` in the model's record. It changes the model's name, so the rules for
late and repeated commands apply without new code. It needs an existing model: a misspelled name would otherwise leave the real model unprotected.

**A protected model has no active job.** `protect` is refused beside one, and a submission is refused after it, both inside the root's transition.
Cancelling the job would destroy work as a side effect, and a check at each publication would fail a job hours after it was accepted.

**Label and loss** are read from the weight indexes of the certified version and of the new one, so versions of every release need no new field.
The leader reads them before the commit, and a job on the source model can certify another version meanwhile. The transition therefore publishes
only the weights that were checked, and the client retries otherwise. Class labels are not compared, because 0/1 and -1/1 are the same label.
Formats without column names cannot be told apart.

**A version without rows keeps its manifest and plan.** Clearing `manifest`, as for a loaded version, was the first idea. It loses the list of partitions,
and storing that list separately needs a new blob and a migration. With `is_weights_only`, garbage collection reads the manifest as a `PlanReference`,
which retains the plan and nothing below it. Two versions can share a manifest, so the type that retains more must win in the root's references.
The flag is never cleared, because the rows may already be gone. A version of 0.1.0 keeps its shards until its weights are migrated.

The count adds to the default retention, and a lower one applies at the next version, like an unpin, so a mistyped count can be corrected.
It is at most 200, because every round rewrites these records with the root. That cost was not measured.

**Holders of deleted rows** are found by a coordinator, after the deletion. A client would read every manifest for each deletion, and a reader's credential,
which suffices for `--dry-run`, cannot read manifests. The garbage collector's cache has block lists, but two imports of one file can have different ones,
so the comparison uses identities, which a [trial](serving-trial.md) widened to contents and paths. An unreadable plan counts as a holder: it must neither block a deletion nor hide rows.

**The log** has a line before each change and one after it. A single line after the commit would be missing if the leader crashed in between.
The caller comes from the connection, not from the request, and a follower forwards it. Operators share one certificate, so only the address tells them apart.

## Checks

The simulator's extension `model_settings` releases, protects, retains and rolls back with one version of rows. Its checker has its own list of the
blobs that a version without rows needs, and requires that no protected model has a job.
