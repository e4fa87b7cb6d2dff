# Block format 4 and the row engine

This is the design, in which "today" means the engine of commit a536513. Section 1 specifies the bytes that 0.4.0 stores.

| Status | Parts |
|---|---|
| Built as specified | The bytes (section 1) |
| Built with changes | Times (sections 2 and 3): [event-time.md](event-time.md). Dictionaries and parts of files (4 and 8): [import-pipeline.md](import-pipeline.md). Numberings, records and scans (4 and 5): [feature-space.md](feature-space.md). The decoder, the pass and ranked copies (6 and 9): [row-pass.md](row-pass.md). The cache (7): [worker-cache.md](worker-cache.md). Extra labels, attributes and selections (2 and 3): [selections.md](selections.md). Blocks of formats 1 and 3 are converted at each load, not once |
| Not built | The audit's comparison of `row_digests` |

[packed-blocks.md](packed-blocks.md) has the measurements, the rejected options and the prototype. [import-pipeline.md](import-pipeline.md) says why the import changed.
[exchange-formats.md](exchange-formats.md) has a design for all that leaves a worker, most of which is not built. A part that the prototype did not run is marked *untried*.

A block has the same bytes on servers, on the network and in a worker's cache, where the kernels read it through a memory map. Its rows are in **file order**,
in **tiles** of 32. A tile is a checksum and a sequence of bit-packed arrays. Frequent features have short codes from a **dictionary** that many partitions share.
One decoder turns tiles into a **chunk** of plain arrays, and no other kernel knows the format.

| Prototype, in core-ns per row | Criteo-like, today | Criteo-like, packed | One target worker, packed |
|---|---|---|---|
| Stored bytes per row; in a worker's memory, without duals | 55; 149 | 65; 65 | 64; 64 |
| Encode | 1,310 | 700 | |
| Load; the same with the square sums | 1,480; 1,630 | 105; 270 | 120; 430 |
| Pass; evaluation | 279; 132 | **341; 203** | 480; 340 |
| The same in a later series, with the kernels and ranked copies of section 9 | 323; 126 | **349; 126** | 294; 169, emulated |

**With section 9, the evaluation is as fast as today, and the pass about 10% slower.** Without it, they take 1.2 to 2.4 times as long. Start from its kernels. They change no frozen part.

| Status | Parts |
|---|---|
| **Frozen**: a change needs a new version | The bytes and the writer's rules of section 1, the records and hashes of section 2, the file order of rows and duals, and the division of a file into parts |
| **Required** for correctness | The meanings in section 3, the rules on rounding and overflow, and the five checks of section 7 |
| **The implementation's choice**, with a measured default | How a dictionary is chosen and how large it is, targets, numberings, records, chunks, prefetching, the order of steps, and the cache's files |

## 1. Bytes

Integers are unsigned and little-endian unless stated. Floats are IEEE 754. Padding is zero.

### Packed array

`array(n)` is one byte with the width `w` in bits 0 to 5, and then `ceil(n * w / 8)` bytes. Value `i` is bits `i * w` to `(i + 1) * w - 1` of those bytes, read as one
little-endian integer. `w` is the bit length of the largest value, so 0 if `n` is 0 or all values are, and at most 31. Bit 6 of the width byte is 0. `n` is always known from earlier data.

`numbers(n)` is an `array(n)` of number codes, and then one literal for each code 2 or 3, in order. Bit 7 of its width byte is set exactly if there is a literal. In other arrays it is 0.

| Number code | Value |
|---|---|
| 0; 1 | +0.0; 1.0 |
| 2; 3 | The next literal, a float32; a float64 |
| 4 | Missing. Only an extra label may have it |
| 5 + i | `numbers[i]` of the dictionary |

A writer compares bit patterns. It uses code 0, 1 or the dictionary's if there is one, otherwise code 2 if the value converts to float32 and back unchanged, otherwise code 3.
So **every float64 is stored exactly**: a counter in about 1 byte, a float32 in 4.25 and any other in 8.25.

### Dictionary

A blob of its own, which is named by its digest like any other.

| Offset | Type | Field |
|---|---|---|
| 0 | 4 bytes; u32 | `DGDC`; the version, 4 |
| 8 | 3 u32; u32 | `column_count` (at most 512), `code_count` (at most 2^20), `number_count` (at most 65,531); 0 |
| 24 | float64 each | `numbers`: distinct, finite, and neither +0.0 nor 1.0 |
| | u32 each | `columns`: ascending features |
| | u32 each | `features`: the feature of each code, the most frequent first |

