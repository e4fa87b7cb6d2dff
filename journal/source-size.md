# The size of the source

The aim for 0.4.0 was to add its features without exceeding the 47,094 lines of 0.3.0. **It was missed:** `src/` had 68,112 lines at 9244b626,
before table formats and online backups were added. The guess was that the redesigns had left replaced mechanisms behind. They had not.

## Where the lines are

Growth from af96bf6f, which has today's packages and 47,510 lines, to a2dc6e4a, which has 68,373:

| Packages | Added lines | For |
|---|---|---|
| `solver`, `rows` | 7,478 | Packed blocks and their kernels, feature sets, shard format 5, the Newton step, the one-pass certificate |
| `coordinator`, `scheduling`, `training`, `worker` | 4,489 | Concurrent jobs, backup tasks, shares, selections |
| `formats`, `ingest` | 1,945 | Hashing kernels, parts of files, event time, extra columns |
| `model`, `client` | 2,423 | Sparse models and their delivery, serving, imports in parts |
| All others | 4,528 | |

## Searches

| Search | Finds |
|---|---|
| Definitions whose name `src/` never loads | One function that only a test used, and one alias |
| The same by mypy's types, which separates equal names of different classes | No more. The rest is the public API, callbacks of libraries, fields of old formats, and `decode_model` and `load_kernels`, 6 lines that tests and benchmarks share |
| Requests that nothing sends; optional arguments and fields that nothing passes | No request. A few arguments that tests pass |
| Branches for old programs, and readers of unreleased formats | None. Every mention of an earlier release is for its stored data, or for the `ModelReader` of 0.3.0 |
| Runs of 6 equal or equally shaped lines that 0.4.0 added: 57 pairs | Those in `src/` are imports, parameters, fields and the dispatch on a loss's code. Five pairs in tests now share a helper |
| Functions with similar syntax trees | Only short ones, such as two kernels that each list a row's entries |

Not tried: coverage of the whole suite, which could find branches that no caller reaches.

Removing 21,000 lines would therefore mean withdrawing features, or the kernels that the target size needs. Neither was done.
