# Delta Lake and Iceberg tables, DataFrames, and unchanged objects

A directory with a table's log was refused, so users exported a copy for each refresh. An unchanged import from S3 read every object again.
The logs are now [read in another way](lake-logs.md).

## Design

The libraries only list a snapshot, in a parser process. The existing Parquet reader reads each data file through a view (`formats/lake_file.py`) that has the snapshot's
columns and omits the deleted rows. Parts, event time, windows, labels, attributes and the workers' scheduling therefore needed no second implementation.

| Option | Why not |
|---|---|
| The libraries' scans | `DeltaTable.scan` has no order and no unit of one file. pyiceberg's holds a whole file in memory, and builds a Python range for each batch with deletes. Neither has parts |
| `DeltaTable.deletion_vectors()` | It materializes a flag for each row of every file with a vector. Decoding one vector takes 15 lines with pyroaring, and Iceberg's has the same bytes |
| pyiceberg's `FileIO` | It ignores the URI's options and the import directory, and imports a class that the table's properties name |
| Partition values as Hive constants | Their type would be inferred from text, so the string `03` would be the integer 3, unlike in the DataFrames that are scored. With column mapping the paths have no values at all |
| Hashing the content | It reads every byte, and makes two data files with equal rows count once |
| One worker reads the log for all | Workers with different tables under one path would go unnoticed |
| A digest of only the used columns' mapping | Selecting another column would parse everything again, unlike for files |

A partition's content digest hashes the log's entry, its deletes, its partition values, and the stored column behind each of the table's columns. So a new column keeps the stored
partitions and their duals, whereas a column that is dropped and added again under its name does not.
A stored file is also parsed again if the options gain a feature or a cross whose columns it has ([why](user-trial-0.4.0.md)).

`FilePath.read_key` hashes a file's fingerprint with the stated options. If an import lists a stored key, it takes the description from the partition. If that file must be parsed after
all, as for lost blobs, the import lists again without any keys. The mechanism is the same for data files and plain objects. pyarrow's listing has no ETag, and its time has whole seconds,
so an object gets a key only if it was 3 s old by the reader's clock. Local files get none.

`import_table` writes a temporary Parquet file, because the parsers are other processes.

## What the tests and probes found

- pyiceberg takes the end of a truncated Avro file for its last entry. Of about 70 truncations of each manifest and manifest list, 2 silently omitted a data file or its deletes, and 1 to 3 raised `SystemError` or `MemoryError`. Manifests are now compared with their stated length, and lists with their sync marker. A list that is cut exactly after a block remains undetected.
- A commit of Delta Lake that is cut at the end of a line is a valid commit, for deltalake too.
- pyiceberg scans the current snapshot for the id 0.
- pyiceberg assigns a delete file without bounds on its paths to every data file of its partition. That is harmless, but those files are parsed again.
- The Arrow stream of pandas omits a named index of consecutive integers, so a feature was lost. pyarrow cannot write the categories of Polars's stream as Parquet. Both are converted first.
- Neither library writes deletion vectors or position deletes. The tests write them from the specifications, and compare with the libraries' own readers. No table of Spark, Flink or Trino was read, and none of Iceberg's format version 3.

Equality deletes are refused: pyiceberg cannot plan them.

## The directory of an Iceberg table

With a catalog, a writer stores `00007-UUID.metadata.json` and then changes the catalog's pointer. Between the two, or after a crash there, the directory is the same as after a commit.
The first design took the highest version, so that an hourly import need not ask the catalog, and could therefore mirror a write that was never committed. That is a wrong answer under default settings.
Such a directory now needs `--snapshot`, or a version hint that names its newest file. The refusal has that file's path, and `import_table` takes pyiceberg's `Table`, so asking the catalog is one line.

Without a catalog, a writer commits by renaming `UUID.metadata.json` to `v7.metadata.json`, so the highest version is committed, even if the hint lags. The first design had two more faults there: it took a temporary
file whose UUID starts with 8 decimal digits (2%) for the highest version, and it kept reading `v7` after a catalog had registered the table and written `00000-UUID`.

## Measurements

48 files of `generate --schema logs`, with times, an extra label, an attribute and three crosses. 8 cores for the client and a local cluster of 2 workers, on a machine that other work overloaded.
Seconds of three alternating runs; one run for the large input on workers. The plain files are the Delta Lake table's.

| Rows | Interface | Plain files | Delta Lake | Iceberg | Unchanged: plain | Delta Lake | Iceberg |
|---|---|---|---|---|---|---|---|
| 4.8e4 | Command | 1.5-1.6 | 1.6 | 2.1-2.6 | 1.3-1.4 | 1.4 | 1.8-1.9 |
| 4.8e4 | `Client` | 0.35-0.40 | 0.45-0.53 | 0.9-1.1 | 0.14-0.17 | 0.16-0.19 | 0.7 |
| 4.8e4 | On workers | 0.45-1.35 | 0.60-0.66 | 1.2-1.3 | 0.15-0.20 | 0.20-0.23 | 0.7-0.8 |
| 6e6 | Command | 6.1-6.9 | 6.4-7.1 | 7.6-7.7 | 1.5-1.9 | 1.4-2.2 | 1.9-2.6 |
| 6e6 | `Client` | 4.6-4.8 | 4.9-5.4 | 5.8-7.1 | 0.4-0.5 | 0.4-0.5 | 0.9-1.0 |
| 6e6 | On workers | 6.0 | 4.7 | 5.2 | 0.4 | 0.5 | 1.0 |

Iceberg costs about 0.5 s more even if nothing is read, of which importing pyiceberg is at least half. A snapshot of the large Delta Lake table with one more file took 3.4, 0.7 and 0.7 s.
An unchanged table of 5,001 files took 1.7 s on 3 shared cores, and 2.3 to 3.7 s on workers.

| `import_table` | Arrow | pandas | Polars | `import_files` of the same rows |
|---|---|---|---|---|
| 4.8e4 rows | 0.34-0.41 | 0.40-0.46 | 0.37-0.44 | 0.40-1.56 |
| 2e6 rows | 4.1-4.7 | 4.1-4.4 | 4.5-5.1 | 2.7-3.9 |

Requests to moto for an unchanged import of the 48 files, and in parentheses those for a data file:

| | From the client | On 2 workers |
|---|---|---|
| Plain files, 9244b626 | 508 (480) | 584 (528) |
| Plain files | 36 (0) | 72 (0) |
| Delta Lake, 48 commits without a checkpoint | 102 (0) | 212 (0) |
| Iceberg, 48 manifests | 109 (0) | 234 (0) |

The remaining ones for plain files are two walks, and the search for logs in the directory and its parents.

## Not built

Catalogs, scoring a table directly, and skipping the files before a window by the log's statistics: the first import of an old table reads all of it.
