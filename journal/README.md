# Journal

Each file records one design decision: the problem, the attempts and their measurements. Files are not rewritten afterwards, so their
figures, paths and terms are those of their time. [docs/](../docs/) describes the current product. The files in [bugs/](bugs/) describe one bug each.

A **record** is a measurement or a review of one commit, and decides nothing. When you add a file, add its row, and update the rows that it replaces.

## Solver

| File | Subject | Status |
|---|---|---|
| [method.md](method.md) | One controller for real and generated data | Current, except for absent workers: error-feedback.md. newton-step.md adds a step |
| [error-feedback.md](error-feedback.md) | Rounds with slow, absent and lost workers, and after suspensions | Current |
| [newton-step.md](newton-step.md) | The leader's Newton step on the frequent features, and the `rho` that it allows | Current |
| [first-warm-pass.md](first-warm-pass.md) | Why refreshes on 400 workers missed their certificate, and why their second pass stalled | Current |
| [large-jobs.md](large-jobs.md) | Why large refreshes diverged or missed their gap, the lasso's margin, and small hinge jobs | Current |
| [round-engine.md](round-engine.md) | Model payloads, incremental warm starts, the dense block | The dense block and incremental warm starts are current. Rows and threads: replaced by row-pass.md. Payloads and shards: by feature-sets.md and shard-state.md |
| [exchange-formats.md](exchange-formats.md) | A design for shards, payloads, duals and certificates around the row engine | Built with changes, which its first table lists |
| [shard-state.md](shard-state.md) | Format 5 of a shard's state, its roundings, its step and its placement | Current |
| [audit-at-scale.md](audit-at-scale.md) | Why the audit on 16 workers did not end, and its pipeline | Current |
| [feature-sets.md](feature-sets.md) | What a worker pulls and pushes: announced sets, differences and their encoding | Current |
| [coded-models.md](coded-models.md) | A shard's model is coded once for all workers | Current |
| [surviving-copies.md](surviving-copies.md) | Ranked copies across refreshes and dictionaries, and the pass's limit | Current |
| [one-pass-certificate.md](one-pass-certificate.md) | Certifying a model with the duals of its pass, calibration without an evaluation, and the first Newton step | Current |
| [exchange-measurements.md](exchange-measurements.md) | The options and measurements behind exchange-formats.md | Record |
| [row-kernels.md](row-kernels.md) | Row kernels at a full-size worker's load | Replaced by row-pass.md |
| [packed-blocks-format.md](packed-blocks-format.md) | Block format 4, and the engine that reads it in place | The bytes are current. Its first table says which parts of the engine differ or are not built |
| [row-pass.md](row-pass.md) | The decoder, the pass and ranked copies as built, and their roofline | Current |
| [pass-order.md](pass-order.md) | The order of streamed rows, aliases of private records, and the rejected corrections of the controller | Current |
| [page-walks.md](page-walks.md) | Why random accesses miss their roofline in virtual machines: prefetch schemes, buckets and reused pages | Current |
| [worker-round.md](worker-round.md) | The median worker in a refresh: the GIL in its encoding, ranked copies in idle time, and failed changes of the kernels | Current |
| [compile-time.md](compile-time.md) | The first start's compilation: subroutines and parallel processes | Current |
| [feature-space.md](feature-space.md) | Numberings, records, scans, `audit` and `evaluate --dataset` as built, and their roofline | Current |
| [worker-cache.md](worker-cache.md) | Cache files, admission, compact duals and streamed rows as built | Current |
| [packed-blocks.md](packed-blocks.md) | The layouts, dictionaries and numberings that were measured for it | Record |
| [negative-sampling.md](negative-sampling.md) | Calibration with negative sampling | Current |
| [unreachable-gaps.md](unreachable-gaps.md) | Gaps that cannot be certified | Current |
| [solver-formats.md](solver-formats.md) | Fixed point, quantization and certificates | Exact sums and grids are current. The model payload: replaced by feature-sets.md. The intercept: by round-engine.md. Records: by row-pass.md |
| [worker-compute.md](worker-compute.md) | The local pass, second attempt | Replaced by row-kernels.md, and then by row-pass.md |
| [solver-kernel.md](solver-kernel.md) | The local pass, first attempt | Replaced by worker-compute.md |
| [controller.md](controller.md) | The controller of 0.1.0 | Replaced by method.md |
| [opening.md](opening.md) | Fewer passes on few workers | Replaced by method.md |
| [hinge.md](hinge.md) | Slow hinge jobs | Replaced by method.md |
| [stalls.md](stalls.md) | Slow and diverging jobs | Replaced by method.md |
| [warm-starts.md](warm-starts.md) | Warm starts for every problem | Replaced by method.md and round-engine.md |
| [hard-inputs.md](hard-inputs.md) | Large and uncentered columns | Replaced by method.md and the dense block of round-engine.md |
| [regression.md](regression.md) | Collinear columns in regression tables | Replaced by the dense block of round-engine.md |
| [sentinels.md](sentinels.md) | Overlapping sentinel values | Replaced by the dense block of round-engine.md |
| [uncertified-fuzzed-jobs.md](uncertified-fuzzed-jobs.md) | Uncertified jobs of a warm-start fuzzer | Record |
| [warm-bound.md](warm-bound.md) | A warm start that is never much slower than a cold one | Current |
| [cold-rounds.md](cold-rounds.md) | Cold jobs that took too many rounds: large elastic nets, time-ordered rows, the end of L1 jobs | Current |