No feature occurs twice in `columns` and `features` together, and each is below 2^30. All three counts may be 0. Writers use at most 65,535 columns and codes together.
The higher limit lets a later release try larger dictionaries, so a reader must accept it.

### Block

| Offset | Type | Field |
|---|---|---|
| 0 | 4 bytes; u32 | `DGBK`; the version, 4. Formats 1 and 3 have the same two fields |
| 8 | 16 bytes | The dictionary's digest, in the order of its hexadecimal digits |
| 24 | u64 | `seed`: XXH3-64 of all sections, with their checksums zero |
| 32 | u32 | `byte_count` of the block, a multiple of 8 |
| 36 | u32 | `row_count`, from 1 to 2^20 |
| 40 | u32 | `nonzero_count`, including the nonzeros of columns. At most 8,000,000 |
| 44 | u32 | `feature_count`: the largest feature with an entry, plus 1; or 0 |
| 48 | u32 | `max_tile_nonzero_count`, which sizes the decoder's buffers |
| 52 | u32 | `label_count`, from 1 to 16 |
| 56 | u32; u32 | `attribute_count`, from 0 to 16, including the time; `has_time`, 0 or 1 |
| 64 | u32 each | The offset of each section from the block's start, and then `byte_count`. Padded to a multiple of 8 |

The sections are the `ceil(row_count / 32)` tiles and then the attributes, without gaps. Each is a u64 checksum and its content, padded to a multiple of 8.
For the section with index `s` and the u64 words `x_1` to `x_m` of its padded content, modulo 2^64:

    y_i      = x_i XOR (seed + s + i * 0x9E3779B97F4A7C15)
    checksum = seed + s + sum_i ((y_i AND 0xFFFFFFFF) * (y_i >> 32) + x_i)

### Tile

A tile has `r = 32` rows, and the last one has the rest. A `list` is an `array(r)` of counts, and then an `array(sum of the counts)` with the items of row 0, row 1 and so on.

| Order | Part | An item is |
|---|---|---|
| 1 | `list`, tier 0 | A code from 0 to 31, with the value 1 |
| 2 | `list`, tier 1 | A code from 32 to 287, less 32 |
| 3 | `list`, tier 2 | A code from 288 to 4,383, less 288 |
| 4 | `list`, tier 3 | A higher code, less 4,384 |
| 5 | `list`, uncoded | A feature that the dictionary lacks, with the value 1 |
| 6 | `list`, valued | `2 * code`, or `2 * feature + 1` for a feature that the dictionary lacks |
| 7 | `numbers(valued items)` | Their values, which are neither 0 nor 1 |
| 8 | `label_count` times `numbers(r)` | The label, and then each extra label |
| 9 | `numbers(r)`, twice | The weight, which is positive; the offset |
| 10 | `column_count` times `numbers(r)` | The value of that column's feature, which may be 1. Code 0 means no entry |

Within a row, a list's items ascend by **feature**, which is the order of `Rows`, so nothing is sorted. A row has a feature at most once, because the readers have summed duplicates,
and the feature of a column is in no list. Values, labels, weights and offsets are finite. Rows are never padded or reordered, so a list column or a row of 2^22 entries needs no special case.

### Attribute

The content is a u32 `value_count` of at most 4,096, the values, and an `array(row_count)` of indices into them. A value is one byte of length and that many bytes.
The values are those that occur in the block, in ascending order.

| Attribute | Value | Order |
|---|---|---|
| Event time, which is the first if `has_time` | The interval's start in seconds since 1970 UTC, as 8 bytes, signed. It is the time rounded down to a multiple of the resolution | Numeric |
| Others | The UTF-8 text that hashing version 4 gives the cell as a category. Length 0 means missing | By bytes |

A value of over 255 bytes makes its row invalid. A file with over 4,096 values of one attribute is refused, and for the time the error suggests a coarser resolution.

**Equal rows and an equal dictionary give equal bytes** on every machine, so an import can reproduce a lost segment.

### Example

The dictionary has the number 2.5, the column 7, and the features 100 to 133 as codes 0 to 33. Its 172 bytes begin:

    44 47 44 43  04 00 00 00  01 00 00 00  22 00 00 00  01 00 00 00  00 00 00 00
    00 00 00 00 00 00 04 40   07 00 00 00  64 00 00 00  65 00 00 00  ...  85 00 00 00

