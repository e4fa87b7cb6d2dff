# serve refused an omitted null, but scored a misspelled field as missing

**Found by** a model tester, at 8ed01b67. The refusal was a known issue.

**Symptom.** A row without the key of a null cell got status 400, unless the dataset had `--feature-columns`. An object that spelled
`os_name` as `osName` got status 200 and 0.55 instead of 0.12.

**Cause.** The keys of a row and those of a struct had separate rules: the first were all required, and the second all optional.

**Fix.** `ModelColumns` applies [one rule](../frames-and-rows.md#absent-keys) at every depth, and the Java example has the same. It also refuses a field that occurs in two letter cases, where the first one was taken.

**Tests.** `tests/scoring/test_absent_keys.py` and `tests/client/test_equal_features.py`. The empty row of `test_invalid_request_is_refused` now lacks only the offset.

**Cost.** A struct that omits a null and has a field that training lacked is refused, unless the dataset has `--feature-columns`. With that option, a misspelling
that changes letters cannot be told from another column, and is missing.
