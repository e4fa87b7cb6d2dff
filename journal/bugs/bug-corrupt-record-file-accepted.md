# A record file with a corrupt header and corrupt content was accepted

**Found by** simulator seed 41, before any release had the bug.

**Symptom.** A server exited with `FormatVersionError` for its damaged `marks/cluster-id`. A mark could have been misread.

**Cause.** Since packs salvage an entry with a corrupt header, its digest can come from the content itself. That is safe for
blobs, which are requested by digest, but `read_record_file` took it for a checksum.

**Fix.** A record file needs the exact header of its content. It costs one more small read at a start.

**Test.** `test_mark_with_a_corrupt_header_and_corrupt_content_is_ignored`.