The rows, as LIBSVM text with indices from 0, are `0 7:2.5 100:1 102:1 1000:1`, `1 7:0.1 101:1 133:1` and `0 5:1 102:3 70000:1`.

    00  44 47 42 4b  04 00 00 00                            DGBK, version 4
    08  99 87 94 01 7a 77 99 ba 0c a8 79 72 d5 3b 90 36     the dictionary
    18  4c 5c a2 7e 10 00 cd 2b                             seed
    20  80 00 00 00  03 00 00 00  0a 00 00 00  71 11 01 00  128 bytes, 3 rows, 10 nonzeros, 70,001 features
    30  0a 00 00 00  01 00 00 00  00 00 00 00  00 00 00 00  10 nonzeros in a tile, 1 label, no attribute
    40  48 00 00 00  80 00 00 00                            offsets
    48  b3 9e 42 91 af f3 48 03                             the tile's checksum
    50  02 06   02 18                                       tier 0: counts 2, 1, 0; codes 0, 2, 1
    54  01 02   01 01                                       tier 1: counts 0, 1, 0; code 32 + 1
    58  00 00   00 00                                       tiers 2 and 3 are empty
    5c  02 21   11 e8 03 0a 00 c0 45 04                     uncoded: counts 1, 0, 2; 1000, 5, 70000 in 17 bits
    66  01 04   03 04                                       valued: counts 0, 0, 1; 2 * code 2
    6a  82 02   00 00 40 40                                 its value: code 2, and 3.0 as a float32
    70  01 02   01 07   00                                  labels 0, 1, 0; weights 1, 1, 1; offsets 0
    75  83 1d 00   9a 99 99 99 99 99 b9 3f                  column 7: codes 5, 3, 0, and 0.1 as a float64

## 2. Records

All new fields have defaults that describe an earlier release. `BlockReference` and `compute_block_key` do not change.

| Record | Field | Meaning |
|---|---|---|
| `PartitionPlan`, `Partition`, `BlockList` | `dictionary: Digest = ""` | That of all its blocks. Empty for formats 1 and 3. The block list retains it, so a version that retains rows retains their dictionary |
| `Partition` | `extra_label_names`, `attribute_names: tuple[str, ...] = ()` | In the order of the block, which is ascending. They omit the label and the time. A name that a partition lacks is missing in all its rows |
| `Partition` | `interval_row_counts: tuple[tuple[int, int], ...] = ()` | Each interval's start and row count, ascending. Not empty exactly if the blocks have a time |
| `BlockList` | `interval_summaries: tuple[RowSummary, ...] = ()` | One for each interval, if there are several |
| `Dataset` | `min_interval: int \| None = None` | Seconds; [event-time.md](event-time.md) has the changes to this plan. Earlier intervals have expired. A dataset's partitions all have a time, or none has |

The **sketch of distinct features** is `RowSummary.feature_sketch` (`rows/feature_sketch.py`), which `summarize_rows` and `merge_summaries` already maintain. Blocks do not repeat it.

**Row identity** hashes the rows as before. The time is a field with the key -4 and the interval's start as its bits. An extra label or an attribute has the key
`-5 - (xxh3_64(name) >> 2)`, and as its bits those of the label, or the `xxh3_64` of the value. A missing one adds nothing.

A dictionary is replicated and repaired like a block list. If it is lost, so are its partitions. A worker's cache does not count as a replica.

## 3. What selections and times mean (*untried*)

**Age is a property of a row.** A job gives each interval one weight factor, which is 0 below `min_interval`. The newest interval comes from the sum of all `interval_row_counts`.
Neither depends on files or blocks, so the objective does not either. `import --window` raises `min_interval`, and deletes the partitions that have no later row.
Expired rows of other partitions stay stored until their partition is deleted.

- A block with one interval has its factor as `Block.weight_scale`, as today. A block whose intervals have all expired is retired.
- For any other block, the worker keeps the time indices as uint16, and makes a table of factors. The decoder multiplies the block's class scale by the factor, and that by the stored weight. It drops rows whose factor is 0.
- When factors change, the statistics subtract those intervals' rows with the old table, and add them with the new one. The block keeps its key and a dual for every row, which is 0 for an expired one.

**`--where` and `--label-column` select rows**: those that match and have that label. A worker reads the attribute sections, which have about half a byte per row, and then:

