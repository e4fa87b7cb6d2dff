# An added extra label stopped the imports of aggregated hours

**Found by** a model tester, on real processes. Release 0.4.0 has it too.

**Symptom.** Each hourly file has the click rates of the same keys. Once the import also stated `--extra-label-columns`, every hour was refused as "the same features", although its times were new.

**Cause.** Only jobs told `find_overlap` that partitions with disjoint times are distinct. Imports used a default that was always false.

**Fix.** The default compares the intervals, which is exact within one dataset.

**Test.** The last cases of `test_same_features_need_other_target_columns_to_be_refused`.

**Cost.** None was measured.
