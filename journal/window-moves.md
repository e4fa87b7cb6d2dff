# A window moves only as far as later rows justify

## Problem

The newest interval was the last one with 1% of the largest one's rows, and guards refused gaps of 7 and 366 days. Twenty rows dated three days ahead deleted 24,000, and each guard
had a [counterexample](bugs/bug-wrong-times-move-the-window.md). Without a clock, one full hour after a gap is the same input whether the logs have paused or a clock is wrong.

## Decision

`find_newest_interval` in `protocol/intervals.py` is the only rule, for imports, jobs and `dataset show`. At each gap it compares the rows that crossing it would discard with the rows after it.
It crosses at a ratio of up to 8, or up to 2 if less than a third of the rows would remain. Until then the later rows are stored and have the age 0, so the undecidable case loses nothing and stops nothing.
A job measures the discarded part by its half-life. `protocol/windows.py` adds the refusal of thin files, and the expiry of partitions with stray rows.

The options were compared on the cases of `tests/protocol/test_windows_of_event_time.py` by calculation; only the chosen one was built.

| Option | Counterexample |
|---|---|
| Refuse whenever expired rows exceed 8 times the added ones | A quiet hour of 100 rows expires a busy one of 1,000. One hour after an outage of 12 has the ratio 13, above the 9.6 of a wrong daily file |
| Never refuse, and only wait | A machine with a wrong clock adds a file every hour. Nobody is told, and its rows finally move the window |
| Count the rows of an equally long time before the gap | Logs that pause every night would wait each morning, although a window of whole days loses nothing. It is used only inside one file, where no window applies |
| Only the files' order tells which times are current | A backfill is imported last |
| The wall clock | A backtest, and fixtures with fixed dates |
| Keep a partition while any row is unexpired | A large file with device times has a row in every future hour |
| Drop all stray rows with their partition | A file with 1,000 old rows and 20 current ones would lose the 20 |

**Wrong guess.** The ratio of 2 first applied only if less than an eighth remained. A dataset of 1,200 rows then lost 900 for one file of 300.

## Limits and costs

- A wrong clock that delivers half a window of rows moves the window, as resumed logs do. So does a full hour that is up to 8 hours ahead, which expires those hours early.
- After a pause longer than the window, the old rows stay until half as many new ones exist. If the first new hours are at most half as full as the lower quartile, they are refused until a fuller one is listed with them.
- A stray interval with under 1% of its file's typical rows, over a day after the others, is deleted with its partition. The result therefore depends slightly on the division into files.
- An expired file with a fuller stray interval in the future is not remembered, and is parsed in each import that lists it.
- `--replace` trusts the memory of expired files unless it removes more rows than it adds. It then reads them again, because the rest may not justify the earlier move.

## Changed tests

`test_file_with_a_wrong_day_does_not_delete_the_window` expected a refusal of one full hour, which is now stored and moves nothing.
`test_sentinel_of_many_files_does_not_become_the_newest_interval` expected the sentinel rows of expired files to stay.