| Selected | The job uses |
|---|---|
| No row | Nothing. No tile is read, except for the labels |
| Every row | The block, with the label's index |
| Some rows | A **derived block**: the selected rows in order, with that label, the time and the same dictionary |

A derived block is a cache file under the dual key of exchange-formats.md, and is never sent or stored. Its rows are exactly those of the job's duals, so no kernel knows about selections,
and a round costs what it would after a separate import. Deriving costs one decoding of the tiles that have a selected row, and one encoding of those rows.
The same step returns each block's selected row count, and a `RowSummary` for each partition and interval, from which the leader plans the job. An audit derives its own blocks.
`evaluate --group-by` reads the attribute beside the margins.

## 4. Dictionaries

**An import has one dictionary, which is in every `PartitionPlan` before a file is parsed.** Parsers therefore never coordinate. A bad choice costs only bytes and time.

1. The import reuses the dictionary of the dataset's last partition, if the rows that have it and the new rows together are at most an eighth of the dataset after the import.
   A sliding window thus has about 8 dictionaries, each of them at most an eighth of the window old when it is used, and most refreshes read no sample.
2. Otherwise it takes a sample of `min(2^18, (stored rows + new rows) / 16)` rows, but at least 1,024 if there are as many. Pieces of about 2^15 and at most 2^16 rows come from the starts of new files or parts, evenly spaced in the import's order.
   If the new rows are too few, the dataset's last blocks supply the rest. A parser returns the counts of its piece, not the rows.
3. The client merges the counts, and stores the dictionary under the import's write sequence, also if it is reused. Concurrent imports may each make one.

| Part | Rule, with ties in ascending order of the feature or value |
|---|---|
| Columns | Features with a value other than 1 in over 10% of the sample's rows. At most 256, by entry count. A feature that is always 1 is a code, because it may be so only in the sampled hour |
| Codes | Other features that occur in two runs of 64 rows, by entry count |
| Numbers | Values, labels, weights and offsets that occur twice, by count |

**A job takes any mixture of dictionaries and datasets.** For each dictionary, a worker has a table of **targets**, with one uint32 for each code and column:

| Target | For a feature that |
|---|---|
| `2^31 + 2^30 +` its column in the dense block | Is in the job's dense block |
| A private number, from 1 | Is in any of the worker's dictionaries, and is **spread**. The numbers ascend by the lowest code, and there are at most 2^18 |
| `2^31 +` the feature | Is any other. It is treated like an uncoded entry |

A feature is spread if it occurs in 16 tiles per thread, or if there is one thread. Lower limits cost rounds on real data. A large worker counts in up to every eighth tile, but in at least 65,536, and scales the counts.
**Another dense block changes only these tables.** A column that is not dense becomes ordinary entries. A dense feature in a list is found by its target, or if it is uncoded by a filter on its low 12 bits.
Any number of dictionaries works. 8 on a worker made a pass 2% slower, 21 made it 22% slower, and 189 made it 52% slower.

## 5. Numbering and records

A `Numbering` maps a set of features to their ranks in ascending order. It has one array of u64 words, whose high halves are ranks:

| Kind | Low half | Used if | Bytes |
|---|---|---|---|
| Bitmap | The bits of 32 features. The rank is that of the first | The set has at least 1/64 of `feature_count` | `feature_count / 4` |
| Hash table, with linear probing | The feature plus 1 | It has fewer | 16 to 32 per feature, and 4 for the sorted features |

The kind is chosen from the sketches before a load. The hash table is built from the sorted distinct features, so that a small job never allocates 2^30 bits (*untried*: the prototype sorted with the bitmap).
A `FeatureSpace` has one numbering for binary entries, one for valued entries (**slots**), the targets and the records. The first includes every feature of the dictionaries, or if all tiles were counted, those that occur.
The slots include the features of valued items, and of columns that are not dense.
A worker has one for each job's own blocks, which a later job on the same blocks takes over, and temporary ones for other blocks.

| Record | For | Bytes |
|---|---|---|
| Private, one copy per thread | Entries with a private target | Today's `RECORD_TYPE`, 32, and 16 for the valued limbs. Number 0 is all zeros, except for its sum, which is ignored |
| Compact, shared | Other binary entries | 16: `change` int64, `weight` float32, `slope` and `gain` bfloat16, rounded to nearest. The offset is `gain * change * dual_unit` |
| Wide, shared | The same, if `l1 > 0` or any weight is not exactly a float32 | `RECORD_TYPE`. `set_model` checks every weight, and starts again with wide records if one fails |
| Slot, shared | Other valued entries | `RECORD_TYPE`, and 16 for the limbs |

