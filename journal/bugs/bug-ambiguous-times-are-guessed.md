# Two ambiguous times were read by a guess

**Found by** the comparison of [named parts](../time-parts.md) with release 0.4.0.

| Input | Result | Cause |
|---|---|---|
| `01012026035958`, as `DDMMYYYYHHMMSS` on the first two days of a month | An epoch of 2002 or 2033 | Without its leading zero it has the 13 digits of milliseconds |
| `p=2026-01-31/load_date=2026-02-05/hr=3` with `--time-column hr` | The hour joined `load_date` | A date with a unit in its name excluded those without |
| `a_date=D/b_date=D/hour=3` with `--time-column hour` | The dataset stored `b_date` | Two candidates were refused only if they differed in the first import |

**Fix.** All three are refused. A number is doubtful if its digits are also a valid day or month, a year from 1991 to 2049 and a clock, and a column of mostly doubtful numbers is invalid.
A stated hour with two possible dates needs the list of its parts.

**Tests.** `test_digits_with_the_year_after_the_day_are_no_epoch`, and two cases of `test_directories_that_give_no_certain_time_are_refused`.

**Cost.** The first import of `version=20251201/event_date=D/hour=3` needs `--time-column event_date` instead of `hour`. A file of real epochs in milliseconds from 2002 to 2011 or from 2033 on is refused if it spans only a few minutes that have such digits.
Epochs from 2012 to 2029 take the same path as before.

**Correction.** A model tester found a daily file with the milliseconds of 2010-08-17 refused between accepted days. A dataset's first import shows the encoding, so only that import now checks these digits:
`test_only_a_first_import_refuses_an_epoch_with_the_digits_of_a_date`. A later file that changes to `DDMMYYYYHHMMSS` on the first two days of a month is read as an epoch, as in 0.4.0:
`test_later_file_with_the_year_after_the_day_is_no_epoch` is expected to fail.

**Short years.** `YYMMDDHHMM` from 2019 to March 2025 was read as an epoch of 2030 to 2049. A first import now counts such numbers as doubtful too: `test_digits_with_a_short_year_are_no_epoch`.
It costs the refusal of a first file with a few minutes of real epochs from 2030 on. Earlier years stay **open**, because their digits are the epochs of today: on days such as 2027-01-26, 14% of all seconds are also a
valid date. `test_short_year_before_2019_is_no_epoch` is expected to fail.
