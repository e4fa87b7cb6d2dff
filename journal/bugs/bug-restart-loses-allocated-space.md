# A restart on a full disk loses the server's allocated space

**Found by** a model tester.

**Symptom.** Another program filled an ext4 disk, and the server restarted. `dataset delete` then exited with status 4 until that program's file was removed.

**Cause.** The 16 MiB were in an unnamed file, which ended with the process.

**Fix.** The file is `blobs/reserved-space`, and a start counts its allocated blocks.

**Tests.** `tests/storage/test_reserving_disk.py`.

**Cost.** A copy of a server's directory has 16 MiB of zeros more.
