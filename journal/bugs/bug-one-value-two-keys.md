# One value had two keys

**Found by** an independent model tester of imports, and by a comparison of `docs/input.md` with the code.

**Symptom.** Scoring lost a feature without a message: `08.00` was `08` in files and `8` in
`predict_row`; `7,5` in a semicolon file differed from the float 7.5; and a quoted CRLF lost its LF at
a multiple of 1 MiB. `.50`, `+1.0`, `12e+3`, `12:30` and `NaN` also differed from their typed values.

**Cause.** Files applied one rule in Arrow before `format_category`, which was all that `predict_row`
applied. The pattern of numbers was narrower than documented. pyarrow drops an LF that starts a block
after a CR, even within quotes.

**Fix.** `format_category` holds every rule of every version, and Arrow only selects its candidates.
The rules that change keys are hashing version 3. Versions 1 and 2 keep the keys of their files:
31,335 predictions for generated cells, in files and tables, equal those of f43e12c. The block size
is increased until it splits no CRLF, in all versions, because that was a misread cell.

**Rejected.** Reading `7,5` as a number only in semicolon files would give that text another key in
`predict_row`. So `1,000` merges with `1`, as `1.10` does with `1.1`. That merge is unavoidable if the
decimal 1.10, its CSV text and the float 1.1 are to agree. It is the same in training and scoring.

**Not a bug.** Letter case, character width, curly quotes and dates as serial numbers make other
categories. They are other values: identifiers are case-sensitive, and 45293 is a valid identifier. An
extra column of a new dataset is a feature by the documented default. `docs/input.md` states the keys.

**Tests.** `tests/formats/test_key_properties.py` compares every format and interface with an
implementation of the documented rules; the fix's author wrote both. `test_key_regressions.py` has the
released keys and the CRLF.

**Cost.** New table models have model format 3, which 0.2.0 refuses. A new dataset needs
`--hashing-version 2` to be used with those of 0.2.0. Each distinct cell such as `7.0` or `7,5` in a
batch now passes through Python; that was not timed. A file with the misread CRLF has another row
digest than before, so a recompressed copy of it is not recognized.

**Closed** for new datasets by [hashing-version-4.md](../hashing-version-4.md). Earlier versions keep their keys.
