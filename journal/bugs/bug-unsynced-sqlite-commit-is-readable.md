# A SQLite commit was readable before it was synced

**Found by** the third review (`review.md`), by reading.

**Symptom.** All nodes are killed between a commit's write and its sync. After the restart a reader sees the version, and a
power loss before the next write takes it back.

**Cause.** The first connection rebuilds SQLite's index from the log, including frames that are only in the page cache.

**Fix.** Every connection syncs the log after it has opened, and before it reads. It costs one `fdatasync` per connection.

**Test.** `test_recovered_commit_is_synced_before_it_is_read` observes the sync. No test cuts the power.
