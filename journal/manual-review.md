# Contradictions, caveats and refusals of the manual

A model tester listed the places where the manual of 0.4.0 contradicts itself, and the caveats under which a default can do harm. This is the verdict on each for 0.5.0.
"Run" means that it was tried on a cluster or has a new test. The other verdicts come from reading the code, the manual and the files in `bugs/`.

## Contradictions

| Subject | What was wrong | Verdict |
|---|---|---|
| Repeating a command after status 4 | The help of `train`, and `Client`'s docstring | A request applies at most once, but a repetition is a new command. Both now say so, and name the job id |
| Start order after a loss of etcd | The deployment page | It links the exception. Nodes that are all empty cannot tell a loss from a new cluster; that stays a known issue |
| SQLite's quorum | The storage page | It is all witnesses that are not lagging. Progress assumes every server, because each has the only copy of its blobs |
| A job without workers | Nothing | Run: it waits beyond 10 minutes, and certifies when one starts. The page adds the cases of a selection and of too few workers |
| A newer coordinator | Nothing | It changes no data, which is the promise. An upgrade stops all nodes first |
| HTTP clients after an upgrade | Nothing | Routes and fields stay. A new hashing version applies only to new datasets, and 503 was always to be retried |
| One server per 8 workers | The deployment page and the chart | Memory and disk decide the count. Both point to the sizing, and the chart's example has its 128 servers for 64 workers |
| One key for a value | Nothing | Strings that differ in spaces or Unicode form are different values. The hashing page says so |
| A file that moves during a listing | The product | Fixed before, except for a file that moves in each of five walks, a known issue |
| `--dry-run` uploads rows | Nothing | It commits nothing, and the uploads are collected. The manual has both |
| The AUC of a dataset | The manual had no error bound | It has one. The histogram counts a bin's pairs as ties |
| A repetition undoes a rollback | The product | Fixed before, by `promote --if-newer`. A repeated `pipeline.sh` still pins its own release again, which releases nothing |
| A drain that "ends" | The sentence | The node is forgotten, so no import needs it |
| The suffixes and statuses of `train` | Its help | Corrected |
| HTTP through the Service | The containers page | Weights are redirected to a server's pod. A proxy would send every model through a coordinator |
| The Service during an outage | The containers page | It has only ready pods, or a rolling update would fail requests. The page says how to reach the dashboard and the metrics |
| The order of `--keep-last` | Its help | A corrected file keeps its position, or an old hour would displace a newer one |
| Version numbers of a temporary model | The operations page | It names the exception, which a caller must request |
| Deleting the versions that hold rows | The backup page | It has the steps |
| A backup beside missing blobs | The backup page | It succeeds if its predecessor has them |
| Nodes added before a downgrade | The backup page | All of their directories must be emptied |

## Caveats

| Subject | Verdict |
|---|---|
| One replica with SQLite, and servers without zones | Stays. One machine has no second failure domain, and a node cannot discover its zone |
| Commits lost outside the fault model | Open, with expected-failure tests |
| A backup that shares a corrupt file | Fixed before: shared files are verified |
| Readers after a restore | They keep their model, because versions must not go backward. Run: a rule alerts on their gauge |
| Rows that count twice | Reordered copies are now refused. Short shared runs cannot be told from equal events; changed reruns are a known issue |
| Equal files count once; an object with the same size and time is not read | Stays. That makes an import repeatable, and `--append` overrides it |
| `--replace` and `dataset delete` delete | Stays, as that is their purpose. Empty inputs and short listings are now refused |
| Wrong times move a window | The rules were replaced. The remaining cases are known issues |
| `--replace` without `--window`, a half-life without a unit, times without a zone | Stay. The first keeps rows and equals a fresh import, and programs rely on the others |
| Integers are categories, and every column is a feature | Stays. No rule can tell a counter from an id. The import names the integer columns |
| A renamed feature column; a holdout's extra column | Fixed before: both are refused |
| Scoring other spellings | Java now refuses what Python does. Trimming or normalizing would change the predictions of stored models |
| Old hashing versions | Stay, because stored models must keep their predictions |
| Unprotected models; `latest` in a cold job; five versions for a rollback | Stay. A protected model cannot be trained, and readers follow `certified`. Run: a rule alerts if `serve` refuses most requests |
| `audit` defaults to `latest`; `evaluate` inherits no `--where`; status 3 keeps the earlier model | Stay. Each result names its version, and another default would silently change existing scripts |
| The tutorial's script | Fixed before: it promotes the validated number with `--if-newer` |
| Estimators only warn if uncertified | Stays, as scikit-learn's conventions require |
| Deleted rows in versions, backups and dictionaries | Stays. An audit and a restore need them. Frequent values in a shared dictionary remain a limit |
| No TLS on loopback; the node credential for `serve`; no encryption at rest | Unchanged. Each needs a new feature |
| `--memory-limit` is not enforced; the size of `.npz` | Only a container can enforce it. `.sparse` is small, and programs read `model.npz` |
| HTTP without `?revision=` or a job id | Stays. A server cannot tell a late or repeated request from a new one |
| Missed alerts | Run: stale hourly models and serving processes now alert. Models beyond 200 have an alert of their own |

## Refusals

| Refusal | Verdict | Remedy |
|---|---|---|
| A new column without `--feature-columns` | Stays: it may be a later outcome, or a renamed feature | Run: one import with `--ignore-columns`, and later ones need nothing |
| A pause of over 7 days | Removed before | |
| A rotation during the read | Stays: rows would be omitted | Repeat the import |
| A file that is gone under `--on-workers --replace` | Stays: the partition may be the only copy | `--missing` |
| An absent, undrained worker with local files | Stays: its rows would be omitted | Drain it |
| A job across datasets with other columns | Run: accepted if their times are disjoint. Otherwise rows could count twice | `accept-overlap` |
| A holdout with an untrained column | Stays: it would get colliding weights | Run: evaluate the files |
| A holdout that has inferred another type | Stays: its stored keys differ | Run: a new dataset with `--string-columns`, or evaluate the files |
| A third label in an expired row | Needless, and [open](bugs/bug-expired-third-label-refuses-a-job.md) | Correct the file |
| A prefix of two diverging partitions | Run: after `--append` of both, it counts once | |
| A `Total` row at the end of a chunk inside a file | Stays: it needs numbers in all other cells and no second `Total`, as a subtotal has | Move or remove the row |
| pandas ids with nulls | Stays: floats have lost their digits | `dtype_backend="pyarrow"` |
| The directory of a catalog's Iceberg table | Stays: its newest metadata may be uncommitted | Name the metadata file or the snapshot |
| Equality deletes | Stays: deleted rows would be trained | Rewrite the table's data files |
| Two files of parquet-testing | Stays: pyarrow returns none of their rows | |

## Figures

`nonzero_count` includes expired rows that are still stored, and the `bytes_sent` of concurrent jobs is divided by their rows. Partitions count no nonzeros by interval, and nodes no bytes by job.
Both are unchanged, and the manual defines them so.
