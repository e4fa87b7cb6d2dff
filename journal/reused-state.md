# State that jobs reuse: who owns it, and what happens when it is lost

A warm start reuses its source's plan, duals, sums and weights, the rows that it subtracts, and shard states in the servers' memory. All of it can be computed again from the job's own rows, yet the loss of any part failed the job,
and every later one, because the certified version stayed the same.

## Fallbacks

| Lost | The job keeps |
|---|---|
| Rows that it would subtract | The weights and duals. Its first round reads all rows |
| The manifest, the plan, a block list, duals or sums | The weights |
| The weights | Nothing: it starts cold |
| The weights of the candidate that it validates | Its earlier candidates |
| The weights of its best candidate | Nothing: it retains no other candidate, so it trains all again |
| Its own rows, plan or manifest | It fails |

There are two checks, and each is needed.

- **At submission**, one query of the servers covers the duals and shards. Without it, nodes that have the state in memory would commit differences on top of a lost snapshot.
- **Before a job fails**, the same query runs on its head. A server finds a corrupt blob only when it is read, and a blob can be lost at any time. The job then continues from its weights, through the commit that a stalled warm start uses.
  The new head references no lost blob, so this cannot repeat without a new loss. It also covers a cold job's own duals.

A blob counts as lost only if every known server reports that it lacks it. The first design accepted the answer of the live servers, as imports do. With SQLite and two servers, a restart of one would then have turned a refresh into a cold start.
Only the rows to subtract use that weaker test, since a wrong answer there costs one scan.

A warm start from lost weights was refused with exit status 2. It now starts cold, like one of a model without a certified version, and the leader logs `starting_weights_lost`.
`test_lost_weights_give_status_2_and_a_remedy` asserted the refusal, and now asserts that a warm and a cold job succeed and pass their audits.

## Shard states in memory

A state is immutable, so any number of jobs may start from it. The job that hosts it owns it until the leader's heartbeat shows that this job has stopped. Equal parts prove nothing about the owner: siblings start from the same ones, and two equal jobs produce the same ones.

## The scope of an error

A timeout, a refused connection and a disk error concern a server, and suspend it for all jobs. Any other error is an answer to one job, such as an update that is not staged, an exception, or no memory for its shard. That job alone avoids the server, for the same time.
Making every suspension local would be simpler, but each job would then wait for its own timeout on a server that is cut off.

`test_selection_fails_only_if_no_server_has_the_weights` asserted the failure that is now withdrawn. Its port, `test_selection_trains_again_only_if_no_server_has_the_weights`,
requires one new training after a loss and none with a stale server set. Its durability check exempts only the blob that the test removes.
