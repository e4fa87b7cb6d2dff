# A rotation during a worker's listing deleted stored rows

**Found by** an independent model tester of clients and connectors. f43e12c has it too.

**Symptom.** `web.svm` was renamed, and a new one got rows, while a worker inspected its files. `--on-workers --replace` deleted the stored
rows of the renamed file, and exited with 0.

**Cause.** The worker read the names and then the files. It missed the new name, and took the other file under the old name for an overwrite.

**Fix.** A listing that reports a removal is repeated until it finds no new name, at most four times. A rotation to a name that
was already inspected fails the import, as before, because that file's fingerprint has changed.

**Rejected.** Withholding the proof whenever a new name appears, or repeating without a limit, would stop the window of a directory that
receives files all the time. With the limit, the same rows would have to be rotated to a new name in each of five consecutive listings.

**Test.** `tests/client/test_rotation_during_listing.py`.

**Cost.** A worker that finds a removal lists its directories or prefixes two to five times, and reads each file once. Only upgraded workers do so.
