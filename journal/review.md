# Review of the code and of its assumptions

A model that had written none of the code read all Python files of `src/` as they were at 02:00.
Code that was added later has not been reviewed.

## Faults found and fixed

"Reproduced" means that a test or command failed before the fix.

| Fault | Effect | Fix | Evidence |
|---|---|---|---|
| The gap was `max(0.0, NaN)`, and certification preceded the solver's check for finite values | A NaN model would be certified with gap 0 | `Evaluation.compute_bounds` raises | Unit test; no real input is known to reach it |
| A partition was identified by its bytes only | A recompressed file counted twice (gzip stores a time) | A second identity hashes the parsed rows | Reproduced, `test_duplicate_rows.py` |
| The identity includes the sampling rate | A file in two datasets with two rates counted twice | Refused | Reproduced, same file |
| A new leader listed only workers that it had heard from | `import --on-workers` could omit files, and `--replace` delete their partitions | Workers with an import directory register | The short list is reproduced, `test_node_registry.py` |
| An unserved request was only an `InvalidInputError` | Nodes exited when another role took a registered address | It is also an `UnavailableError` | Reproduced, `test_node_errors.py` |
| A handler's exception counted as transient | A job retried it forever | `InternalError`; five from one node without a commit fail the job | Reproduced for 5 handlers |
| One unreadable record aborted every storage scan | No blob was repaired, and no missing blob was reported | Repair continues, without deletions | Reproduced, `test_repair.py` |
| No memory check at submission | One feature index of 1e9 needs about 350 GB, on each server in turn | Refused below 200 B per feature | Measured 0.9 GB at 2M and 2.9 GB at 8M features; no server was exhausted |
| `GetVersion` also answers from the history | A version collected during an audit was a mismatch; a download retried HTTP 410 and exited 4 | Both raise `CollectedError` | Audit reproduced; download tested after the fix |
| Absent nodes, submission times and the version counters of estimator fits were kept forever | Growth of the leader's memory, the registrations and the root | Expiry after 24 h, or 10 min if drained; deletion | Nodes reproduced; counters tested after the fix |
| `evaluate` named no line for an unknown label | | Labels are checked while parsing | `test_models.py` |

Hashing the decompressed bytes was the other option for copies. It would decompress every file of a
sliding window at every import. The row hash costs less than the noise of a loaded machine: encoding
1M rows took 0.36, 0.37 and 0.43 CPU seconds with it, and 0.26, 0.45 and 0.41 without. A copy is
parsed each time it is offered, and its blobs become garbage.

## Assumptions about dependencies

| Assumption | Checked against | Result |
|---|---|---|
| etcd sends a transaction with a write in either branch through the log | `etcdserver/v3_server.go`, v3.4.23 | Holds |
| A value comparison fails for an absent key, and a version comparison sees 0 | `etcdserver/apply.go` | Holds |
| Revision compaction bounds the database | `v3compactor/revision.go`: every 5 minutes | Holds |
| etcd is configured by its flags alone | A run; `pkg/transport/transport.go` | **False.** `ETCD_NAME` is fatal, and peers use `HTTP_PROXY`. Such variables are removed |
| Numba can always cache | `core/caching.py`; reproduced | **False.** Without a writable directory the import raised. Now a warning |
| Numba's index names current code | The same; reproduced | **False.** The index is written first and file names are reused, so an interrupted write revived the previous release's code. Names now include the source digest; old files are not deleted |
| SQLite's WAL mode is safe with several writers | Third-party accounts of the WAL-reset bug (3.7.0 to 3.51.2; installed: 3.40.1) | **False in a rare race.** A file lock now covers commit and checkpoint. Not reproduced |
| pyarrow and lzma read concatenated streams and refuse truncated ones | 5 codecs, 4 truncations each | Holds |
| asyncio keeps only weak references to tasks | Reading each `create_task` | Every task has an owner. The uvloop source was not read |
| msgspec 0.19 suffices | Tests at the minimum versions | **False.** A decoded `memoryview` has the whole message's length, so every blob was acknowledged and then unreadable. Now 0.20 |
| aiohttp 3.10 suffices | The same | **False.** With 3.10.0 downloads got 403. Now 3.11 |
| SciPy 1.13 and scikit-learn 1.6 suffice | The same | One error message needs SciPy 1.14. 11 tests fail with scikit-learn 1.6 and pass with 1.8, which the `sklearn` extra now requires |

Seven of those 11 use scikit-learn's `l1_ratio` as a reference. The other four are its checks of
sample weights, whose failure under 1.6 was not diagnosed. With every minimum version as now stated
and scikit-learn 1.8, 1,188 tests pass on Python 3.11; the fault, simulator and browser tests were not run so.

## Leads that were not faults, or that remain

- A warm start on other class labels is correct: the sweep clips the duals and recomputes `v`.
  A test now changes the class of retained rows.
- A process that is paused inside an SQLite write still blocks commits. That is inherent in a
  store with locks; reads continue, and `docs/storage.md` says to use etcd.
- Reading found no unsound step in the certificate and no overflow of a limb. Of 101 extreme
  problems, none gave a bound that 120-digit arithmetic contradicted. Many did not certify in 100
  rounds, and some ended with an internal error. A Unix timestamp column kept a gap of 0.54 after
  1,500 rounds. These went to the solver's owner.
- One run of those problems used its 450 s after 39 of them; the same seeds then took 87 s. The
  cause is unknown. 913 consecutive small jobs showed no stall and no growth of descriptors, and
  the coordinator's memory went from 101 MB at job 200 to 104 MB at jobs 600 to 913.
- The memory check sees the machine's memory, not a container's limit.

## Structure

Now written once: task sets, the core count, allocator settings, hiding SciPy's BLAS, broken-pipe
handling, atomic file replacement, the comparison of feature specifications, the feature limit (it was
2^30 in one file and 2^31 - 1 in another), table output, the conversion of margins, and the tests'
virtual-time loop and disk. Two unused properties are gone. A list of every word in the names of `src/`
and `tests/` showed none that breaks the vocabulary rule; `run`, `close` and `call` remain single words.

Left as they are: three retry loops with different timing, the storage tests' own network and metadata
store, and `convert_to_csr` and `BlockCache.flush_writes`, which only tests call.