A feature can have several records, for example if it is coded in one dictionary and not in another. **Each record is a worker of its own**: it has its own square sum `S_r`, and its gain is the feature's times `S_kj / S_r`.
The reciprocals of all sigmas then still sum to at most 1. `S_kj` is the sum of the `S_r`. All records have the feature's weight and slope, and `get_limbs` adds their sums.

A shared record's `S_r` is a float32. Threads add to it atomically: [row-engine-check.md](row-engine-check.md) says why. The statistics have it in their limit limbs, so **a cold start needs no scan for it**.

| Bytes per feature at the target | Records | `S_r` | Bitmap | The solver's payloads | Total |
|---|---|---|---|---|---|
| A round | 16 | 4 | 1 | 2 | 23; 39 with L1 |
| The statistics (*untried*) | 24: the three limbs, without a weight | | 1 | 3 | 28 |

The limbs of the statistics replace the records. Once they are encoded, `S_r` is taken from them, and they are released range by range before the records are allocated. Statistics with starting weights first derive the duals in an evaluation.

| Change of the blocks | Work | Core-ns |
|---|---|---|
| Adding | Set their bits in a copy of the bitmap, count the ranks (or merge the sorted features, and build the hash table again), and move records and `S_r` in one ascending scan. Add the new rows' `S_r` | 120 per added row, and 310 more unless the statistics give `S_r`. 12 per feature to move `S_r` |
| Removing | Bits stay set. Subtract `S_r`, and set what falls below half of the smallest row weight to 0 | 310 per removed row, unless the statistics give `S_r` |
| Rebuilding | As a load. It happens once a tenth of the features have `S_r = 0`, or instead of subtracting if the row weights span over 2^10 | 430 per row |

Private and slot records subtract from exact integer limbs instead. Subtraction is *untried*. Threads move ranges of records to a new allocation, and release the old pages of each range at once, so that two copies never exist.

**Duals** are in file order. In memory they are int32 multiples of a power of two if that is exact, which holds while the largest limit is below 2^31 quanta, and otherwise int64 (*untried*).
The committed and the new duals then take 8 bytes, so a Criteo-like row takes 73 in all.

## 6. Kernels

    class Visits(NamedTuple):        # One element for each tile.
        tiles: Integers              # block << 32 | tile
        masks: Indices               # The rows to decode. Empty for all rows.

    decode_chunk(table: BlockTable, space: FeatureSpace, visits: Visits, start: int, tile_count: int, chunk: Chunk) -> int
    shuffle_chunk(source: Chunk, order: Indices, target: Chunk) -> None
    mark_features(table: BlockTable, visits: Visits, words: Integers, tile_counts: Bytes) -> Indices

`BlockTable` has, for each block, its address, the header's fields from the worker's own copy, its dictionary's index, its label's index, its first position in the duals, and today's scales and shift.
`decode_chunk` returns the row count, or a negative number that identifies a corrupt tile. `mark_features` returns the uncoded features of valued entries.

| Field of `Chunk` | Content |
|---|---|
| `ends` | Three arrays of uint32. Row `i` has the items `ends[i]` to `ends[i + 1]` of the three lists below |
| `private` | Private numbers, the highest tier first. Each row is padded with 0 to a multiple of 4 |
| `shared` | Features, which the consumer replaces by ranks as it prefetches |
| `valued`, `values` | A private number, or `2^31 +` a slot; and its float64 |
| `fields` | float64, one array each: the label, the weight, the offset, and the dense block's columns |
| `positions` | Each row's index in the duals |

A chunk has 8 tiles. Its buffers belong to a thread and are sized by `max_tile_nonzero_count`. It ends early when the next tile might not fit, so that one huge row enlarges them once, not eightfold.
The decoder unpacks each list, looks up the targets, unpacks each column straight into `fields` if it is dense, and merges a row's lists with copies of 64 bytes, without a branch for each entry.
Only then does it handle the row's exceptions: targets from 2^31 on, which it replaces by 0 and moves; uncoded dense features; valued items; and columns that are not dense. Examining every entry instead cost 150 ns per row.
Only five operations need `llvmlite`, and all use portable IR: unpacking 8 values, a 64-byte copy, a population count, an atomic OR, and a prefetch into level 2.