## Rounds and scheduling

| File | Subject | Status |
|---|---|---|
| [backup-passes.md](backup-passes.md) | Forecasts from progress, and backup tasks that take steps | Current, with the changes of tail.md |
| [tail.md](tail.md) | Races at the target size, a model with its costs, moves between jobs, and loads after a preemption | Current, with the changes of backup-budget.md |
| [backup-budget.md](backup-budget.md) | Why backup tasks fed themselves on 400 workers, a model with links, and their budget | Current |
| [few-workers.md](few-workers.md) | A slow worker among eight, and the cost of a backup task | Current |
| [slow-servers.md](slow-servers.md) | A server that delays the workers' pulls | Current |
| [evictions-in-long-rounds.md](evictions-in-long-rounds.md) | When cut-off, paused and congested workers lose their blocks | Current |
| [statistics-round.md](statistics-round.md) | The fixed costs of a refresh's statistics, and of the servers' steps | Current |
| [planning-cost.md](planning-cost.md) | The leader's work before a refresh | Current |
| [version-read-latency.md](version-read-latency.md) | The round trips of a version read, and the leader's stalls | Current |
| [tasks.md](tasks.md) | The deadline of an attempt, and backup tasks for a late worker's rows | Backup tasks for scans are current. Time limits: replaced by backup-passes.md |
| [shares.md](shares.md) | Shares, evictions, spare copies and which blocks move | Current, except for the early move (few-workers.md) and evictions (evictions-in-long-rounds.md) |
| [scheduling.md](scheduling.md) | Time limits, throughput estimates and stripes | Stripes are current; the rest is replaced by shares.md and tasks.md |
| [concurrent-jobs.md](concurrent-jobs.md) | Several jobs at once: state, admission, priorities and measurements | Current |
| [job-queue.md](job-queue.md) | Priorities and penalty selection | Priorities are replaced by concurrent-jobs.md; the rest is current |
| [round-overhead.md](round-overhead.md) | The fixed cost of a round | Current |
| [worker-loading.md](worker-loading.md) | Importing and loading with many threads | Replaced by import-pipeline.md and worker-cache.md |
| [stragglers.md](stragglers.md) | The first rules for slow workers | Replaced by scheduling.md, and then by shares.md and tasks.md |
| [memory-budget.md](memory-budget.md) | Where a node's memory goes, and one budget for jobs, operations and downloads | Current |

