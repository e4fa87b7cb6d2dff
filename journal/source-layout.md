# Packages by job, and technical names

## Problem

At 5937996 `client`, `coordinator` and `data` each had over 30 modules side by side. `data` held file formats, the block codec, the model,
scoring and the generator. `protocol` mixed the catalog with the messages of a round, and `node` mixed registration with stored duals and
audits. Six modules for the data of earlier releases were outside `legacy`. Several central terms were metaphors, and `holder` had four meanings.

## Decision

One mechanical commit moved the modules and renamed the terms, with no change of behaviour and no module that forwards an old name.
`docs/architecture.md` has the layout. The encoded schema of every Struct (tags, field names, order, types and defaults) was compared before
and after. A renamed field keeps its encoded name through `msgspec.field(name=...)`, and files on disk keep theirs, such as `marks/mark-0`.

| Option | Result |
|---|---|
| Calling the remaining `protocol` package `catalog` | Rejected. `examples/run_state.py` of 0.3.0 imports `protocol.records` and `protocol.duplicates` |
| A package for the estimators | Rejected. The pickle of a fitted estimator names `client.estimators` |
| `migrations` as one layer | Impossible without a redesign: scoring needs the old spellings, whereas the conversion of weights needs a leader's term. Its modules are in separate layers. `formats` and `migrations.hashing` share one, because the old hash functions read table columns |
| `committed_pointer` for `mark` | Rejected. A witness stores a whole record, which may be only a vote |
| Renaming every `share` and `shared` | Rejected. The scheduler's proportional shares, and the `shared` and `private` data of a pass's threads, are standard terms, as is a `lagging` replica |
| Replacing words wherever they occur | Wrong for `pytest.mark`, byte order marks, binomial trials and the verbs. Each one-word rule was limited to the modules that have that meaning |

## Terms

Older journal files use the left column.

| Before | After |
|---|---|
| stamp; horizon | `write_sequence`; `gc_watermark` |
| mark, high-water mark; marked | `witness_record`; `acknowledged` |
| holder | `replica` of a blob, `owner` of the lease, `caching_worker` of a block |
| `shared`, the vector v; `is_shared` in kernels | `dual_aggregate`; `is_cross_thread` |
| `*_share`; a share of an audit | `*_fraction`; `split` |
| withheld; resignation; trial of a worker | `unpublished`; `step_down`; `probe` |

## Modules

Scripts that import internal modules most likely use these. `git log --follow` finds the others. `errors`, `client.client`, `client.jobs`,
`client.reader`, `protocol.api`, `protocol.records` and the modules of `cluster`, `solver` and `storage` did not move.

| Before | After |
|---|---|
| `data.rows` | `rows.sparse_rows` |
| `data.{blocks, byte_planes, matrices, normalization, summary}` | `rows.*` |
| `data.readers`, `data.formats.{libsvm, npz, parquet}` | `formats.*` |
| `data.formats.delimited`; `data.formats.{cells, hashing}` | `formats.csv.delimited`; `formats.tables.*` |
| `data.{limits, specification}` | `schema.*` |
| `data.{listing, locations}` | `files.*` |
| `data.{metrics, model_file, objective}` | `model.*` |
| `data.scoring`; `data.tables`; `data.{evaluation, row_scoring}` | `scoring.file_scoring`; `scoring.table_scoring`; `scoring.*` |
| `data.{generator, writers}` | `synthetic.*` |
| `concurrency`, `kernels`, `tasks`, `data.parallel`, `node.retries` | `runtime.*` |
| `protocol.{manifest, memory, messages, planning}` | `training.*` |
| `node.{committed_state, duals, stored_models}` | `checkpoints.*` |
| `client.connection`; `client.imports`; `client.{audits, downloads}` | `client.session.*`; `client.datasets.*`; `client.models.*` |
| `legacy.{objective, versions}` | `migrations.solver_state.*` |
