# Partitions that are no part of a time were joined to it

**Found by** a model tester, in the first version of [named parts](../time-parts.md). No release has the first five.

| Layout and option | Result |
|---|---|
| `ingest_date=/hour=/event_date=`, `event_date` | The hour of arrival was added to the event's date |
| `event_date=/event_hour=`, at a resolution of `1d` | `event_hour` was no longer a feature |
| `year=/month=/day_of_week=` | The weekday became the day. Beside `day`, the import was refused |
| `run_date=/y=/m=/d=/h=`, `h` | The hour was added to `run_date` |
| `is_realtime=1`, `window_hours=24`, `aspect=16:9`, `version=20251201/dt=`, the lists `year,md` and `dt,day_part` | Refused. Also, `dt,` silently omitted the `hour` that 0.4.0 added |
| `dt=/event_hour=YYYYMMDDHH`, `dt=/time_of_day=` | All rows were at midnight, as in 0.4.0 |

**Cause.** A unit in a name sufficed to join a partition, whatever its position and whether or not the time needed it. A date that did not assemble was skipped.

**Fix.** `_belongs_to_date` decides whose part a partition is, also for the refusals. Beyond the names of 0.4.0, only a missing unit that the resolution needs is added.
The candidates for a date are chosen before they are assembled. A refusal for an omitted hour needs a value that can be a clock.

**Tests.** In `tests/formats/test_event_times.py`: `test_hive_directories`, `test_directories_that_give_no_certain_time_are_refused`, `test_later_import_keeps_the_stored_parts`,
`test_hour_directory_is_a_feature_at_a_resolution_of_days` and `test_both_remedies_for_a_possibly_omitted_hour_work`.
The case `dt=/hour=/load_date=` with `load_date` expected a refusal. It is withdrawn, because the hour belongs to `dt`, as in 0.4.0.

**Comparison with 0.4.0**, on 2,570 combinations of a layout, one unrelated directory, the stated column and the resolution:

| 0.4.0 | Right now | Refused now | Wrong now |
|---|---|---|---|
| Right | 2,066 | 20 | 0 |
| Refused | 138 | 126 | 0 |
| Wrong | 126 | 89 | 5 |

The 20 and the 5 have two dates. Their names cannot show which is meant: `load_date=/event_date=/hour=` has the form of `event_date=/load_date=/hour=`, and both are refused for `hour`.
`p=/load_date=/hr=` has the form of `version=/event_date=/hour=`, and both take the nearest date, which is the only one with a unit in its name.
With two dates, a clock that may belong to either stays a feature if the resolution does not need it, where 0.4.0 removed it.

**Limits.** One value cannot show that `is_peak_hour=1`, `dwell_time=15` or `aspect=16:10` is no clock, so they need `dt,`. An hour under a name such as `slot` is not noticed.

**Failed attempt.** Every year with a unit in its name first counted as a date, so `birth_year=1990` put the hour below it in doubt.
