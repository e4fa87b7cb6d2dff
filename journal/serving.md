# Scoring outside Python

## Problem

Only a Python program could score raw rows. The aims for an HTTP scorer were 50,000 rows per second of one core in batches of 100, and a
99th percentile under 5 ms for one row, also while the model changes. All numbers are from four cores of a shared machine with a load
average of 10 to 47, where equal runs differ by up to 40%. [The manual](../docs/serving.md#speed) has the final ones.

## The server

`dualgap serve` is a `ModelReader` behind the nodes' listener and HTTP application. That supplies the rules for access, the body limit,
the error format, serving through an outage, and the refusal of an older version.

- Scoring runs on the event loop, with no await between reading the model and the response. So versions leave in order, and a large batch
  delays the requests behind it.
- The port opens after the first download, instead of answering 503 until then. A misspelled model is then an exit status.
- Only the node credential is valid for a server, and it has access to everything. A reader's credential therefore also works, with
  the listener's rules without TLS, which suits a sidecar. A fourth credential would be better for remote callers, but existing
  authorities cannot sign one.

## Batches

CPU microseconds for each raw log row (21 categories, 8 counters, 3 crosses) in batches of 100, including 2 for JSON, in three alternating runs:

| Method | Time | Through HTTP |
|---|---|---|
| `predict_row` for each row | 26 to 29 | |
| `predict_table` on the transposed rows | 24 to 26 | |
| Python's hashing, and one lookup of all weights (cb42be9) | 24 to 26 | 31,000 to 32,000 rows/s |
| All categorical columns of one type in one Arrow array (chosen) | 11 to 15 | 43,000 to 61,000 rows/s |

The guess that lookups dominate was wrong: the Python calls for each cell do, and in `predict_table` the calls for each column.
The chosen method calls the import's kernels, and keeps `predict_row`'s numeric code and order of summation, so the bits are equal.
It took 48, 24 and 18 for batches of 5, 10 and 20, hence the threshold of 12. Nested columns, earlier hashing versions and rows
whose keys vary use `predict_row`.

Comparing both paths found that an integer such as 10^400 in a float column raised `OverflowError`. It is now infinite, as the hashing rule says.

## Latency during a change

A GIL switch interval of 0.2 ms was expected to be necessary. With 8e6 weights the 99th percentile was 2.0 to 3.0 ms with it and 1.6 to
2.5 ms without, so it was removed. With 1.3e8 weights it was 5.7 to 7.3 ms with it and 7.0 to 8.8 ms without, in runs that did not alternate:
a miss either way. The likely cause is that the download's threads and the cluster occupy all four cores. Fewer threads were not tried.

The benchmark first waited a fixed 2 s for the last download, whose CPU time then halved the next throughput of the large model.

## Java

The example uses `URLConnection`, because the timeout of `HttpClient` ends at the headers, and a paused server would stop polling for ever.
It keeps the file's bitmaps and their ranks. Small clusters write one segment, so a separate test reads a file with three.

## ONNX

`Gather` from a dense tensor runs in more runtimes, but 2 GiB holds fewer than 2^28 float64 features, however few are used. `LabelEncoder` holds
1.3e8 nonzero weights of any number of features, and gives unknown indices the weight 0. For 1.1e7 weights of 2^30 features, the export
took 4.2 s and 172 MB, onnxruntime loaded it in 1.6 s, and the process peaked at 1.3 GB. A file near the limit was not tried.
ONNX has no operator for XXH64, so the caller hashes. Two tests that used `.onnx` as an unknown suffix now use `.pmml`.
