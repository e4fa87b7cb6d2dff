# Trial of serving, protection and retention

An independent check of `dualgap serve`, the Java scorer, ONNX export and [served models](served-models.md), at 871fe4b. It used real processes on one
loaded machine: SQLite, 2 coordinators, 2 servers and 2 workers. The reference was `predict_files` on Parquet, with the version that each response reported.
Rows had ids at both ends of int64 and uint64, timestamps, UUIDs, lists, maps, structs, lists of structs, crosses and an offset, and were sent as JSON.

## What held

| Promise | Result |
|---|---|
| `serve` predicts as `predict` | At most 7e-16 apart on 300 rows, for all three losses, 2^28 features, and hashing versions 2 and 3. A row alone equals the row in a batch, bit for bit |
| Java predicts as `predict` | At most 7e-16 apart for all three losses and 2^28 features. Hashing versions 2 and 3 are refused |
| ONNX predicts from indices | At most 8e-15 apart for the same models, on 2,000 rows with offsets up to 40. Its sigmoid is exact only in absolute terms: the relative error reaches 1 for the smallest probabilities |
| Serving continues, and versions never go backward | 3,530 requests of 40 rows and 2,364 Java predictions over 10 versions, all answered, ordered and within 2e-16. Each coordinator, a server and the whole cluster were killed; a server, a coordinator and the whole cluster were paused. The model was also rolled back, deleted and created again |
| Retained weights outlast their rows | The first partition's block list was collected, and no blob was missing. After a kill of all nodes, the rollback gave the first version's predictions, and its repetition added no version. Evaluation, and a warm start from another such version, worked |
| A protected model has no job | In 12 races of `protect` with a submission, 4 of them with a killed coordinator, exactly one succeeded, and the state agreed with both replies |
| Limits | 1 MiB is scored and one more byte gets 413. 10,001 rows get 413. An id sent as a large float gets 400 |
| Access | Another user is refused without TLS. With TLS, so are plain HTTP, no certificate, and another cluster's. A reader cannot protect or retain |

With hashing version 1, ISO timestamps were refused with the spelling that training had, as documented, so no prediction of that version was compared.
Export ran to a `file://` URI only. etcd, Java with TLS, and the removal of rows from workers were not checked.

## Finds

| Find | Fix |
|---|---|
| `holding_versions` omitted versions that kept a deleted file's rows: those trained before the file grew or was overwritten, and those that read it with another label | A version is named if a partition of its plan shares the content digest or a path. Keys are 64-bit hashes, because a reader's request has at most 1 MiB |
| A paused coordinator stopped the Java scorer's start and its polls for 60 s, the timeout of a download | A poll times out after 5 s |
| Loading `model.onnx` failed with "File is not a zip file" | The error names the readable formats |
| Java refused a model with "version 4 does not use hashing version 4" | The error omits the model's version |

Matching paths also names a version that has other rows from a reused path, which is the safe error for an erasure. It still missed a file that both grew and was
renamed, so plans now keep each row identity without its anchors (about 60 bytes), and an equal first row matches too. Two matrices of the test began with the same 20 rows, and were given distinct ones.
An active job is not named, and a repeated deletion names nothing; the manual says both.

A row without a feature column gets "table has 0 columns named 'city'; expected 1". JSON encoders that omit nulls will meet it. It was left, because tables share that message.

## Second readings

**86a9e64 returns no uncommitted or outdated pointer.** The fallback applies only to a stored record whose pointer equals its parent's, so it returns what a read
with working disks would. All witnesses of both records answer after the read has begun, and the parent is the newest vote of each. The parent is therefore acknowledged.
A later commit needs a vote of one of those witnesses, unless all of them were declared lost, and that declaration replaces the stored record. This was reasoning, with no new experiment.

**The simulator's rule that a version never changes** now ignores `is_weights_only`, in both directions. A flag that is cleared after garbage collection is still caught,
because the checker then requires the rows of that version. Nothing there catches a flag that is set too early; the tests of retention do.
