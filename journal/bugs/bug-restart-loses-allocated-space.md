# A restart on a full disk loses the server's allocated space

**Found by** a model tester.

**Symptom.** Another program filled an ext4 disk, and the server restarted. `dataset delete` then exited with status 4 until that program's file was removed.

**Cause.** The 16 MiB were in an unnamed file, which ended with the process.

**Fix.** The file is `blobs/reserved-space`, and a start counts its allocated blocks. They lie beyond its end (`FALLOC_FL_KEEP_SIZE`): a first version with `posix_fallocate` added 16 MiB of zeros to every copy of the directory.

**Tests.** `tests/storage/test_reserving_disk.py`.

**Cost.** A file system without `fallocate` gets no allocated space.