The pass, the scans, the statistics, the dense factors, the repairs, `evaluate` and `audit` are loops over chunks, with today's work on batches of 64 rows.
A consumer prefetches a feature's word 96 entries ahead, and replaces the feature and prefetches its record 48 ahead. Before a row is read, all its entries must have been replaced, however many it has.
Section 9 has a faster arrangement of these stages.
They provide the interface in section 6 of exchange-formats.md. Code that is not a kernel uses these, in `rows/`:

    create_dictionary(sample: Rows) -> Dictionary                 decode_dictionary
    encode_block(rows: Rows, dictionary: Dictionary) -> bytes     encode_blocks
    read_header(buffer) -> BlockHeader
    decode_block(buffer, dictionary: Dictionary, selected: Flags | None = None) -> Rows
    read_attribute(buffer, index: int) -> Attribute

`Rows` has `times`, `extra_labels`, with NaN for a missing one, and `attributes`. `decode_block` returns ascending indices, and `base_margins=None` if all are +0.0.
It checks the checksums, all bounds and every invariant of `Rows`. It accepts valid rows that a writer would have encoded otherwise, for example with a wider array.
`storage/stored_blocks.py` reads a block of any release with its dictionary.

### Order

**Steps stay sequential**: each row sees the steps of all earlier rows of its thread. Near-duplicate neighbours are therefore never stepped together, and the format need not separate them.

| Case | Order |
|---|---|
| A worker with at least 2^18 rows | Tiles in random order, and each tile's rows in order. Today's runs have 32 to 64 rows at that size |
| A smaller worker | Chunks of 32 random tiles, whose rows `shuffle_chunk` permutes. Without that, one real dataset took 22% more rounds |
| Revisits of hinge loss, and integer repairs (*untried*) | Random tiles with masks. An integer repair decodes one row per visit, in its own order |
| Rows beyond memory (*untried*) | See section 7 |

### Rounding and overflow

The proofs in `fixed_point.py` and `bounds.py` hold unchanged, under these rules:

- A margin is a float64 sum of exact weights and exact values. A float32 weight is used only if it equals the model's. Padding adds exact zeros. `TERM_COUNT` may include it, which only loosens the bound.
- Sums are int64, with atomic additions to shared ones. The records of a feature partition its entries, so each holds a partial sum, which obeys the same bound of 2^61. No sum is narrower: 32 bits have no proof.
- An entry equal to 1 goes to the binary limb wherever the tile stores it, and any other through `split_product`. Stored sums therefore do not depend on the dictionary, and those of earlier releases still audit.
- bfloat16, float32 square sums and lost updates affect only the steps, which are clipped to the duals' limits.
- The row sums are float64, and `summation_error` allows any order.

## 7. The worker's cache

This is the plan. [worker-cache.md](worker-cache.md) has the files, the handling of SIGBUS and the windows as they were built.

| File in the cache directory | Content |
|---|---|
| `SEGMENT.OFFSET.LENGTH` | Consecutive whole blocks of one segment, as one read fetched them. The numbers are decimal |
| `SEGMENT.KEY.converted`, `SEGMENT.KEY.derived` | Blocks that the worker encoded, after 24 bytes for each: its key or dual key as a u64, and its digest. `KEY` is the first one's, in hexadecimal |
| `DIGEST.dictionary` | A dictionary |

Files are written under a temporary name, renamed, never changed and never synced. Today's expiry deletes those of a deleted segment or dictionary, also at a start, and unmaps them.
A local dictionary of section 8 is deleted with the last file that uses it. Other files are evicted by last use, but never while a job has them mapped. Files of earlier releases are deleted.
A restarted worker lists the names, and reports the ranges. A file under 64 KiB is read instead of mapped, and so is every block if the disk is full or unwritable. The kernels see only addresses.
Map with `mmap` of the C library and close the descriptor, because Python's class keeps one for each map. A target worker has about 2,000 maps, and Linux allows 65,530; beyond 30,000, read the smallest files.

**Nothing in a file is trusted.**

1. Before a process first uses a block, it copies the header, and compares the digest of that copy and the remaining bytes with the `BlockReference`. That costs 8 ns per row.
2. **Every visit copies the tile to private memory, and compares the copy's checksum** before it decodes it. The seed comes from the private header. This covers pages that change, or that are read again from a failing disk.
3. The decoder checks the offsets against `byte_count` and its buffer, each array's end against the tile's, each sum of counts against `max_tile_nonzero_count`, and each width against its table, which is padded to a power of two.
   It clamps uncoded features to the numbering's range, and the records have one spare element. So no content makes a kernel read or write out of bounds.
