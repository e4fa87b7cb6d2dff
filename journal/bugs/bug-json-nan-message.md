# serve refused NaN without naming it

**Found by** a model tester, at 8ed01b67.

**Symptom.** `json.dumps` of a DataFrame's records writes a missing cell as `NaN`. The response was "JSON is malformed: invalid character (byte 36)".

**Cause.** The decoder's message was returned unchanged.

**Fix.** Every such message quotes the text around its offset, which shows the key, and for `NaN` or `Infinity` it names the remedy. Accepting them would need a second, slower parser.

**Test.** `test_invalid_request_is_refused`.
