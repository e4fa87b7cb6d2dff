# A replaced output file became readable

**Found by** an independent model tester, at f43e12c.

**Symptom.** `export` changed an existing file's mode from 0600 to 0644.

**Cause.** The temporary file that replaces it was created with the umask.

**Fix.** It gets the mode, and where permitted the group and owner, of the existing file before any byte is written.
Access control lists are not copied.

**Tests.** `test_output_keeps_the_mode_of_an_existing_file`.

**Cost.** None.