4. A feature that the numbering lacks sets a flag, which raises `StateMismatchError`. Together with the seed and a check of the targets against the dictionary, this replaces `fingerprints.py`.
5. After a mismatch the worker discards the attempt's result, deletes the file, and fetches it again. It compares each mapped file's size before a step. A file that is truncated during a step
   ends the process with SIGBUS, which the cluster treats like any lost worker.

`audit` uses only blocks whose stored digest it has verified itself, in a `FeatureSpace` of its own. It converts and derives blocks again. It also decodes the first block of each partition to `Rows`, and compares `BlockList.row_digests`,
which were computed before the encoder ran.

**Rows beyond memory.** A worker is admitted by its duals, its features and its disk. If its rows exceed the remaining memory, it keeps a random part of them mapped, and cuts the others into extents of 1 MB.
A pass takes windows of random extents, at least 16, with a proportional part of the resident tiles, and shuffles each window's tiles. It requests the next window with `MADV_WILLNEED`, and releases the last with
`MADV_DONTNEED` and `POSIX_FADV_DONTNEED`. Scans read in order. An earlier experiment took 9 rounds instead of 5 with whole large extents, and 5 with windows of 16.

**Spare copies** are cache files without a numbering. To finish another worker's blocks, a worker verifies them, builds a temporary `FeatureSpace` (120 ns per row), and scans them, with row sums for each block.
Only the owner takes steps.

## 8. Block sizes, large files and earlier formats

`rows_per_block` is chosen as today, which gives about 52,000 rows and 3.4 MB at the target. A block's fixed cost is about 100 bytes, and it is decoded without Python, so small blocks need no groups.

**A file is divided into parts by its content alone**, so that any number of workers gives the same blocks. A Parquet part is the fewest consecutive row groups that have 2^19 rows and a 64th of the file. A part of uncompressed text
starts after the first line feed from a multiple of 128 MiB on, if a line ending always ends a record. Any other file is one part. Each part starts a block and a segment. Threads share a part as today.
The parts' block lists are concatenated, and `merge_summaries`, `merge_sketches` and `merge_digests` combine the rest. A part's row digests start from 0, and are shifted when the earlier parts are known.

**Blocks of formats 1 and 3 are never rewritten.** Their decoders move to `migrations`. A worker verifies and decodes such a block, and encodes it as format 4 in its cache, with a local dictionary
from the first 2^18 rows of that load. The rows, their order, the `BlockReference` and the block key stay, so **stored duals need no conversion**, and old versions audit and warm-start.
It costs about today's load, once for each worker. A lost segment of an old partition can no longer be reproduced, because the old encoder is deleted; importing its file again gives the partition new blocks.

## 9. The fastest known kernels

