# The audit at the target size

**Problem.** On 16 workers with their full load, the audit had not ended after 8 minutes ([target-size.md](target-size.md)). One worker's audit took 632 core-seconds, where 9c1aceed took 348.
That run's logs end before the audit, so the causes are from the code, a test in virtual time, and a profile at an eighth of a worker's load (1.6e7 rows, 2^27 features).

| Cause | Change |
|---|---|
| **Finished splits expired.** A worker drops a result that nobody has polled for 30 s. The first shards read the fast workers' sums and then waited for the slowest, so the later shards made the fast ones scan all their rows again, while the slow one's result expired in turn. 432 shards on 15 workers had four such waves | The client polls every split until the last shard has ended, and starts the shards after the last split. A second attempt keeps the finished shards |
| A [certificate from one pass](one-pass-certificate.md) has two manifests, which were audited one after the other. That is the factor of 1.8 | They form a pipeline: a worker reads the second one's duals and model while it scans the first, and checks the first one's shards while it scans the second |
| Each worker read the whole model, 1 GB, also for the manifest whose primal bound is unused | That manifest has no margins, and is the first. Its shards are checked as before |
| Eight shards of 0.7 GB waited on each worker, each with a transfer from every split | Four shards with four transfers each, which start at different splits. A worker takes the next shard when it has ended one |
| One thread decoded all links of a split's duals | All threads decode the chunks of each link. Not measured alone |
| The replacement of a dead worker had the sums of two splits at once | A worker scans one split at a time |
| If a warm start had a new dense feature, the client and the leader decoded all parts of the starting weights for it | They read that feature's part |
| Every audit freed the records and the ranked copies of the workers' jobs | Only if an upper bound of its memory does not fit beside them. At the target size it does not |

Of the profile's 54 core-seconds, the two scans take 18, the shards 22, numbering 5, encoding 2 and the duals 1. That proxy has one worker for all shards. At the target size they are a fifth of the work.

## On 16 workers

One run of cd72ca32, after a preemption had left twelve workers with 1.4e8 to 1.7e8 rows: **the audit matched in 167 s**, with 7,200 core-seconds on the workers and a peak of 32.7 GB of resident memory including mapped rows.

| Phase | Median worker, s | Slowest |
|---|---|---|
| Reading the first manifest's rows and duals | 25 | 39 |
| Its scan and encoding, beside the second's read | 32 | 61 |
| The second scan and encoding | 33 | 55, beside the first manifest's shards |
| The second manifest's shards, 35 on each of 12 workers; the target has 8 | 14 | |

The first read took 3 to 6 s on the replaced workers. The two others whose counters I read received about 5 GB in it, so their disk caches lacked rows that their job had open. An audit now uses a job's open block if it has the stored digest,
which saves that download and a second copy in memory.

## At the target size

One run with that change, on 64 workers and after a preemption: **the audit matched in 158 s**, which misses the aim of two minutes. It took 21,400 core-seconds on the workers, and one peaked at 33 GB of resident memory including mapped rows.
The median worker's first read took 9.6 s, and its two scans 25 and 19 s. It had ended both splits after 60 s, **and the last worker after 145 s**; the slowest first read took 75 s. The last shards took another 12 s.
So the tail is over half of the time. A split has no backup task, and why the last workers were slow was not examined.

| Rejected | Why |
|---|---|
| Comparing random linear combinations of the column sums, instead of exchanging them | It saves 3.2 bytes per touched feature, or 7 s of a link per manifest, but the check would no longer be exact |
| One scan for both manifests | Their blocks may have different owners, and the kernel would need a fourth limb |
