# A new file of one row passed for a truncation

**Found by** an independent model tester of imports.

**Symptom.** `--on-workers --replace` kept the old rows of a file that was overwritten by one unterminated row with another label.

**Cause.** A shorter file counted as truncated even if its last row had a corrected number and no row preceded it.

**Fix.** A single row with a corrected number matches nothing.

**Limit.** A row that differs in [one hashed cell](bug-corrected-last-row.md) still keeps the stored rows, which may be the only copy.

**Test.** `test_replacement_imports_one_new_unterminated_row` in `tests/client/test_changed_logs.py`.

**Cost.** None.

**Closed** in 0.4.0 by [the rules of an import](../import-decision.md), which replace the mechanism above.

Release 0.4.0 replaces this detection: [row-identity.md](../row-identity.md).