They are `flat.py`, `sequential.py` and `rewrite.py` of `benchmarks/packed_blocks` in commit 5b5edb3, and [packed-blocks.md](packed-blocks.md#closing-the-gap) has their measurements and restrictions.
**No frozen part changes.** Tiers, tiles of 32 rows in file order and the dictionary's size all stay. Build these, in the order of their gain:

| Change | Criteo-like, ns per row | Logs |
|---|---|---|
| **Ranked copies**, below: evaluation; pass | 164 to 126; 384 to 349 | 332 to 143; 517 to 354 |
| An evaluation reads the shared weights from a float32 array, whose copy costs 3 to 10 | 195 to 164 | 365 to 332 |
| Scans do not merge lists. The decoder gives each entry a byte with its row, by one store of 16 bytes for each row and list, and a scan is one loop over the entries | 231 to 206 | None |
| A ring of three tiles, with one prefetch for every four private entries: evaluation; pass | 206 to 195; none | None; 553 to 517 |
| Skip the targets if every target is its code plus 1 | 184 to 164 | None |

The last three are near the noise. So `decode_chunk` should return unmerged lists, and merging is a second function that only the pass calls. The sequential pass, which also has a float32 transform and 16-byte private records, was 0% to 13% faster than the chunk pass. Those two were not measured alone.

A **ranked copy** of a block has the same layout, but each item of the uncoded list is the feature's rank in the job's numbering. A rank never exceeds its feature, so every width and offset stays.
A consumer then reads no word of the bitmap. The prototype made copies in memory, and the following rules are *untried*:

- A copy costs as much as two or three scans save. So a job with fewer, such as a refresh, reads the blocks themselves, and `BlockTable` has a flag for each block. A numbering that fits the cache needs no copies.
- It is an unlinked file in the cache directory, which is mapped instead of its block. Memory stays the same, and the disk holds the rows twice. Without that space, the worker reads the blocks.
- Adding blocks changes the ranks, and discards all copies. A copy's seed also depends on the numbering, so a stale tile fails its checksum.
- Check 4 of section 7 and the filter for uncoded dense features need features. The first runs when the copy is made, and the second then compares ranks. `audit` never reads a copy.

**Do not build steps on several rows at once.** With AVX2 they were 10% to 20% slower than sequential ones, and 8 neighbouring rows at once already kept a real dataset from converging.

**The aims of 1.4 and 1.5 times today's speed are not reached.** With every word and weight in the cache, an evaluation still takes 100 ns, where the aim is 84. What remains:

| Cost | Change |
|---|---|
| Atomic additions, 13% of a pass, and the other updates | Omit steps with a negligible gain (*untried*). An earlier experiment kept its rounds with 18% of the updates in the last pass |
| Row sums and exact dense sums, 10% of a pass | Keep the dense sums of the old duals from the last pass, and omit row sums that only steer (*untried*) |
| Misses of the records | Adjacent records for 2^20 frequent features gained at most 7% beyond ranked copies |
| Words, in a job without ranked copies | With two thirds of all features in the set, use the feature as its rank: 378 to 318 ns, without targets. A dictionary of 2^20 codes leaves 5.9 uncoded entries of 9.1 on the logs (*untried*) |

## 10. Work packages

Paths are below `src/dualgap`, and each package has its tests. Package 0 is small, and lands first. Packages 1 to 7 then start together, against the signatures above.
Until package 8, imports write format 3, and workers convert it, so the engine can land without the new import.

| | Package | Files | Needs, to land |
|---|---|---|---|
| 0 | Constants, the header, packed arrays, the checksum, the new fields of `Rows` and of the records, and the types of section 6. The intrinsics move below `rows` | `rows/packed/{layout, arrays}.py`, `rows/sparse_rows.py`, `runtime/intrinsics.py`, `protocol/records.py`, `solver/local/chunks.py` | |
| 1 | Dictionaries, the encoder and `decode_block`, with the example as a fixture, and property tests. The old decoders and the conversion | `rows/packed/{dictionary, encoder, reader}.py`, `rows/blocks.py`, `migrations/blocks/` | 0 |
| 2 | The chunk decoder: targets, masks, time factors, the shuffle, and its bounds checks, with a fuzzer | `solver/local/{decoder, block_table, targets}.py` | 1 |
| 3 | Numberings, records, square sums, `set_model` and `get_limbs`, adding and removing blocks | `solver/local/{numbering, feature_space, records}.py` | 0 |
| 4 | The pass, its orders, repairs, and narrow duals. Then section 9 | `solver/local/{batches, coordinate_pass, pass_runner, integer_repair, worker_solver}.py` | 2, 3 |
| 5 | Scans and statistics; `audit` and `evaluate` on chunks | `solver/local/{scans, block_scanner}.py`, `solver/certificate/audit.py`, `operations/{audit_tasks, block_groups}.py` | 2, 3 |
| 6 | Cache files and maps, reports after a restart, admission and streaming | `storage/block_cache.py`, `worker/row_store.py`, `training/memory.py`, `solver/local/windows.py` | 1; 4 for streaming |
| 7 | Time, extra labels, attributes and derived blocks | `formats/tables/`, `schema/specification.py`, `rows/{attributes, identity_kernels}.py`, `worker/derived_blocks.py`, `training/{planning, block_table}.py` | 1; 8 for a release |
| 8 | The import: samples, the dictionary's rule and its references, parts of files, format 4 | `ingest/`, `client/datasets/`, `coordinator/state/references.py` | 1; 4 to 6 to write format 4 |

Packages 4 and 5 land together, and delete `matrix.py`, `fingerprints.py` and `solver/kernels/numbering.py`. The owner of package 0 continues with package 3.
Package 8 deletes the encoder of format 3. Before it, compare the tables of docs/convergence.md and `benchmarks.hard_inputs`, on which the prototype did not run.
