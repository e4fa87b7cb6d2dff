# A server that delays the pulls

**Problem.** On 400 workers and 64 servers, every pull waited for one server, first one and minutes later another. Its machine used 1.85 of 2 cores, of which the server's process had 0.6.
A refresh's statistics closed at 4 to 6.5 s, with a median worker of 1.3 s, and a pass's pull ended at 4 to 8 s instead of about 1.5.
Its handlers were fast, and its sum and step only twice as slow as the median's, so neither it nor the leader saw the delay. Only the workers do.

## Design

| Question | Choice | Why |
|---|---|---|
| What a worker compares | Each server's last reply with that of the first server below the slowest eighth | Replies queue in the worker's own link, so some server is always far behind the median |
| From when | The request, or for a prefetch the leader's request of the step | From the attempt's start, most servers take no time, and any delay would be a large ratio |
| How much slower | Three times, and half a second | With one shard per server, a move doubles the receiver's load |
| Servers with more work | The allowed time grows with the bytes of their replies | That covers a receiver, a new host that sends whole models, and a heavy shard, which no move would help |
| How many workers | An eighth, and at least two | Only the workers at the end of the queue wait: a fifth to a third in those statistics |
| How often | Two of the model's last four attempts, across jobs | A refresh has only two, and its quiet rounds show nothing |
| The return | After 8 attempts, and twice as many after each relapse, up to 128 | A server without shards cannot be measured, and jobs are an hour apart. None returns just before a refresh's only pass |

The leader sends `OpenShards` to a shard's new server before the attempt, so it reads neither the manifest nor the plan. Workers keep any model that the old server has already sent.
The new one still needs every worker's whole set, and sends whole models once. In a refresh that was 21 GB against 18 GB for the changes, over all shards, before models were coded once.

## Measured

One run on real processes: 8 workers and 4 servers on four loaded cores, 1.6e6 rows and 6e6 features. One server was stopped for nine tenths of the time in the second pair of jobs.
No server was avoided in the healthy jobs. The slow one was avoided after the first pass of the second slow job, and the sum and step then took 0.44 s instead of 1.9 to 2.6. The audit matched.
**The gain on 400 workers was not measured.** By calculation, the receiver's statistics end at about 2.5 s instead of 4 to 6.5, and its pull at about 3 s instead of 4 to 8.
The first slow refresh gains nothing, and while a server is avoided after it has recovered, the receiver costs about 1 s and 1.5 s.

## Not built

| Option | Why not |
|---|---|
| Two shards per server | The receiver would have 1.5 times the load instead of 2, which saves about 1 s, and only while a server is avoided. Every round would have twice the 25,600 calls of each transfer, through the tunnel that saturated that machine. Neither was measured |
| Copying the sets to the new server | Workers announce them while they wait for the step anyway |
| A second server that answers a late pull | It would help in the first slow attempt too, but needs each shard's state and sets twice |
