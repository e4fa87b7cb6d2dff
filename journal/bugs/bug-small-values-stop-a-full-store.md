# A small value could stop a SQLite store on a full disk

**Found by** a review of the code, and reproduced by the test.

**Symptom.** A drain, an undrain and `declare-lost` each write a small value. If that needed a new page on a full disk, `put_value` refused it.
`swap_value` accepted it, and every write failed once the log was full.

**Cause.** As in `bug-root-copy-stops-a-full-store.md`: a committed page that does not fit fails every checkpoint. Root copies could take the last free page.

**Fix.** A value of over 512 bytes may grow only if it leaves 16 free pages in the database file. Space after the file's end would not last,
because a checkpoint truncates it.

**Test.** `test_small_values_fit_without_growth`.

**Cost.** Up to about 130 KiB in the file, and one read per `put_value`. `declare-lost` also copies the root, so on a full disk it can still be
refused with the disk's error, before it changes anything.
