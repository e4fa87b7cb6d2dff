# One protocol version

## Problem

Up to 5937996, nodes and clients of all releases worked together, through optional fields and branches in about 15 modules. Four known
issues remained, two of which lost data: an old client plans its deletions itself, so no rule of a newer release binds it. The new
contracts of imports would have the same hole for clients of 0.3.0.

## Decision

The version byte of the frame header is the protocol version. It was 2 in all three releases and is now 3. It costs no round trip.

- **A newer caller** gets the old node's error frame, and derives "the cluster must be upgraded" from its version byte. For a node, that
  peer is unavailable, so a node that was upgraded too early waits. A client tries its other coordinators once, and then fails.
- **An older caller** that understands this scheme derives "this program must be upgraded" likewise. That ends a node only in a heartbeat.
- **Releases up to 0.3.0** would report only "message has format version 3". So a node answers version 2 in version 2: it serves six
  requests that change nothing, and refuses the others with its own text. The 0.3.0 code pins these six in a test, including the two that
  a reader sends only after an error. Readers of 0.1.0 and 0.2.0 use a subset and HTTP, and also follow the upgrade in its test.

At first every refusal of an old caller was final. In a trial of the former rolling procedure, in reverse order, the upgraded workers
ended both old coordinators, which had called them at their known addresses. An autoscaler with a new image could thus have stopped all reads.
Now servers, workers and probes of a coordinator refuse as "unavailable". In six such trials, with SQLite and etcd, the data and the active job survived.

The handshake does not cover what an old node does without a peer:

| Access | Guard |
|---|---|
| An old coordinator shares the metadata store. With SQLite and an old server, it needs no new node to commit | `Root` has record version 3, and a term starts by reading the root |
| An old program opens an upgraded directory | `node.json` and the layout have format version 2. A failed rewrite does not stop a node, because a server with a full disk must start |
| An old node registers before its first heartbeat | A leader ignores a registration of another version unless the root names that node |

The first is a second guard: with record version 2, the old coordinators of the test still did not lead, because 0.1.0 and 0.2.0 refuse that too,
and 0.3.0 waited for the upgraded server.

The third was a wrong guess at first: I took such a registration for harmless, like that of a node that crashes at its start. In the first
run of the test, every later leader listed the refused server, coordinator and worker. An absent server delays a drain and the detection of lost blobs.

## Rejected

- **The version in the request body.** Old nodes would answer "malformed request", and each request would grow.
- **A new key prefix in the store.** Old nodes would see an intact old state and continue it as a fork, whose garbage collection deletes blobs.
  With a new prefix for registrations alone, an old worker would find no coordinator and wait without a message.
- **A new record version of the lease.** It ends an old coordinator sooner, but with a message about `_Lease` that precedes the refusal of its
  heartbeat. The lease gives no safety, and an old holder exits when a new coordinator registers.
- **Refusing old readers too.** A serving process would keep a stale model, with one warning in its log.

## Tests

Withdrawn with the rolling upgrade: `test_upgrade_order.py`, `test_old_clients.py`, `test_new_coordinator_leads_only_after_the_last_old_one`,
`test_job_cancelled_during_the_upgrade_reports_its_last_evaluated_version`, `test_job_commits_nothing_while_a_worker_does_not_verify_its_memory`,
`test_old_client_has_no_conflict_between_additions`, `test_abandoned_addition_of_an_old_client_has_no_effect` and `test_abandoned_submission_of_an_old_client_has_no_effect`. Each needs an old
program that changes a newer cluster. The scenario of `test_upgrade_keeps_data_jobs_and_clients` is now in `test_upgrade.py`, with a stop of
all nodes, and the failover from an outdated coordinator is in `tests/transport/test_versions.py`.
