# `--half-life` ignored a weekend for most of Monday

**Found by** a model tester, on real processes. Release 0.4.0 does not have it.

**Symptom.** A market has rows from 9:00 to 17:00 on weekdays. On Monday at 16:00, `--where market=b2b --half-life 12h` gave Friday's last hour the weight of the current one, 60 times too much, and certified.
Another tester found the same with two datasets, of which the larger had ended 16 h before the other began.

**Cause.** Ages crossed a gap only once the later rows were half as many as those that would decay. A dataset with only that market has it too.

**Fix.** Ages cross a gap of up to 7 days if several files have their fullest interval within the next day, and the rows of two usual hours. Windows keep the stricter rule, because they delete.

**Tried.** Two intervals with an eighth of the usual rows each. A model tester showed that six wrong rows of a small market, or one file of 60 rows in intervals of 10 minutes, then decayed all real rows.
Counting all rows of the next day let one device with a wrong clock do so in 14 hours, as another tester showed.

**Rejected.** Taking the origin from the whole dataset fixes only selections, and makes them differ from a job on the same rows in files. The importing machine's clock says nothing in a backtest.

**Test.** `test_ages_follow_files_with_two_usual_hours_after_a_pause`.

**Cost.** Two full hourly files with a wrong date, up to 7 days ahead, now decay the real rows unless they are over 14 h ahead of the clock. The first hour after a pause still decays nothing,
because it is the same input as one file with a wrong date.

**Open.** A third tester found two such inputs: nine misdated files of one host of four in a backtest, and a small market whose only rows at night come from one device with a wrong clock. The code before this fix resisted both,
and 0.4.0 resists no wrong clock. The fix stays, because the old bug needed no fault and recurred every Monday. `test_ages_do_not_follow_one_of_four_hosts_with_a_wrong_date` is expected to fail.
Untried: storing, at each import, the last interval that the clock confirms, which would protect selections of live logs.
