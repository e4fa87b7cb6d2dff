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

## Corrections

A model tester found six [counterexamples](bugs/bug-window-rule-loses-current-rows.md). Where an input is undecidable, the corrections keep rows and let the window wait.

| Case | Rule | Rejected option |
|---|---|---|
| A gap of the whole window | The ratio of 2 is quartered if one file follows, and halved after 60 days. Only a new file after the gap moves the window across it | The ratio 1 for one file: the wrong file had displaced a day, so it won at the next import. The ratio 1 for all: resumed logs would wait a whole window |
| Current rows beside a backlog | They retain the file if they are in the next interval, or are half as many as a usual file has | Counting them for the newest interval: sentinels of two large files would move the window |
| A quiet period | The period of one file, up to a day, may always expire. If the window waits, only intervals with at most a third of its quietest one's rows are refused | No refusal if the window waits: nobody learns of a wrong clock |
| Sparse rows without a gap | Over a day of intervals with under an eighth of the usual rows acts as a gap, for windows only | The loss ratio alone: an expiring burst would move the window back. The same for jobs: a lasting drop of the traffic would freeze the ages |
| A backfill without a window | A job skips the gaps before the first partition, if the rows from there on cover half a day or two half-lives, and are an eighth as dense | The order alone: a wrong file can be first in a listing |

## Limits and costs

- A wrong clock that delivers half a window of rows in several files moves the window, as resumed logs do. It needs a whole window if it is over 60 days ahead. Correct files then count as a backfill until `--replace`. So does a full hour that is up to 8 hours ahead, which expires those hours early.
- After a pause longer than the window, the old rows stay until half as many new ones exist, usually in two files. If the first new hours are at most a third as full as the quietest one, they are refused until a fuller one is listed with them.
- After a lasting drop to under an eighth of the rows, the window waits until the new rows are an eighth of those that would expire.
- If a backfill precedes the current files in the dataset's order and has over twice their rows, ages count from its end.
- The window's part of an import of 16,800 partitions takes 1.05 to 1.14 s of CPU time, and took 0.45 to 0.58 s before the corrections.
- A stray interval with under 1% of its file's typical rows, over a day after the others, is deleted with its partition. The result therefore depends slightly on the division into files.
- An expired file with a fuller stray interval in the future is not remembered, and is parsed in each import that lists it.
- `--replace` trusts the memory of expired files unless it removes more rows than it adds. It then reads them again, because the rest may not justify the earlier move.

## Changed tests

`test_file_with_a_wrong_day_does_not_delete_the_window` expected a refusal of one full hour, which is now stored and moves nothing.
`test_sentinel_of_many_files_does_not_become_the_newest_interval` expected the sentinel rows of expired files to stay.

## The long gap is 7 days

With 60 days, half a window of files with a wrong month deleted all real rows, which 0.4.0 had refused. Keeping rows is the smaller harm, so `MAX_OUTAGE_SECONDS` is 7 days, as in that release.
After a longer outage, the old rows now stay until a whole window of new ones has arrived. `test_window_follows_logs_that_resume_without_a_refusal` and `test_catch_up_moves_the_window`
expect that for their longest gaps, and still expect half a window for shorter ones.

## The current time

The first decision rejected the wall clock as the window's position, because of backtests. That was too broad: as evidence at a gap it decides every case of a live pipeline, and says nothing in a backtest.
`protocol/current_time.py` has the rule, and the dataset stores `future_interval`, so that jobs and `dataset show` need no clock.

| Option | Result |
|---|---|
| Ignore every interval in the future | Stops the window of a simulation that starts today and runs faster than real time, which 0.4.0 supports. So only a gap of over 14 h starts the rule |
| Refuse files in the future | Stops the hourly import of the correct files in the same directory |
| Decide anew in each import | When the logs reach the wrong times the gap closes, and the window jumps to their end. So `future_interval` advances with the clock until no later row remains, also under `--replace` |
| Keep the displaced partitions as expired, and move the window back for a file that continues them | Needs no clock, but a backfill of an outage moves the window back too, each catch-up doubles the stored rows, and jobs meanwhile train on the wrong files alone. Not built |
| Let rows of today cross a gap in every import | Logs that arrive days late would be deleted by files that have their delivery time. Not built |
| Let them do so in a first import and `--replace`, whose earlier files exist | Built and undone: [one file deleted a backtest](bugs/bug-current-time-moves-window.md) |

A wrong clock on the importing machine alone can only keep rows. If it also wrote the wrong times, the row counts decide as before.
The limit of half a window above now applies only to wrong dates in the past.
