# One flipped bit in a header hid the rest of its pack

**Found by** an independent model tester of storage, at f43e12c.

**Symptom.** A bit in the header of an obsolete root changed while a SQLite cluster was stopped. The current root
followed it in the pack, so no leader started.

**Cause.** The scan ended at the first bad checksum.

**Fix.** The scan searches for the next entry whose checksum and digest are both valid; a checksum alone could be part
of a blob's content. The blob behind the bad header is kept too if either its length or its digest field matches.
Unreadable pages are skipped. The format is unchanged.

**Test.** `test_flipped_header_bit_loses_no_blob` for every byte of a header, `test_erased_header_loses_only_its_blob`,
`test_unreadable_sector_loses_only_its_blob`.

**Side effects.** Mark files use the same scan. It first [accepted corrupt ones](bug-corrupt-record-file-accepted.md),
and raised for unreadable ones, which a witness had treated as absent (`test_unreadable_record_file_counts_as_absent`).
Both were fixed before a release.

**Cost.** A start reads the damaged parts of a pack completely.
