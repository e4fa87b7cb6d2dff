# A renamed feature column was missing from then on

**Found by** a model tester in a trial of the manual.

**Symptom.** With `--feature-columns site,user`, files whose `user` had become `user_id` were imported with status 0 and a warning, and their rows had no user.

**Cause.** Any optional column could be absent, and any other column was ignored.

**Fix.** The dataset records the columns of its files, and those that the last added file lacked. A file that newly lacks a feature's column and has a column that no file had is refused.
Listing the new name in `--feature-columns` or `--ignore-columns` once ends the refusal.

**Rejected.** Refusing whenever a feature is absent beside an unused column: most logs have unused ones, so no column could ever be dropped.
Without the last file's absences, a column that was dropped long ago would refuse every later new column.

**Limit.** A dataset of an earlier release learns its columns from the first import after the upgrade, so a rename at that very import is noticed only if an earlier file is listed too.

**Cost.** One list of column names in the dataset's record.

**Tests.** `test_renamed_column_is_refused_until_its_new_name_is_listed`. `test_other_columns_are_ignored_and_absent_ones_are_reported` asserted the acceptance, and now needs `--ignore-columns`.