## Storage and consensus

| File | Subject | Status |
|---|---|---|
| [partial-partitions.md](partial-partitions.md) | Leaders and links that answer, but make no progress | Current |
| [online-backup.md](online-backup.md) | Backups of a running cluster, pruning without a lock, and a restore as one commit | Current |
| [backup-retention.md](backup-retention.md) | What a pruning may delete, the order of backups, and the cost of verification | Current |
| [blob-storage.md](blob-storage.md) | Pack files and hedged reads | Current. collection-at-the-limits.md extends its reserve |
| [collection-at-the-limits.md](collection-at-the-limits.md) | Collection on full servers and behind waiting operations, with its safety argument | Current |
| [reused-state.md](reused-state.md) | Owners and fallbacks of the state that jobs reuse, and the scope of errors | Current |
| [replica-limits.md](replica-limits.md) | Two limits of replication | Current |
| [one-durability-protocol.md](one-durability-protocol.md) | The witness protocol, for etcd and SQLite | Current |
| [root-register.md](root-register.md) | The root pointer on etcd and SQLite | Current for etcd. Durability with SQLite: replaced by one-durability-protocol.md |
| [five-voters.md](five-voters.md) | Five witnesses and etcd members | Current, but the ballots that it calls not built now exist |
| [cluster-identity.md](cluster-identity.md) | Refusing nodes of another cluster | Current |
| [stored-weights.md](stored-weights.md) | Stored weights, their migration and the audit | The format and the migration are current. Downloads: replaced by model-delivery.md. The audit: by feature-space.md and audit-at-scale.md |
| [refresh-import.md](refresh-import.md) | The import and the planning of a refresh, shared files, and the leader's stalls | Current |
| [import-fixed-costs.md](import-fixed-costs.md) | The timeline of a refresh's import, and its fixed costs | Current |
| [model-delivery.md](model-delivery.md) | How readers get a large model: stripes, kernels, and changes that servers compute on request | Current |
| [sparse-models.md](sparse-models.md) | A model in memory, its files, and the memory limits of nodes | Current, except for segments and the loader: model-delivery.md |
| [transport.md](transport.md) | Framing and TLS | Current |
| [protocol-version.md](protocol-version.md) | One protocol version, which refuses old programs | Current |
| [bulk-transfer.md](bulk-transfer.md) | Congested connections | Current |
| [security-limits.md](security-limits.md) | Security limits that remain | Current |

## Input and imports

