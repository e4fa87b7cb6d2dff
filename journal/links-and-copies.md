# When a name proves no correction

## Problem

[The lookup of paths](file-paths.md) took a file for a correction if it had any path of a partition, or a link to it and similar intervals.
`--overwrite` then [deleted the rows of unchanged files](bugs/bug-overwrite-deletes-predecessor.md). Two pipelines have the same paths: `latest` leads to the next file, and `hour-0` leads to a rerun.
So do a file that is corrected after a backup and one that is reused after it was archived. Only the rows differ.

## Decision

Behind a retargeted link, or if the partition has an unlisted copy under another path, the rows decide. No format changes.
Features are similar if `feature_digest` is equal or most feature anchors are shared, and the mean weight is equal. Both ignore labels and times.

| Similar features | Similar times, or none | `--overwrite` | Plain import |
|---|---|---|---|
| Yes | Yes | Replaces | Refused, with `--overwrite` as a remedy |
| No | No | Adds | Adds |
| Only one of the two | | Refused as ambiguous | Adds behind a link. Beside a copy it is refused, with `--append` as the remedy |

A truncated file always replaces. A file that has the rows of another partition has been rotated and replaces nothing, unless it has similar times and either similar features or a former path without a new file.

| Option | Why not |
|---|---|
| Check that the former target still has the content | It has in both pipelines. If it is gone, the partition is the only copy |
| Compare exact times | Only the starts of intervals are stored |
| Compare the names of the targets | `latest -> hour-1/` and `hour-0 -> attempt-2/` both keep the file name |
| With `--overwrite`, add a file of other features and similar times, as 0.4.0 did | A rerun that drops a row and changes the order would count twice |
| Any shared run proves a correction | A writer that resumes from a checkpoint repeats the end of the previous file |

## Costs and limits

`import latest --overwrite` is refused if successive files share their intervals or have no times, although 0.4.0 accepted it. The plain import works.
A correction that changes most features behind a link or beside a copy needs `dataset delete` first.
Successive tables with the same features and mean weight, in the same intervals, cannot be told from a correction of labels, so `--overwrite` replaces them.
The comparison reads no rows and runs only for a stored name with other content. It was not timed.

## Changed tests

`test_file_keeps_its_path_after_a_copy_was_listed` and `test_path_through_a_retargeted_link_is_overwritten` corrected a file with unrelated rows, which is the deletion above. They now change labels and drop a row, and two new tests assert the refusal of unrelated rows.
`test_link_that_leads_on_to_other_times_overwrites_nothing` asserts the refusal for a rerun that corrects times, and that the next hour is added.
`tests/ingest/import_rules.py` permits a refusal of `--overwrite` beside an unlisted copy.
