# Rotated or mirrored logs counted twice, and a distinct file superseded another

**Found by** an independent model tester of the dataset fixes, in the rule for [grown files](bug-rows-count-twice.md).

| Symptom | Cause | Fix |
|---|---|---|
| A log that was imported within a line counted twice after its rotation | Bytes were compared with one candidate, and without decompression | One pass over the decompressed bytes serves all candidates |
| A grown `log.1` counted twice as `log.2.gz`, and `log.gz` as `log.1.gz` | The stored name had to be a prefix of the new one | Names are compared without compression suffixes. An index may rise, and a number may precede the extension |
| `site-2` deleted the partition of `site`, with whose rows it started | A suffix was taken as proof of a rotation | A partition stays if its file still starts with its rows, or another file of the import on that machine has them |
| Two copies that grew to different lengths were both stored | Files were compared only with stored partitions | A file is also compared with the shorter files of that name on other workers |
| A log that an earlier release imported counted twice if its last line was cut off, or (0.1.0) once compressed. This was a recorded limit | Those partitions lack the file's size | The decompressed bytes are compared at each line end, and at each byte of the 100 lines that may have been the last |

Unrelated shards can start with an equal row. So copies must share their first 1,024 bytes, unless the longer one is known to grow. A
lagging copy becomes a predecessor of the longer partition and not an origin: it must not permit a deletion once the longer file is lost.

**Tests.** `tests/client/test_grown_files.py`, and `tests/client/test_random_growth.py`, which runs seeded appends, rotations, similar
files and lagging copies against a model of each log's rows.

**Cost.** While a copy lags, each import parses and writes the longer file once more. Describing a local file reads its first 1,024
decompressed bytes again. `SourceDescription` and `RowPrefix` each have a new field. A file with the name of an earlier
release's partition, and without its first rows, is read once more.