| File | Subject | Status |
|---|---|---|
| [input.md](input.md) | Readers, blocks and the generator | Current, except for blocks (packed-blocks-format.md) and the hashing of cells (import-speed.md) |
| [table-input.md](table-input.md) | Keys of values, and column roles | Current for roles. Its keys are those of hashing versions before 4 |
| [frames-and-rows.md](frames-and-rows.md) | One conversion of frames, and the rule for absent keys | Current |
| [hashing-version-4.md](hashing-version-4.md) | Column types, and keys that never reinterpret text | Current |
| [hashing-trial.md](hashing-trial.md) | Hashing version 4 and the upgrade in hourly pipelines | Record. Two open finds are closed by changing-columns.md |
| [hashing-conformance.md](hashing-conformance.md) | Checking hashing version 4 from its page alone | Record |
| [selections.md](selections.md) | Extra labels, attributes and `--where` | Current |
| [selected-rows.md](selected-rows.md) | One evaluator, keys of attribute values, and listed values without rows | Current |
| [lake-tables.md](lake-tables.md) | Delta Lake and Iceberg tables, `import_table`, and imports of unchanged objects | Current, except for logs: lake-logs.md |
| [lake-logs.md](lake-logs.md) | Who interprets a lake table's log | Current |
| [user-trial-0.4.0.md](user-trial-0.4.0.md) | A new user's way from the tutorial to lake tables, DataFrames, backups and serving | Record |
| [event-time.md](event-time.md) | `--time-column`, `--window` and half-lives in hours | Current, except for stray times: window-moves.md, and parts: time-parts.md |
| [window-moves.md](window-moves.md) | A window moves only as far as later rows justify | Current |
| [time-parts.md](time-parts.md) | Times from named parts, and plausible epochs | Current |
| [changing-columns.md](changing-columns.md) | `--feature-columns`, and adding a column or a cross | Current |
| [feature-presence.md](feature-presence.md) | Which columns a job's rows have, and the cost of recording that | Current |
| [scale-trial.md](scale-trial.md) | Sparse models, the feature sketch and changing columns on running clusters | Record |
| [scoring-without-weights.md](scoring-without-weights.md) | The layout of a scored file | Current |
| [files-of-other-tools.md](files-of-other-tools.md) | Side files, and gaps of pyarrow's S3 client | Current |
| [repeated-walks.md](repeated-walks.md) | Listing directories while files move | Current |
| [import-decision.md](import-decision.md) | What an import adds, deletes and refuses | Current, except for paths: file-paths.md |
| [file-paths.md](file-paths.md) | One record and one lookup for the file of a partition | Current |
| [links-and-copies.md](links-and-copies.md) | When a name proves no correction | Current |
| [feature-sketch.md](feature-sketch.md) | Shards and admission from distinct features; the default modulus | Current |
| [row-identity.md](row-identity.md) | Equal files, prefixes and shared runs of rows | Current |
| [reordered-rows.md](reordered-rows.md) | Reruns in another order, repeated ends, Hive copies and other read options | Current |
| [import-pipeline.md](import-pipeline.md) | Dictionaries, the encoder, parts of files, small files, and erasure coding | Current |
| [import-speed.md](import-speed.md) | The kernels that split text, hash cells and sort rows | Current |
| [import-trial.md](import-trial.md) | The rules of an import in hourly pipelines | Record |
| [import-tests.md](import-tests.md) | The model test of imports, and the tests that it replaces | Current |
| [import.md](import.md) | One commit per import, identity, parser processes | One commit and the parser processes are current. Identity: replaced by import-decision.md and row-identity.md. Threads and large files: by import-pipeline.md |
| [stored-rows.md](stored-rows.md) | Replacing and deleting rows | Current for deleted rows on workers. Replacement: replaced by import-decision.md |
| [data-movement.md](data-movement.md) | Bytes moved by imports, reads and audits | Current, except for bytes per row, large files and the audit: import-pipeline.md, feature-space.md |
| [pipeline.md](pipeline.md) | The time from files to a model, outside the solver | Current, except for the load of rows: worker-cache.md |

## Interfaces

| File | Subject | Status |
|---|---|---|
| [client.md](client.md) | Failover, start-up and the estimators | Current, except for the audit: audit-at-scale.md |
| [local-cluster.md](local-cluster.md) | The launcher of a local cluster | Current |
| [containers.md](containers.md) | The image, its CPU target, and the Helm chart | Current |
| [container-limits.md](container-limits.md) | CPU quotas, a read-only kernel cache and fixed ports | Current |
| [monitoring.md](monitoring.md) | The read path, metrics and the dashboard | Current |
| [serving.md](serving.md) | `dualgap serve`, the Java scorer and ONNX | Current |
| [explain.md](explain.md) | Naming the largest weights from files | Current |
| [release-gates.md](release-gates.md) | Calibration bins and groups in `evaluate` | Current |
| [ordered-releases.md](ordered-releases.md) | Releases that respect a rollback | Current |
| [serving-trial.md](serving-trial.md) | Serving, protection and retention under faults | Record |
| [served-models.md](served-models.md) | Protection, retained weights, lineage and the log of changes | Current |

## Structure and tests

