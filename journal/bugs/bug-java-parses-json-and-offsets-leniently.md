# The Java scorer accepted malformed JSON texts and offsets

**Found by** a model tester.

**Symptom.** Java scored the list `[a]` and the offsets `1d` and 1e31, and refused boolean offsets. Python did the opposite.

**Cause.** `Gson.fromJson` is lenient, and the offset was parsed by `Double.parseDouble`.

**Fix.** JSON texts are read by a strict reader. A pattern first checks their tokens, because that reader accepts `NULL` and control characters, and lacks Python's `NaN`.
The offset is converted like a numeric column.

**Test.** `test_java_parses_json_texts_and_offsets_like_python`.
