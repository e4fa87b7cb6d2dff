# A replacement by a 0.2.0 client deleted nothing on upgraded workers

**Found by** an independent model tester of operations, at aba9e37. No release had the bug.

**Symptom.** `import --on-workers --replace` exited with 0 and kept every expired partition, so jobs trained on them.

**Cause.** The listing had lost the fields with which that client asks for its stored files. It took each disk for lost.

**Fix.** Workers answer `stored_names` again, and report the files' devices. A worker cannot refuse instead, because the request
does not say whether it replaces. A new client gives its partitions a `volume_id` for each file system, so that an old one
does not take a file on one disk as evidence for another.

**Test.** `test_window_slides_with_clients_of_both_releases`.

**Cost.** Until it is upgraded, that client decides by its own rule, which [can delete lost files' partitions](bug-replacement-deletes-lost-files.md).