| File | Subject | Status |
|---|---|---|
| [source-layout.md](source-layout.md) | Packages by job, and the earlier names of modules and terms | Current |
| [source-size.md](source-size.md) | The search for dead and repeated code, and why 47,000 lines were missed | Record |
| [runtime-patches.md](runtime-patches.md) | Which patches of Python and Numba were removed, and why the others stay | Current |
| [simulator.md](simulator.md) | Simulating whole nodes | Current |
| [fault-tests.md](fault-tests.md) | Black-box fault tests | Current |
| [test-suite.md](test-suite.md) | The duration of `make test` | Current |
| [manual.md](manual.md) | The tutorial, the generated references and the list of known issues | Current |

## Measurements and reviews

| File | Subject | Status |
|---|---|---|
| [baseline.md](baseline.md) | The first working version, 76ed1a2 | Record |
| [peers.md](peers.md) | One machine, against other solvers | Record |
| [scale.md](scale.md) | Hundreds of machines, with the solver of 0.1.0 | Record |
| [worker-load.md](worker-load.md) | One worker's load on the row engine, and the ranked bottlenecks of a refresh | Record |
| [target-size.md](target-size.md) | The main job at the target size: each step beside its limit, its tail, and what the machines did | Current |
| [brief-size.md](brief-size.md) | The brief's size on 16 workers, with three losses | Current |
| [proxy-baselines.md](proxy-baselines.md) | The baselines of the two one-machine proxies, and how faults are scheduled | The method is current. Its figures are a record |
| [raw-log-generator.md](raw-log-generator.md) | Raw hourly logs, and the benchmark of the main job | Current |
| [performance-0.1.0.md](performance-0.1.0.md) | Performance of 0.1.0 | Record |
| [interfaces.md](interfaces.md) | A first use, and the cost of each feature | Record |
| [review.md](review.md) | Reviews of the code and its assumptions | Record |
| [safety-review.md](safety-review.md) | Safety faults of the first version | Record |
| [release.md](release.md) | Checks of 0.2.0 | Record |
| [release-0.4.0.md](release-0.4.0.md) | Fixtures, installation, earlier bugs and small inputs of 0.4.0 | Record |
| [promise_check_0.2.0.md](promise_check_0.2.0.md) | Independent check of the promises before 0.2.0 | Record |
| [promise_check_0.4.0.md](promise_check_0.4.0.md) | Independent check of the durability protocol before 0.4.0 | Record |
| [row-engine-check.md](row-engine-check.md) | Independent check of the row engine: arithmetic, rounds and portability | Record |
| [promise_check_rows_and_tasks.md](promise_check_rows_and_tasks.md) | Independent check of the row engine, the shares and the backup tasks | Record |
| [promise_check_concurrent_jobs.md](promise_check_concurrent_jobs.md) | Independent check of concurrent jobs, the one-pass certificate and backup passes | Record |
| [promise_check_release.md](promise_check_release.md) | Independent check of early downloads, backups, the audit and the scheduler before the release of 0.4.0 | Record |
| [certificate-check.md](certificate-check.md) | Independent check of the one-pass certificate, shard format 5, selections and the upgrade from 0.3.0 | Record |
| [event-time-trial.md](event-time-trial.md) | Independent trial of event time, the upgrade from 0.3.0 and files in parts | Record |
| [recorded-limits.md](recorded-limits.md) | Which limits of 0.2.0 are bugs | Record |
| [cost-of-0.3.0.md](cost-of-0.3.0.md) | What the corrections of 0.3.0 cost | Record |
| [cost-of-0.5.0.md](cost-of-0.5.0.md) | What the corrections of 0.5.0 cost | Record |
| [soak.md](soak.md) | 1,000 refreshes under enforced limits | Record |
| [manual-review.md](manual-review.md) | Verdicts on the manual's contradictions, caveats and refusals | Record |
| [test_review_after_0.4.0.md](test_review_after_0.4.0.md) | Independent review of the fault tests that changed after 0.4.0 | Record |
