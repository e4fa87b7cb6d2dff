# Who interprets the log of a lake table

In [the first design](lake-tables.md) the libraries listed a snapshot. A model tester compared the result with the specifications, and found seven faults. Four came from what the libraries hide:
pyiceberg's planner returns no sequence numbers and reads no `referenced_data_file`, and deltalake has its own object store client, whose errors are only text.

## Iceberg

pyiceberg now only decodes the metadata and the Avro files. `lake/iceberg_manifests.py` orders the files and assigns the deletes.

| Option | Result |
|---|---|
| Keep the planner, and check its result | The check needs the manifests' entries, and is then the whole planner |
| Assign by partition, sequence number and path bounds, as the specification describes | It cannot show that a delete was not applied, and a delete file without bounds changes the key of every file in its partition |
| Refuse every delete that applies to no file | A compaction routinely leaves such deletes, so an hourly import would stop |
| **Find the files that each delete names, and then check the specification's conditions** | Chosen. A delete of a removed file is ignored. One that names a live file in another partition, or with another scheme or bucket, is refused, because readers disagree about it |

A deletion vector is now located by its offset, as in Delta Lake, so a parser no longer reads a whole Puffin file for each data file.

## Delta Lake

`lake/delta_log.py` copies the last complete checkpoint and the later commits to a temporary directory, and deltalake replays the copy.

| Option | Result |
|---|---|
| Repair the pattern for deltalake's errors | A second classification of outages would remain. The check for [truncated commits](bugs/bug-truncated-table-log.md) would download each commit again, and a Spark ML vector would still be refused |
| Replay the log without deltalake | It would repeat the reconciliation of actions, the parsing of partition values and the conversion of schemas |
| **Copy the log** | Chosen. The log has the credentials, URI options, import directory and errors of the data files |

The whole `_delta_log` is listed, because pyarrow cannot start a listing at a key. On S3 that is one request for each 1,000 files of the log's retention. The temporary directory needs room for one checkpoint.

## Measurements

Seconds to list a local table of 48 commits and 1,920 files, in three alternating runs on a shared machine. The keys of all files are equal in both versions, so an upgrade parses none again.

| | 8ed01b67 | Now |
|---|---|---|
| Delta Lake | 0.089, 0.068, 0.086 | 0.123, 0.114, 0.115 |
| Iceberg | 0.325, 0.347, 0.324 | 0.288, 0.278, 0.282 |

A mirror that 8ed01b67 had stored in reverse order, with a deletion vector, kept its rows in an import of the same snapshot, and got the order of the commits with `--replace`.
