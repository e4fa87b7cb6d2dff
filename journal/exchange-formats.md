# Formats around the row engine: shards, payloads, duals and certificates

This is the design as it was before any of it was built. "Today" means 9c1aceed, and the table names the files that supersede its parts.

| Section | Part | Status | Superseded by |
|---|---|---|---|
| 1 to 3 | Stripes, rounded scales and limits, format 5 and the step | Built with changes | [shard-state.md](shard-state.md) |
| 1, 2 | Feature sets, `OpenAttempt` and the payloads | Built with changes | [feature-sets.md](feature-sets.md) |
| 1 | Temporary numberings | Built with changes | [feature-space.md](feature-space.md) |
| 3 | The headroom and the rescaling of decayed weights | Built with changes | [event-time.md](event-time.md) |
| 3 | A warm start that keeps its weights in an hour with many positives | Built without `CONSTANT_LOSS_SUM` | [docs/algorithm.md](../docs/algorithm.md#notation) |
| 4 | Labels and selections | Built without the fields of `Plan` | [selections.md](selections.md) |
| 4 | Tasks | Built without `block_sums`. Backup tasks also take steps | [tasks.md](tasks.md) |
| 5 | The certificate from one pass | Built with other probes | [one-pass-certificate.md](one-pass-certificate.md) |
| 5 | Changes for readers | Built without `WeightChanges`: servers compute them on request | [model-delivery.md](model-delivery.md) |
| 5, 6 | The Newton shift, and one list of frequent features per job | Built | [newton-step.md](newton-step.md) |
| 5 | Concurrent jobs | Built by plan digest, without `job_id` and `CloseJob` | [concurrent-jobs.md](concurrent-jobs.md) |
| 6 | One module per loss | Built | `solver/losses/` |
| 6 | The engine's interface | Built with other names, and without `evaluate_unvisited_rows` | `solver/local/` |
| Budget | The estimates | Measured | [target-size.md](target-size.md) |

This specifies what leaves a worker or is stored per job. `packed-blocks-format.md` specifies the row engine's blocks,
numbering and records. [exchange-measurements.md](exchange-measurements.md) has the figures and the rejected options. A part that no prototype ran is marked *untried*.

The target is 8.4e9 rows and 2^30 features on 64 workers and 128 servers, where a worker touches 25% of the features.

| Bytes per touched feature | Today | Decided |
|---|---|---|
| Model, per round | 4.1 | 0.57 to 0.77; 1.3 for a worker without the previous model |
| Update, per round | 0.99 | 0.67 |
| Column scales, per job | 13.2 | 1.04; 0.53 in a refresh |
| Statistics of a cold start | 7.7 | 3.2, with the feature set |
| Feature set | In every update | 0.41 once; 0.03 for a change of 2% |

## Notation

- `sequence(x)` is today's `encode_integers`: a little-endian uint64 count, then one zstd frame of zigzag varints. The first varint is a shift, and
  the others are the values shifted right by it. A writer may choose any shift that loses no bit. **No new integer encoding is added.**
- `indices(x)` is the `sequence` of the differences of ascending values, the first from 0.
- A digest is that of `compute_digest`. Raw arrays are little-endian. `[a, b]` is a msgpack array. Messages are Structs with the fields in the given order.

## 1. Shards and feature sets

**A shard has stripes of 1,024 adjacent features.** With `b = Problem.stripe_bits` and `S` shards:

    shard(j) = (j >> b) % S        position(j) = ((j >> b) // S) << b | (j & (2^b - 1))

New plans have `b = 10`, and the default 0 is today's layout. The number of shards is chosen as today. A stripe is one run of a worker's records,
and needs no boundaries that could become unbalanced. `WeightIndex.stripe_bits`, with the default 0, tells a reader the order of its parts.

A **feature set** has a worker's ascending positions in one shard, and the subset that has valued entries. It may include features that
have no row on the worker, and no column in the shard. Its digest covers the uint32 array `[len(positions), *positions, *valued_positions]`.

    Announcement(parent: Digest | None, positions: bytes, valued_positions: bytes)

Both arrays are the `indices` of the symmetric difference from the set `parent`, or of the whole set. Every pull and push has `set_digest`, and the first
one after a change also has an `Announcement`, so that no call is added. A server verifies the digest. If it lacks the set or its parent, it raises
`UnknownFeatureSetError`, and the worker repeats the call with the whole set.

Sets are a cache that belongs to no job, and are never stored. A staged update keeps its set alive. A server also caches the uint32 ranks of a set in a
shard's columns, which takes 540 MB at the target. It finds them in a rank bitmap of the columns, or by binary search if those are under 1/64 of the positions.
A merge would cost every worker the whole shard.

**Other blocks use a temporary set**, with a temporary numbering on the worker. This one mechanism has three uses:

| Use | The worker |
|---|---|
| Finishing a slow worker's blocks | Pulls weights and scales for their set, and scans them. Its own set and model do not change |
| The statistics of a refresh | Pulls the starting weights for the added blocks, and pushes the sums of added and retired ones |
| Receiving blocks | Pulls the features that it lacks, for the model that it has or is about to get, and merges them. Its next call announces the change |

**The leader no longer sends every worker the list of shard states**, which would be 232 MB per round for 1,000 workers. It sends each server
`OpenAttempt(job_id, attempt_id, shards: tuple[ShardReference, ...])` with that server's shards, together with the workers' requests, and again when a
shard moves. A pull or push that arrives earlier waits for it. In `RunAttempt`, `shards` becomes:

    server_addresses: tuple[str, ...]
    server_indices: bytes     # The sequence of each shard's index in server_addresses.
    model_digest: Digest      # Of the shards' MODEL and COLUMNS digests, concatenated in order. Empty for an initial state.

A worker uses a prefetched model only if its replies give that digest. Otherwise it pulls the base, so an uncommitted model is still never used.

## 2. Payloads

Every array has one element for each position of the set, in that order, including zeros.

    PullModel(job_id, attempt_id, shard_index, is_next: bool, set_digest, announcement: Announcement | None,
              known_model: Digest | None, known_columns: Digest | None, has_drifts: bool, timeout: float)
    ModelSelection(model: Digest, columns: Digest, proximal: ProximalParameters, is_relative: bool,
                   weights: bytes, drifts: bytes, checksum: Digest, scales: ScaleCodes | None)
    ScaleCodes(is_relative: bool, square_bias: int, squares: bytes, mean_bias: int, means: bytes)

This replaces `PullParts`. With `is_next` it is today's prefetch, which waits for the attempt's step. `known_model` and `known_columns` name the parts whose
values the worker has for the whole set. A reply is relative only if they are those of the state from which the step derived this one, and the
server still has the differences in memory. So a missed round, a moved shard or an evicted cache costs only bytes.

| Field | Content |
|---|---|
| `weights` | The `sequence` of the grid indices. If relative, each is less `convert_to_grid(known weight, new weight_spacing)`. Empty if `model` is `known_model` |
| `drifts` | The `sequence` of the grid indices. Empty without `has_drifts`, which scans omit |
| `checksum` | The digest of the lowest byte of each absolute weight index. After a mismatch the worker pulls again without known parts, so an error cannot accumulate |
| `scales` | None if `columns` is `known_columns`. `squares` and `means` are the `sequence` of the codes of `S_j` and `M_j`, less the bias, or if relative less the known codes |

The code of a float32 with the bits `x` is `(x >> 20) + ((x & 0xFFFFF) << 11)`, and a bias is the shard's median code. A position without a column has the
code 0, and 0 in `weights` and `drifts`. Its weight is 0.

**`S_j` is rounded up to `Problem.scale_bits = 3` mantissa bits if it is below `256 * M_j` times the mean row weight.** Most codes then take one byte and index a table of
`compute_column`, on workers and on servers. Rounding up keeps `sum_k S_kj / S_j <= 1`. Frequent columns must stay exact, or the workers' slopes do not cancel.

    PushUpdate(job_id, attempt_id, shard_index, worker_id, task_index: int, set_digest, announcement: Announcement | None, payload: bytes)

The payload is an array of one `sequence` for each limb of `fixed_point.py`: first the binary limbs over the positions, then the valued limbs over the valued
positions. A pass has 1 and 2 limbs, and the statistics 3 and 9. Both are changes of the sums, so a refresh sends only its two hours. A nonzero element of
a pass's update without a column is an error. `SumUpdates` lists pairs of `worker_id` and `task_index`.

**The class sums use rounded limits.** A row's upper and lower limit are truncated to `Problem.limit_bits = 4` significant bits in the statistics, in `S_kj`, and as the
end points of a `DualRepair`. The duals keep their exact limits. A truncated limit is feasible and its column sums are exact, so the certificate's
argument is unchanged, except that `bound_norms` multiplies `S_j` by `1 + 2^(1 - limit_bits)`. Row weights of 1 give the same sums as today.

A starting dual must be clipped to a multiple of the quantum, as a step is. Otherwise one row removes the shift of every payload that it touches (*untried*).

## 3. The shard's state and step

The sums stay exact integers in three binary and nine valued limbs. **Format 5** keeps the five parts:

| Part | Content | Bytes per column |
|---|---|---|
| `MODEL` | `[proximal, digest of the int64 weight indices, sequence(drift indices)]`. A new host divides `WEIGHTS` by the spacings, and verifies that digest | 0.3 |
| `COLUMNS` | `[indices(positions), square_bias, squares, mean_bias, means]` | About 1, per job |
| `WEIGHTS` | Unchanged, because release 0.3.0 reads it | 1.06 |
| `LIMITS` | The encoding is unchanged | 2.5, per job |
| `DUALS` | Unchanged, with `format_version = 5`. Each anchor word is `(word + 8) & 0xFFF0`, which keeps `Problem.anchor_bits = 3` mantissa bits | 3.9 |

The step is three fused kernels over chunks of 512 columns, with the table of constants: reduce, step and summary. They give the bits of today's functions,
so one implementation replays old and new versions. `z` is kept from the reduction. Each column gets one uint32 with its two one-byte varints and its
checksum byte, so that a worker's selection is one gather. An update is added while its varints are read.

**Decay.** Partitions keep their weight scales, and new ones get larger scales, as today. When the sums would overflow, the refresh computes the statistics of all rows again,
and keeps the weights and the duals. That path exists, and still certifies in one pass. Three changes of policy need no format (*untried*):

- With a half-life, `limit_scale` has a headroom of 32 instead of 4. The weights grow 25-fold in two weeks, so no refresh in them computes all statistics.
- Such a refresh divides the weight scales by a power of two, which becomes a factor of `inherited_dual_factor`. `MAX_WEIGHT_SCALE`, which discards the duals, is deleted.
- A warm start discards its weights only if their loss exceeds 1.5 times the constant model's **on the same rows**, a new row sum `CONSTANT_LOSS_SUM`. Today's comparison with the
  whole window made 8 of 336 refreshes start from zero weights.

## 4. Duals and tasks

**The stored duals do not change**: chains of blobs with chunks of whole blocks, in file order. A converted block keeps its key and its row order,
so old duals need no conversion. A new owner reads only the chunks of its blocks.

Selections were built without these fields: see [selections.md](selections.md). As first decided, `Plan` gains `label_column: str | None = None` and `conditions: tuple[tuple[str, tuple[str, ...]], ...] = ()`, sorted by column and by value. With both
defaults, a block's **dual key** is its block key. Otherwise it is the `xxh3_64` of `f"{block_key}/{digest}"`, where `digest` is that of
`msgspec.json.encode([label_column, conditions])`. A block then has duals only for its selected rows, whose count `DualChunk.row_counts` states.
Rows are cached by block key, and duals by dual key and state. A warm start with another label or selection finds no equal key, and inherits only the weights.

**Tasks are built**, with the simpler rules of [tasks.md](tasks.md), and without `block_sums`. As first decided, a **task** is some whole blocks on one worker in one attempt. `RunAttempt` is task 0, and the leader adds others during the attempt:

    RunTask(job_id, attempt_id, task_index, blocks: tuple[Block, ...], groups: tuple[DualGroup, ...], time_limit_seconds: float)

It computes statistics in a statistics attempt, and otherwise evaluates. **Only a block's owner takes steps**, because a second worker would count its fraction of `S_j` twice.
`WorkerResult` gains `task_index`. These rules apply one result per block:

| Result | Rule |
|---|---|
| Statistics | The update and the duals of a task are included together or not at all. The leader includes a result only if its completed blocks are disjoint from those included so far |
| Pass | Included as today, also if it is partial. It has one total of the row sums, which counts only if it covers all its rows. A slightly late worker first evaluates the rows that it has not visited |
| Evaluation | `WorkerReport.block_sums` has a float64 row for each completed block: the row sums, then the probe sums. A row counts unless its owner's total or an earlier row does |

The row sums describe the base. The probe sums describe the next duals, so they come from the owner if its pass is included, and otherwise from an evaluation.

## 5. Manifests and versions

### A certificate from one pass

| Commit | Duals | Weights |
|---|---|---|
| `M1`, the statistics | `alpha1`: the inherited ones, and those of the added rows | `w1`, a diagonal Newton step from the starting weights |
| `M2`, the pass that evaluates `w1` | `alpha2` | `w2`, which nobody has evaluated |

The root swap that commits `M2` publishes `w1` with the gap `P(w1) - D(alpha2)`, and ends the job, if that gap meets the target. Otherwise `w2` is evaluated or trained as today.
Every round can end a job in this way, so a cold job also loses its last evaluation.

**The Newton step** is `ShardStep.start_hessian_fraction = f`, with the default 0 for none. For the sparse columns it is `solve_columns` with `step.proximal`, but `rho_scale = 0` and
`hessian_fraction = f`, at the anchor `create_anchor(starting weights)`. The result is rounded to the grid, and becomes the anchor. `M1` thus has the duals and the starting weights that reproduce `w1`, and
promise 1 holds. Use 1.5 for a warm logistic job without L1. Other objectives, and a change of the penalty, are *untried*.

**The conjugate sum.** The repair of `alpha2` is known only after the pass. So `StepParameters.probes` lists some `DualRepair`s, and a worker sums `DUAL_SUM` and `DUAL_MAGNITUDE` of its new
duals at each, over all its rows, into `WorkerReport.probe_sums`. A classification has the probes `(1, 0, 0)`, `(1 - d, d, 0)` and `(1 - d, 0, d)`, with `d = 2^-8`.
The sum is concave and at least 0 at `alpha = 0`. For an intercept repair by the fraction `s <= d` toward the probe `k`, and the second repair's scale `t`:

    DUAL_SUM >= t * (sum_0 + (s / d) * (sum_k - sum_0))

`compute_bounds` takes that value, the larger magnitude, and the column summary of `M2`. With `s > d` there is no such bound. Squared loss has the probes `(1, 0, 0)` and `(1, +-d, 0)`,
with a `d` that follows its last repair (*untried*).

**Calibration needs no evaluation.** Most refreshes exceed its limit of 0.4%, and would evaluate all rows again. The logistic loss has `loss''(m + e) <= loss''(m) * exp(|e|)`, so changing the intercept by `e` adds at most

    e * GRADIENT_SUM + e^2 * exp(|e|) * CURVATURE_SUM / 2

to the loss. That is negative for the Newton step. The rounding errors of both sums add `|e| * (loss_error + row_error + summation_error * weight_sum)`, in the terms of `compute_bounds` (*untried*).
The published manifest is `M1` with `e` in its step's `intercept_change`, and the dense state that follows. So an audit replays the whole step. Above `|e| = 0.1`, today's `CALIBRATE` step remains.

| Field of `Version` | Meaning |
|---|---|
| `manifest`, `weights` | The calibrated `M1`, and its weights |
| `dual_manifest` | As today, the manifest with the best dual bound. It can now be later than `manifest` |
| `next_manifest: Digest \| None = None` | `M2`. It is retained with the version. A warm start continues its duals, sums and weights, which are better than `w1` and are in the nodes' memory |
| `weight_changes: Digest \| None = None` | See below |

`audit` already recomputes both manifests. If `next_manifest` is set, it requires that `primal` is at least the recomputed value, that `dual` is at most the recomputed value, and that `gap` is their difference.
Other versions still require equal values.

**Changes for readers** were built otherwise, without a stored record: see [model-delivery.md](model-delivery.md). As first decided, `WeightChanges(base: Digest, parts: tuple[Digest, ...], checksums: tuple[Digest, ...])` is a blob with the tag `weights`. `base` is the `WeightIndex` of the model's previous certified
version, which it does not retain. Each part has the format of a weights part, with `new - old` as its values. Each checksum covers the float64 nonzero weights of the new part.
Servers write them during the pass. They are omitted if the shards differ, or if any `old + (new - old)` is inexact. A reader that lacks `base`, or finds a mismatch, reads the whole parts.

### The Newton shift on frequent features

    ShardStep.shift: WeightShift | None = None
    WeightShift(features: bytes, sparse: bytes, dense: bytes)      # Ascending uint32; float64 for each; float64 for each dense column.

The values are the new solutions `u`, not differences, so that zeros are exact. After `move_anchor` and before rounding, a shard adds `u - z` to `CENTER` and `AVERAGE`, and sets `SOLUTION` to `u`.
`CENTER` becomes 0 if `u` is 0 and `z` is not. The dense block does the same. An audit replays these additions from the manifest, and never the leader's LAPACK calls; any shift is valid, like any anchor.
`SumUpdates` gains `features`, for which its reply has `z` and `v` as float64 and the scales. The Gram matrix stays in the leader's memory, and a new leader measures it again. This record is *untried*.

### Concurrent jobs

No stored record needs a change: a manifest has no state of another job, and `get_job_at` makes each transition conditional on its own job's head, so one root swap can apply several.
Several jobs may be `running`. `Job` gains `queued_seconds: float = 0.0`.

Every message of a round begins with `job_id`. Nodes keep the highest attempt id for each job, and the highest epoch for all, so that jobs do not fence each other.
`CloseJob(job_id, attempt_id)` releases a job's staged updates and results. Rows, feature sets, shard states and duals are cached by digest or key, and stay while there is room.

## 6. The interface between the engine and the solver

**One module per loss** defines everything that depends on it. Kernels reach it through one dispatch on the loss's code, and no other module tests a loss's name or `class_labels`.

| Part | Members |
|---|---|
| Inline kernels, for a row of weight 1 | Today's `compute_loss`, `compute_derivatives`, `compute_dual_term`, `compute_dual_limits`, `compute_dual_slack`, `compute_matching_margin`, `compute_coordinate_step` and `estimate_rounding_residual`. `bound_term_errors` has the branch of `add_row_sums` |
| `LossDefinition` | `has_classes`, `row_error`, the tuning constants, `fit_constant_model`, `bound_duals`, `choose_intercept_repair`, `list_probes`, `bound_intercept_change` |

The engine knows no payload or message. The solver knows no tile or record. Arrays between them cover one shard, in the order of its set, and are not kept.

| The engine provides, for each of its numberings | Result |
|---|---|
| `list_positions(layout, shard)` | Both arrays of the set, and a generation that changes with them |
| `set_model(shard, constants, constant_rows, weight_indices, drift_indices, last_changes)` | `constants` is the table of `compute_column`, and `constant_rows` indexes it |
| `get_weights(shard)` | The exact weights of the last `set_model`, also after a pass. Statistics overwrite them, so the next pull for that numbering has no known model |
| `get_limbs(shard)` | The int64 limbs of the last pass or statistics |
| `run_pass(settings, blocks, duals, clock)` | The new duals, the row sums, the measures, the dense sums and the fraction of the slopes |
| `evaluate_unvisited_rows(clock)` | Completes the row sums of that pass |
| `evaluate_blocks(...)`, `add_statistics(...)` | The completed blocks, and row sums for each |
| `sum_dual_terms(blocks, duals, probes)` | Sums for each block. It reads labels, weights and offsets, but no feature |

The solver keeps about 2 bytes per feature on a worker: the encoded scales, drifts and last update.

**Error feedback** keeps its matrices in the leader's memory, by group of blocks, and divides them when blocks move. Only `ShardStep.pending` is stored, for audits, and it lists its features.
A worker gets `StepParameters.drift_shifts`, which the solver adds to the drifts before `set_model`, and returns `WorkerReport.frequent_sums`.
Stripes change one thing: **the frequent features must be one list for the job**, not a quota per shard, because sorted ids put them all in one stripe. When the statistics complete, each shard
offers its 1,024 largest `S_j / M_j`. The leader keeps the largest, with ties by feature, and sends them as the uint32 `StepParameters.frequent_features`. The Newton shift uses the same list.

## Versions and migration

| Format | Version | Earlier data |
|---|---|---|
| Shard state | 4 to 5 | `migrations` decodes the `MODEL` and `COLUMNS` of format 4, for audits |
| `Plan.record_version` | 2 to 3 | `stripe_bits`, `limit_bits`, `scale_bits` and `anchor_bits` default to 0, 53, 23 and 7, which is the old arithmetic |
| `Manifest.format_version` | 2 to 3 | New fields have defaults. `find_manifest` must keep accepting 2, although it now compares with `MANIFEST_VERSION` |
| `Root`, with `Job` and `Version`; `PROTOCOL_VERSION` | 3, already raised for 0.4.0 | New fields have defaults |
| Duals; weights and their index | Unchanged | |

An old version is never rewritten. A warm start from one has a new plan with `keeps_sums` false, so it keeps the weights and the duals, and computes the statistics once. An active old job does
the same through `recompute_job_sums`. So only audits meet `stripe_bits = 0`, where the auditor may divide its sums among the shards slowly.

## Budget

These are estimates in seconds, from the measured bytes and core times, **with no overlap** of computing and sending. On one worker of the target, the engine's prototype takes 480 core-ns per row
for a pass, 340 for an evaluation, 120 for a numbering and 25 to extend one. Its statistics are estimated at 550, and also give `S_kj`.
A refresh must update `S_kj` from its added and retired blocks, because a scan of all rows takes 5 s. A worker sends 230 MB/s, and a server 140 MB/s in both directions together.

| A round | Seconds |
|---|---|
| Select, send and apply the model | 1.7 |
| Pass; probes | 7.9; 0.3 |
| Encode, send and add the update; store the duals | 1.1; 1.0 |
| Finish the blocks of 5% slow workers, from cached copies | 0.8 |
| Step; store the shards; commit | 0.3; 1.9; 0.2 |
| **Total** | **15.2** |

| | Cold start | Refresh |
|---|---|---|
| Import, and the move of the window | 100 | 12; its roofline is 1.3 |
| Numbering | 2.0 | During the statistics |
| Statistics, with their commit | 17 | 3.9 |
| Scales and sets | 1.5 | 1.1 |
| Rounds | 7 x 15.2; the miniature took 5 | 15.2, and 0.7 to prefetch `w2` |
| 100 readers with 4 cores each | 9 | 3.3 |
| **Total** | **236, against 300** | **36.2, against 30** |

A refresh needs 24.2 s after its import, so it meets 30 s only if the import and the move take 5.8 s. A fallback to an evaluation adds about 7 s, and computing all statistics about 17 s.
Two reserves need no stored format. Sending each shard while the next is encoded hides about 1.7 s. Starting the pass on a prefetched model, before its commit, hides the 2.5 s of storing `M1`.
A refresh takes about 660 core-ns per row, which is 11% of a cold start with 7 rounds, and 13% with 5.

From 100 to 1,000 workers, the touched features grow 1.75-fold. A server's CPU time then grows 2.1-fold, its bytes 1.4-fold, and the time of both together 1.6-fold.
The leader's requests grow from 0.9 to 3.4 MB, plus 16 KB per worker for error feedback. Its whole time was not measured, and its work per report remains linear.

## Work packages

Package 0 lands first. The others own disjoint files, and none needs the new engine: until it lands, `solver/local` provides the interface of section 6. Paths are below `src/dualgap`.

| | Package | Files | After |
|---|---|---|---|
| 0 | All new fields with their defaults, the versions, and one class for the layout of shards | `solver/{problem, parameters}.py`, `solver/layout.py`, `training/{manifest, messages}.py`, `protocol/records.py`, `storage/weights.py` | |
| 1 | Format 5, stripes, rounded scales, the fused step, and its replay of `start_hessian_fraction` and `shift` | `solver/shard/`, `solver/method/{anchor, columns, column_sums, frequent_columns}.py`, `solver/certificate/audit.py`, `migrations/solver_state/`, `checkpoints/committed_state.py` | 0. Stripes are enabled after 8 reads them |
| 2 | Feature sets, selections, updates and `OpenAttempt` | `solver/exchange/`, `solver/method/model_payloads.py`, `solver/local/model.py`, `server/{shard_host, staged_updates}.py`, `worker/shard_exchange.py`, `coordinator/jobs/shard_pool.py` | 0 |
| 3 | One definition per loss; rounded limits; probe sums; `CONSTANT_LOSS_SUM` | `solver/losses/`, `solver/certificate/{bounds, row_sums}.py`, `solver/constant_model.py`; the engine's owner makes the calls in its kernels | 0 |
| 4 | The certificate from one pass, calibration, `next_manifest`, the audit's comparison | `solver/steps.py`, `training/evaluation.py`, `coordinator/jobs/{job_runner, job_planning}.py`, `coordinator/state/references.py`, `protocol/transitions.py`, `client/models/audits.py` | 3; 1 for the Newton step |
| 5 | Tasks, and block moves with temporary sets | `training/attempt.py`, `coordinator/jobs/{attempt_runner, worker_pool}.py`, `worker/job.py`, `scheduling/` | 0; 2 and the engine for temporary sets |
| 6 | Concurrent jobs | `coordinator/jobs/job_queue.py`, `coordinator/state/root_writer.py`, `worker/node.py`, `server/node.py`, `training/memory.py`, `coordinator/web/` | 0 |
| 7 | The job's frequent features, and the Newton shift | `solver/{feedback, newton}.py`, `solver/controller/`, `solver/dense/` | 0 in process; 1 and 4 on a cluster |
| 8 | Dual keys, rescaling, and readers: stripes and `WeightChanges` | `checkpoints/{duals, stored_models}.py`, `training/{planning, block_table}.py`, `model/sparse_weights.py`, `client/reader.py` | 0 |

The critical path of a refresh is 0, 3 and 4, with 1 and 2 beside it. Packages 1 and 3 must run `benchmarks.hard_inputs`, on which no rounding of this file was tried.
Each number of bits is a field of `Problem`, so a plan can choose the old precision without another format.
